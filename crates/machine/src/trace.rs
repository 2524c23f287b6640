//! One call tree across all chains, for `debug_traceTransaction`'s call tracer.

use crate::{
    Env, Error, Machine, Outcome, Scheme, Status, Unsigned,
    frame::{Exit, Message, Run},
    tx::Tx,
};
use alloy_primitives::{Address, Bytes, U256};
use flotilla_protocol::{Chain, ChainSet, Log, StateReader, Transaction};
use revm::interpreter::{CallInput, InstructionResult};
use std::{collections::BTreeMap, fmt};

/// Below its first frame, a trace holds at most this much input and output.
pub const MAX_TRACE_BYTES: usize = 32 << 20;

/// A crossing shows as a call to the system contract or a proxy, whose child is on another chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallFrame {
    pub chain: Chain,
    pub scheme: Scheme,
    pub from: Address,
    /// Whose code runs, or the new contract.
    pub to: Address,
    pub value: U256,
    /// How much of that was paid: it moved, no failure undid that, and its payee did not burn it.
    pub paid: U256,
    /// In the first frame, as in geth, these are the transaction's limit and its receipt's figure.
    pub gas: u64,
    pub gas_used: u64,
    pub input: Bytes,
    pub output: Bytes,
    pub status: Status,
    pub calls: Vec<CallFrame>,
    /// Those that it emitted itself and that no failure undid.
    pub logs: Vec<TracedLog>,
    /// Its input or output is left out, because of [`MAX_TRACE_BYTES`].
    pub is_abridged: bool,
    /// It is a failed entry whose sender could not have paid for it at that point.
    pub is_unfunded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TracedLog {
    pub log: Log,
    /// Its place among the transaction's logs on its chain.
    pub index: usize,
    /// How many of its frame's calls came before it.
    pub position: usize,
}

pub(crate) struct Tracer {
    /// The live frames. The first one stays when it ends.
    open: Vec<CallFrame>,
    /// Calls on other chains are given no input or output.
    shown: ChainSet,
    bytes_left: usize,
    /// How many of the transaction's logs have been given to their frames.
    logs_placed: usize,
}

impl Tracer {
    fn has_room(&mut self, bytes: usize) -> bool {
        self.open.is_empty()
            || self.bytes_left.checked_sub(bytes).map(|left| self.bytes_left = left).is_some()
    }

    /// Gives the running frame the logs since a frame last began or ended. Their indexes span all chains for now.
    fn place_logs(&mut self, logs: &[(Chain, Log)]) {
        if let Some(frame) = self.open.last_mut() {
            let position = frame.calls.len();
            let new = logs.iter().enumerate().skip(self.logs_placed);
            frame.logs.extend(new.map(|(index, (_, log))| TracedLog { log: log.clone(), index, position }));
        }
        self.logs_placed = logs.len();
    }
}

impl CallFrame {
    /// What `from` paid `to`. A `CALLCODE` pays its own caller.
    pub fn payment(&self) -> U256 {
        if self.scheme == Scheme::CallCode { U256::ZERO } else { self.paid }
    }

    /// Drops the logs and payments that a failure undid. The rest become what the transaction's end made them, and logs are
    /// numbered within their chains. `kept` is the outcome's list.
    fn settle(&mut self, kept: &[(Chain, Log)], mut payments: impl Iterator<Item = U256>) {
        let mut counts = BTreeMap::<Chain, usize>::new();
        let on_chain = Vec::from_iter(kept.iter().map(|(chain, _)| {
            let count = counts.entry(*chain).or_default();
            std::mem::replace(count, *count + 1)
        }));
        let mut frames = vec![(self, false)];
        while let Some((frame, is_undone)) = frames.pop() {
            let is_undone = is_undone || frame.status != Status::Success;
            if is_undone {
                frame.logs.clear();
                frame.paid = U256::ZERO;
            } else if !frame.paid.is_zero() {
                frame.paid = payments.next().expect("each transfer has a frame");
            }
            for TracedLog { log, index, .. } in &mut frame.logs {
                (log.data, *index) = (kept[*index].1.data.clone(), on_chain[*index]);
            }
            frames.extend(frame.calls.iter_mut().rev().map(|inner| (inner, is_undone)));
        }
        assert!(payments.next().is_none(), "each transfer has a frame");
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
        self.trace_on(env, state, transaction, env.chains)
    }

