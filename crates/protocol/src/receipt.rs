//! A transaction's result, on its way from the engine into parts.
//!
//! Most results come from a program, whose logs and calls always have the same shape. Those are never built: they stay
//! words on a [`Sheet`] until they are packed.

use crate::{
    Call, CallEffects, CallKind, CallOutcome, CallRequest, CallResponse, Chain, ChainSet, Executed, Log,
    StorageAccess, Tick, TxContext,
};
use alloy_primitives::{Address, B256, Bytes, U256};
use std::sync::Arc;

/// Stands for an [`Executed`].
#[derive(Clone)]
pub struct Receipt {
    pub context: TxContext,
    pub gas_used: u64,
    touched: ChainSet,
    pub(crate) details: Details,
}

#[derive(Clone)]
pub(crate) enum Details {
    Built { output: Bytes, logs: Vec<(Chain, Log)>, journal: Vec<Call> },
    Row(Arc<dyn Sheet>, u32),
}

/// Several transactions' outputs, logs and calls, in a form that only its maker knows. `scratch` is for its own use.
pub trait Sheet: Send + Sync {
    /// Says that the row with this number is about to be read.
    fn prefetch(&self, number: u32);
    /// What a record keeps of it.
    fn output<'s>(&self, row: Row, scratch: &'s mut Vec<u8>) -> &'s [u8];
    /// Those on these chains, in the order emitted.
    fn logs(&self, row: Row, on: ChainSet, scratch: &mut Vec<u8>, each: &mut dyn FnMut(Chain, LogView));
    /// Those with an end on these chains, in the order entered. They have effects if they go to one.
    fn calls(&self, row: Row, on: ChainSet, scratch: &mut Vec<u8>, each: &mut dyn FnMut(&CallView));
    /// Slots of this chain that it hashed, each with the 64 bytes that it is the hash of. Readers get that hash in its place.
    fn mappings(&self, row: Row, on: Chain, scratch: &mut Vec<u8>, each: &mut dyn FnMut(U256, &[u8; 64]));
}

/// One transaction of a [`Sheet`].
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub number: u32,
    pub calldata: &'a [u8],
}

/// A borrowed [`Log`].
#[derive(Clone, Copy)]
pub struct LogView<'a> {
    pub address: Address,
    pub topics: &'a [B256],
    pub data: &'a [u8],
}

/// A borrowed [`Call`].
pub struct CallView<'a> {
    pub kind: CallKind,
    /// From, to, and that of its origin.
    pub chains: [Chain; 3],
    pub caller: Address,
    pub to: Address,
    pub value: U256,
    pub gas: u64,
    pub depth: u16,
    pub input: &'a [u8],
    pub outcome: CallOutcome,
    pub gas_used: u64,
    pub gas_refunded: i64,
    pub output: &'a [u8],
    pub entered: Tick,
    pub exited: Tick,
    pub undone: Option<Tick>,
    pub reads: &'a [StorageAccess],
    pub writes: &'a [StorageAccess],
}

impl From<Executed> for Receipt {
    fn from(executed: Executed) -> Self {
        let touched = executed.touched();
        let Executed { context, gas_used, output, logs, journal } = executed;
        Self { context, gas_used, touched, details: Details::Built { output, logs, journal } }
    }
}

impl Receipt {
    pub fn on_sheet(
        sheet: Arc<dyn Sheet>,
        row: u32,
        context: TxContext,
        gas_used: u64,
        touched: ChainSet,
    ) -> Self {
        Self { context, gas_used, touched, details: Details::Row(sheet, row) }
    }

    /// See [`Executed::touched`].
    pub fn touched(&self) -> ChainSet {
        self.touched
    }

    /// `calldata` is its transaction's.
    pub fn into_executed(self, calldata: &[u8]) -> Executed {
        let Self { context, gas_used, touched, details } = self;
        let (sheet, row) = match details {
            Details::Built { output, logs, journal } => {
                return Executed { context, gas_used, output, logs, journal };
            }
            Details::Row(sheet, number) => (sheet, Row { number, calldata }),
        };
        let (mut logs, mut journal, scratch) = (Vec::new(), Vec::new(), &mut Vec::new());
        sheet.logs(row, touched, scratch, &mut |chain, log| logs.push((chain, log.to_log())));
        sheet.calls(row, touched, scratch, &mut |call| journal.push(call.to_call()));
        Executed {
            context,
            gas_used,
            output: Bytes::copy_from_slice(sheet.output(row, scratch)),
            logs,
            journal,
        }
    }
}

impl<'a> LogView<'a> {
    pub fn of(Log { address, topics, data }: &'a Log) -> Self {
        Self { address: *address, topics, data }
    }

    pub fn to_log(self) -> Log {
        Log { address: self.address, topics: self.topics.to_vec(), data: Bytes::copy_from_slice(self.data) }
    }
}

impl<'a> CallView<'a> {
    /// `effects` stand in for its own.
    pub(crate) fn of(call: &'a Call, effects: &'a CallEffects) -> Self {
        let Call { from_chain, to_chain, ref request, ref response, entered, exited, undone, effects: _ } =
            *call;
        let CallRequest { kind, caller, to, value, gas, depth, origin_chain, ref input } = *request;
        let CallResponse { outcome, gas_used, gas_refunded, ref output } = *response;
        let (chains, CallEffects { reads, writes }) = ([from_chain, to_chain, origin_chain], effects);
        Self {
            kind,
            chains,
            caller,
            to,
            value,
            gas,
            depth,
            input,
            outcome,
            gas_used,
            gas_refunded,
            output,
            entered,
            exited,
            undone,
            reads,
            writes,
        }
    }

    fn to_call(&self) -> Call {
        let Self { kind, caller, to, value, gas, depth, outcome, gas_used, gas_refunded, .. } = *self;
        let [from_chain, to_chain, origin_chain] = self.chains;
        let [input, output] = [self.input, self.output].map(Bytes::copy_from_slice);
        Call {
            from_chain,
            to_chain,
            request: CallRequest { kind, caller, to, value, gas, depth, origin_chain, input },
            response: CallResponse { outcome, gas_used, gas_refunded, output },
            entered: self.entered,
            exited: self.exited,
            undone: self.undone,
            effects: CallEffects { reads: self.reads.to_vec(), writes: self.writes.to_vec() },
        }
    }
}
