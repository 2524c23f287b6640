//! One call tree across all chains, for `debug_traceTransaction`'s call tracer.

use crate::{
    Env, Error, Machine, Outcome, Scheme, Status, Unsigned,
    frame::{Exit, Message, Run},
    tx::Tx,
};
use alloy_primitives::{Address, Bytes, U256};
use flotilla_protocol::{Chain, StateReader, Transaction};
use revm::interpreter::InstructionResult;
use std::fmt;

/// A trace holds at most this much input and output. Frames after that have theirs left out.
const MAX_TRACE_BYTES: usize = 32 << 20;

/// A crossing shows as a call to the system contract or a proxy, whose child is on another chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallFrame {
    pub chain: Chain,
    pub scheme: Scheme,
    pub from: Address,
    /// Whose code runs, or the new contract.
    pub to: Address,
    pub value: U256,
    /// In the first frame, as in geth, these are the transaction's limit and its receipt's figure.
    pub gas: u64,
    pub gas_used: u64,
    pub input: Bytes,
    pub output: Bytes,
    pub status: Status,
    pub calls: Vec<CallFrame>,
}

pub(crate) struct Tracer {
    /// The live frames. The first one stays when it ends.
    open: Vec<CallFrame>,
    bytes_left: usize,
}

impl Tracer {
    fn has_room(&mut self, bytes: usize) -> bool {
        self.bytes_left.checked_sub(bytes).map(|left| self.bytes_left = left).is_some()
    }
}

impl Machine {
    /// [`Machine::execute`], with the call tree.
    pub fn trace(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
    ) -> Result<(Outcome, CallFrame), Error> {
        self.trace_tx(env, state, &Tx::signed(env, transaction))
    }

    /// [`Machine::call`], with the call tree.
    pub fn trace_call(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        call: &Unsigned,
    ) -> Result<(Outcome, CallFrame), Error> {
        self.trace_tx(env, state, &call.as_call(env))
    }

    fn trace_tx(
        &mut self,
        env: &Env,
        state: &dyn StateReader,
        tx: &Tx,
    ) -> Result<(Outcome, CallFrame), Error> {
        let mut run = self.start(env, state, tx.context(env), tx.base_fee);
        run.tracer = Some(Tracer { open: Vec::new(), bytes_left: MAX_TRACE_BYTES });
        let outcome = run.transact(tx)?;
        let root = run.tracer.take().and_then(|mut tracer| tracer.open.pop()).expect("the first frame ran");
        let root = CallFrame { gas: tx.gas_limit, gas_used: outcome.executed.gas_used, ..root };
        Ok((outcome, root))
    }
}

impl Run<'_> {
    #[inline]
    pub fn trace_enter(&mut self, message: &Message) {
        let Some(mut tracer) = self.tracer.take() else { return };
        let input =
            if tracer.has_room(message.input.len()) { self.copy_input(&message.input) } else { Bytes::new() };
        tracer.open.push(CallFrame {
            chain: self.world.chain,
            scheme: message.scheme,
            from: if message.scheme == Scheme::DelegateCall { message.to } else { message.caller },
            to: message.code_address,
            value: message.value,
            gas: message.gas,
            gas_used: 0,
            input,
            output: Bytes::new(),
            status: Status::Success,
            calls: Vec::new(),
        });
        self.tracer = Some(tracer);
    }

    #[inline]
    pub fn trace_exit(&mut self, exit: &Exit) {
        let Some(tracer) = &mut self.tracer else { return };
        let mut frame = tracer.open.pop().expect("every exit follows an entry");
        (frame.status, frame.gas_used) = (exit.status, frame.gas - exit.gas_left);
        if tracer.has_room(exit.output.len()) {
            frame.output = exit.output.clone();
        }
        match tracer.open.last_mut() {
            Some(parent) => parent.calls.push(frame),
            None => tracer.open.push(frame),
        }
    }
}

impl Scheme {
    /// The instruction's name.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Call => "CALL",
            Self::StaticCall => "STATICCALL",
            Self::DelegateCall => "DELEGATECALL",
            Self::CallCode => "CALLCODE",
            Self::Create => "CREATE",
            Self::Create2 => "CREATE2",
        }
    }
}

/// Failures are in geth's words.
impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use InstructionResult::*;
        f.write_str(match self {
            Self::Success => "success",
            Self::Revert | Self::Undeclared => "execution reverted",
            Self::Halt(reason) => match reason {
                OutOfGas | MemoryOOG | MemoryLimitOOG | PrecompileOOG | ReentrancySentryOOG => "out of gas",
                InvalidOperandOOG => "gas uint64 overflow",
                OpcodeNotFound | NotActivated => "invalid opcode",
                InvalidFEOpcode => "invalid opcode: INVALID",
                InvalidJump => "invalid jump destination",
                StackUnderflow => "stack underflow",
                StackOverflow => "stack limit reached 1024 (1023)",
                OutOfOffset => "return data out of bounds",
                CallNotAllowedInsideStatic | StateChangeDuringStaticCall => "write protection",
                CallTooDeep => "max call depth exceeded",
                OutOfFunds => "insufficient balance for transfer",
                NonceOverflow => "nonce uint64 overflow",
                CreateCollision => "contract address collision",
                CreateContractSizeLimit => "max code size exceeded",
                CreateInitCodeSizeLimit => "max initcode size exceeded",
                CreateContractStartingWithEF => "invalid code: must not begin with 0xef",
                PrecompileError => "precompile failed",
                other => return write!(f, "{other:?}"),
            },
        })
    }
}