    /// Leaves out the input and output of calls on other chains, so that they do not count towards [`MAX_TRACE_BYTES`].
    pub fn trace_on(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
        shown: ChainSet,
    ) -> Result<(Outcome, CallFrame), Error> {
        self.trace_tx(env, state, &Tx::signed(env, transaction), shown)
    }

    /// [`Machine::call`], with the call tree.
    pub fn trace_call(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        call: &Unsigned,
    ) -> Result<(Outcome, CallFrame), Error> {
        self.trace_tx(env, state, &call.as_call(env), env.chains)
    }

    fn trace_tx(
        &mut self,
        env: &Env,
        state: &dyn StateReader,
        tx: &Tx,
        shown: ChainSet,
    ) -> Result<(Outcome, CallFrame), Error> {
        let mut run = self.start(env, state, tx.context(env), tx.base_fee);
        run.tracer = Some(Tracer { open: Vec::new(), shown, bytes_left: MAX_TRACE_BYTES, logs_placed: 0 });
        let outcome = run.transact(tx)?;
        let root = run.tracer.take().and_then(|mut tracer| tracer.open.pop()).expect("the first frame ran");
        let mut root = CallFrame { gas: tx.gas_limit, gas_used: outcome.executed.gas_used, ..root };
        root.settle(&outcome.executed.logs, run.world.state.coin_payments().map(|(.., amount)| amount));
        Ok((outcome, root))
    }
}

impl Run<'_> {
    #[inline]
    pub fn trace_enter(&mut self, message: &Message) {
        let Some(mut tracer) = self.tracer.take() else { return };
        tracer.place_logs(&self.world.state.logs);
        let is_shown = tracer.shown.contains(self.world.chain);
        let is_abridged = is_shown && !tracer.has_room(message.input.len());
        let input = if is_abridged || !is_shown { Bytes::new() } else { self.copy_input(&message.input) };
        tracer.open.push(CallFrame {
            chain: self.world.chain,
            scheme: message.scheme,
            from: if message.scheme == Scheme::DelegateCall { message.to } else { message.caller },
            to: message.code_address,
            value: message.value,
            paid: U256::ZERO,
            gas: message.gas,
            gas_used: 0,
            input,
            output: Bytes::new(),
            status: Status::Success,
            calls: Vec::new(),
            logs: Vec::new(),
            is_abridged,
            is_unfunded: false,
        });
        self.tracer = Some(tracer);
    }

    /// The running frame's value has moved.
    #[inline]
    pub fn trace_transfer(&mut self) {
        if let Some(frame) = self.tracer.as_mut().and_then(|tracer| tracer.open.last_mut()) {
            frame.paid = frame.value;
        }
    }

    #[inline]
    pub fn trace_exit(&mut self, exit: &Exit) {
        let Some(tracer) = &mut self.tracer else { return };
        tracer.place_logs(&self.world.state.logs);
        let mut frame = tracer.open.pop().expect("every exit follows an entry");
        (frame.status, frame.gas_used) = (exit.status, frame.gas - exit.gas_left);
        if tracer.shown.contains(frame.chain) {
            match tracer.has_room(exit.output.len()) {
                true => frame.output = exit.output.clone(),
                false => frame.is_abridged = true,
            }
        }
        match tracer.open.last_mut() {
            Some(parent) => parent.calls.push(frame),
            None => tracer.open.push(frame),
        }
    }

    /// The running frame has ended in SELFDESTRUCT. That moves coin, so it gets a frame of its own, as in geth.
    #[cold]
    pub fn trace_selfdestruct(&mut self, message: &Message) {
        let (heir, value) = self.world.last_selfdestruct;
        self.trace_enter(&Message {
            scheme: Scheme::SelfDestruct,
            caller: message.to,
            to: heir,
            code_address: heir,
            code: None,
            value,
            input: CallInput::default(),
            gas: 0,
            ..*message
        });
        self.trace_transfer();
        self.trace_exit(&Exit::new(Status::Success, 0, Bytes::new()));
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
            Self::SelfDestruct => "SELFDESTRUCT",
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
