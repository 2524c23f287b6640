//! Call and create frames, which are the same on every chain.

use crate::{
    Budget,
    budget::RECOVERY_GAS,
    crossing::StaticSender,
    host::World,
    instructions::{self, Programs},
    machine::RECOVERY_INPUT_BYTES,
    proxy,
    replay::Script,
    trace::Tracer,
};
use alloy_primitives::{Address, Bytes, U256};
use flotilla_protocol::{Rules, SYSTEM_ADDRESS, genesis::SYSTEM_CODE};
use revm::{
    bytecode::Bytecode,
    handler::precompile_output_to_interpreter_result,
    interpreter::{
        CallInput, CallInputs, CallScheme, CreateInputs, CreateScheme, FrameInput, Gas, InputsImpl,
        InstructionResult, Interpreter, InterpreterAction, InterpreterResult, SharedMemory, Stack,
        interpreter::{EthInterpreter, ExtBytecode, ReturnDataImpl, RuntimeFlags},
        interpreter_types::StackTr as _,
    },
    precompile::{Precompile, PrecompileId, PrecompileOutput},
    primitives::{CALL_STACK_LIMIT, eip170::MAX_CODE_SIZE},
};
use std::{cell::RefCell, rc::Rc};

/// Frames recurse. With less native stack than this left, which covers any precompile, they move to a new one.
const STACK_RED_ZONE_BYTES: usize = 256 << 10;
const STACK_SEGMENT_BYTES: usize = 4 << 20;

/// One transaction under way.
pub(crate) struct Run<'a> {
    pub world: World<'a>,
    /// Every live frame's memory, end to end.
    pub memory: Rc<RefCell<Vec<u8>>>,
    /// The machine's buffers. They are kept apart from revm's types so that a machine is `Send`.
    pub spare_memory: &'a mut Vec<u8>,
    pub spare_stacks: &'a mut Vec<Stack>,
    pub programs: &'a mut Programs,
    pub budget: Budget<'a>,
    pub is_stopped: bool,
    /// The run stops once its instructions and precompiles have spent this much more.
    pub gas_to_burn: u64,
    /// They may spend this much more whatever the budget says.
    pub assured_gas: u64,
    /// Present when one chain is replayed alone.
    pub script: Option<Script<'a>>,
    pub tracer: Option<Tracer>,
    /// The senders of the static crossings that are under way, outermost first.
    pub static_senders: Vec<StaticSender>,
}

/// The instruction that starts a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    Call,
    StaticCall,
    DelegateCall,
    CallCode,
    Create,
    Create2,
    /// Only in a trace.
    SelfDestruct,
}

pub(crate) struct Message {
    pub scheme: Scheme,
    pub caller: Address,
    /// Whose storage and balance the frame uses.
    pub to: Address,
    pub code_address: Address,
    /// After any EIP-7702 delegation.
    pub code: Option<Bytecode>,
    pub value: U256,
    pub input: CallInput,
    pub gas: u64,
    pub depth: usize,
    pub is_static: bool,
}

/// How a frame ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Success,
    Revert,
    /// A revert that no caller can catch.
    Undeclared,
    Halt(InstructionResult),
}

pub(crate) struct Exit {
    pub status: Status,
    pub gas_left: u64,
    /// Zero unless the frame succeeded.
    pub refund: i64,
    pub output: Bytes,
}

impl Exit {
    pub const OUT_OF_GAS: Self = Self::halt(InstructionResult::OutOfGas);

    pub const fn new(status: Status, gas_left: u64, output: Bytes) -> Self {
        Self { status, gas_left, refund: 0, output }
    }

    pub const fn halt(reason: InstructionResult) -> Self {
        Self::not_started(reason, 0)
    }

    const fn not_started(reason: InstructionResult, gas: u64) -> Self {
        Self::new(Status::Halt(reason), gas, Bytes::new())
    }

    pub fn succeeded(&self) -> bool {
        self.status == Status::Success
    }
}

impl From<InterpreterResult> for Exit {
    fn from(InterpreterResult { result, output, gas }: InterpreterResult) -> Self {
        if result.is_ok() {
            Self { status: Status::Success, gas_left: gas.remaining(), refund: gas.refunded(), output }
        } else if result.is_revert() {
            Self::new(Status::Revert, gas.remaining(), output)
        } else {
            Self::halt(result)
        }
    }
}

impl Message {
    fn from_instruction(inputs: CallInputs, depth: usize) -> Self {
        let scheme = match inputs.scheme {
            CallScheme::Call => Scheme::Call,
            CallScheme::StaticCall => Scheme::StaticCall,
            CallScheme::DelegateCall => Scheme::DelegateCall,
            CallScheme::CallCode => Scheme::CallCode,
        };
        Self {
            scheme,
            caller: inputs.caller,
            to: inputs.target_address,
            code_address: inputs.bytecode_address,
            code: Some(inputs.known_bytecode.1),
            value: inputs.value.get(),
            input: inputs.input,
            gas: inputs.gas_limit,
            depth,
            is_static: inputs.is_static,
        }
    }

    fn is_too_deep(&self) -> bool {
        self.depth > CALL_STACK_LIMIT as usize
    }
}

impl Run<'_> {
    pub fn with_input<T>(&self, input: &CallInput, read: impl FnOnce(&[u8]) -> T) -> T {
        match input {
            CallInput::Bytes(bytes) => read(bytes),
            // An empty range may start anywhere.
            CallInput::SharedBuffer(range) => {
                read(self.memory.borrow().get(range.clone()).unwrap_or_default())
            }
        }
    }

    pub fn copy_input(&self, input: &CallInput) -> Bytes {
        match input {
            CallInput::Bytes(bytes) => bytes.clone(),
            shared => self.with_input(shared, Bytes::copy_from_slice),
        }
    }

    /// Runs `body`, and undoes it on every chain unless it succeeds.
    pub fn atomically(&mut self, body: impl FnOnce(&mut Self) -> Exit) -> Exit {
        let checkpoint = self.world.state.checkpoint();
        let exit = body(self);
        if !exit.succeeded() {
            self.world.state.revert(checkpoint);
        }
        exit
    }

    fn frame(&mut self, message: &Message, body: impl FnOnce(&mut Self) -> Exit) -> Exit {
        self.trace_enter(message);
        let exit = if message.is_too_deep() {
            Exit::not_started(InstructionResult::CallTooDeep, message.gas)
        } else {
            stacker::maybe_grow(STACK_RED_ZONE_BYTES, STACK_SEGMENT_BYTES, || body(self))
        };
        self.trace_exit(&exit);
        exit
    }

    pub fn call(&mut self, message: &Message) -> Exit {
        self.call_with(message, |run| run.dispatch(message))
    }

    /// A frame that moves the message's value and then runs `body`.
    pub fn call_with(&mut self, message: &Message, body: impl FnOnce(&mut Self) -> Exit) -> Exit {
        self.frame(message, |run| {
            run.atomically(|run| run.transfer(message).map_or_else(|exit| exit, |()| body(run)))
        })
    }

    fn transfer(&mut self, message: &Message) -> Result<(), Exit> {
        if message.value.is_zero() || message.scheme == Scheme::DelegateCall {
            return Ok(());
        }
        let (from, to) = (self.world.account(message.caller), self.world.account(message.to));
        let state = &mut *self.world.state;
        state
            .debit(from, message.value)
            .ok_or(Exit::not_started(InstructionResult::OutOfFunds, message.gas))?;
        state.credit(to, message.value).ok_or(Exit::halt(InstructionResult::OverflowPayment))?;
        state.note_transfer(from, to, message.value);
        self.trace_transfer();
        Ok(())
    }

    /// The precompile at this address, unless a simulation has replaced it.
    pub fn precompile(&self, address: Address) -> Option<&'static Precompile> {
        self.world.fork.precompiles.get(&address).filter(|_| self.is_built_in(address))
    }

    fn is_built_in(&self, address: Address) -> bool {
        !self.world.env.overridden_code.contains(&(self.world.chain, address))
    }

    pub fn dispatch(&mut self, message: &Message) -> Exit {
        if message.code_address == SYSTEM_ADDRESS && self.is_built_in(SYSTEM_ADDRESS) {
            return self.system_frame(message);
        }
        if let Some(precompile) = self.precompile(message.code_address) {
            return self.run_precompile(precompile, message);
        }
        let Some(code) = message.code.as_ref().filter(|code| !code.is_empty()) else {
            return Exit::new(Status::Success, message.gas, Bytes::new());
        };
        if let Some((chain, target)) = proxy::parse(code.original_byte_slice(), self.world.env.chain_ids) {
            return self.proxy_frame(message, chain, target);
        }
        // Anyone can deploy the system contract's code, so the code alone does not identify it.
        if code.original_byte_slice() == &SYSTEM_CODE[..] && self.delegate_of(message) == Some(SYSTEM_ADDRESS)
        {
            return self.system_frame(message);
        }
        self.interpret(message, code.clone(), message.input.clone())
    }

    fn run_precompile(&mut self, precompile: &Precompile, message: &Message) -> Exit {
        if self.must_stop() {
            return Exit::OUT_OF_GAS;
        }
        // A precompile compares its cost with its gas before it does the work, and looks at its gas for nothing else.
        let gas = message.gas.min(self.budget.precompile_gas);
        let is_recovery = *precompile.id() == PrecompileId::EcRec && gas >= RECOVERY_GAS;
        let execute = |input: &[u8]| match self.world.fork.recover.as_ref().filter(|_| is_recovery) {
            Some(recover) => Ok(PrecompileOutput::new(
                RECOVERY_GAS,
                recover(&input[..input.len().min(RECOVERY_INPUT_BYTES)]),
                0,
            )),
            None => precompile.execute(input, gas, 0),
        };
        let Ok(output) = self.with_input(&message.input, execute) else {
            return Exit::halt(InstructionResult::PrecompileError);
        };
        let result = precompile_output_to_interpreter_result(output, message.gas);
        self.is_stopped = gas < message.gas && result.result == InstructionResult::PrecompileOOG;
        self.burn(message.gas - result.gas.remaining());
        result.into()
    }

    pub fn delegate_of(&mut self, message: &Message) -> Option<Address> {
        let account = self.world.account(message.code_address);
        self.world.delegate(account)
    }

    /// Also gives the new contract's address, which means nothing unless the frame succeeded.
    pub fn create(&mut self, inputs: &CreateInputs, depth: usize) -> (Exit, Address) {
        let creator = self.world.account(inputs.caller());
        let nonce = self.world.state.accounts[creator].info.nonce;
        let address = inputs.created_address(nonce);
        let message = Message {
            scheme: if inputs.scheme() == CreateScheme::Create { Scheme::Create } else { Scheme::Create2 },
            caller: inputs.caller(),
            to: address,
            code_address: address,
            code: None,
            value: inputs.value(),
            input: CallInput::Bytes(inputs.init_code().clone()),
            gas: inputs.gas_limit(),
            depth,
            is_static: false,
        };
        let exit = self.frame(&message, |run| {
            if run.world.state.balance(creator) < message.value {
                return Exit::not_started(InstructionResult::OutOfFunds, message.gas);
            }
            let Some(next_nonce) = nonce.checked_add(1) else {
                return Exit::not_started(InstructionResult::NonceOverflow, message.gas);
            };
            run.world.state.set_nonce(creator, next_nonce);
            run.world.warm(address);
            run.atomically(|run| run.construct(&message, inputs.init_code()))
        });
        (exit, address)
    }

    fn construct(&mut self, message: &Message, init_code: &Bytes) -> Exit {
        let account = self.world.account(message.to);
        let cell = &self.world.state.accounts[account];
        if cell.has_code() || cell.info.nonce != 0 {
            return Exit::halt(InstructionResult::CreateCollision);
        }
        self.world.state.mark_created(account);
        self.world.state.set_nonce(account, 1);
        if let Err(exit) = self.transfer(message) {
            return exit;
        }
        let exit = self.interpret(message, Bytecode::new_legacy(init_code.clone()), CallInput::default());
        if !exit.succeeded() {
            return exit;
        }
        if exit.output.len() > MAX_CODE_SIZE {
            return Exit::halt(InstructionResult::CreateContractSizeLimit);
        }
        if exit.output.first() == Some(&0xef) {
            return Exit::halt(InstructionResult::CreateContractStartingWithEF);
        }
        let deposit = self.world.fork.gas.code_deposit_cost(exit.output.len());
        let Some(gas_left) = exit.gas_left.checked_sub(deposit) else { return Exit::OUT_OF_GAS };
        self.world.state.set_code(self.world.codes, account, &exit.output);
        Exit { gas_left, ..exit }
    }

    fn interpret(&mut self, message: &Message, code: Bytecode, input: CallInput) -> Exit {
        let mut callers_memory = SharedMemory::new_with_buffer(self.memory.clone());
        let mut interpreter = Interpreter::<EthInterpreter> {
            bytecode: ExtBytecode::new(code),
            gas: Gas::new(message.gas),
            stack: self.spare_stacks.pop().unwrap_or_default(),
            return_data: ReturnDataImpl::default(),
            memory: callers_memory.new_child_context(),
            input: InputsImpl {
                target_address: message.to,
                bytecode_address: Some(message.code_address),
                caller_address: message.caller,
                input,
                call_value: message.value,
                depth: message.depth,
            },
            runtime_flag: RuntimeFlags { is_static: message.is_static, spec_id: self.world.fork.spec },
            extend: (),
        };
        let exit = loop {
            if self.must_stop() {
                break Exit::OUT_OF_GAS;
            }
            let before = interpreter.gas.remaining();
            let is_init_code = matches!(message.scheme, Scheme::Create | Scheme::Create2);
            let action = instructions::run(&mut interpreter, &mut self.world, self.programs, is_init_code);
            let passed_on = match &action {
                Some(InterpreterAction::NewFrame(FrameInput::Call(call))) => call.gas_limit,
                Some(InterpreterAction::NewFrame(FrameInput::Create(create))) => create.gas_limit(),
                _ => 0,
            };
            self.burn(before.saturating_sub(interpreter.gas.remaining() + passed_on));
            match action {
                None => {}
                Some(InterpreterAction::Return(result)) => {
                    if result.result == InstructionResult::SelfDestruct {
                        if self.overflowed_heir_of(message.to) {
                            break Exit::halt(InstructionResult::OverflowPayment);
                        }
                        self.trace_selfdestruct(message);
                    }
                    break result.into();
                }
                Some(InterpreterAction::NewFrame(input)) => {
                    if let Err(abort) = self.run_child(&mut interpreter, input, message.depth + 1) {
                        break abort;
                    }
                }
            }
        };
        callers_memory.free_child_context();
        interpreter.stack.clear();
        self.spare_stacks.push(interpreter.stack);
        exit
    }

    /// Whether the SELFDESTRUCT that `address` has just run must fail. Before version 3 the balance wrapped.
    #[cold]
    fn overflowed_heir_of(&mut self, address: Address) -> bool {
        let (heir, amount) = self.world.last_selfdestruct;
        let account = self.world.account(heir);
        self.world.env.rules >= Rules::V3 && heir != address && self.world.state.balance(account) < amount
    }

    /// Runs a call or a create and hands its result to `parent`. An error ends the parent too.
    fn run_child(&mut self, parent: &mut Interpreter, input: FrameInput, depth: usize) -> Result<(), Exit> {
        let (exit, pushed) = match input {
            FrameInput::Call(inputs) => {
                let window = inputs.return_memory_offset.clone();
                let exit = self.call(&Message::from_instruction(*inputs, depth));
                parent.memory.set(window.start, &exit.output[..window.len().min(exit.output.len())]);
                (exit, U256::ONE)
            }
            FrameInput::Create(inputs) => {
                let (mut exit, address) = self.create(&inputs, depth);
                if exit.succeeded() {
                    exit.output = Bytes::new();
                }
                (exit, address.into_word().into())
            }
            FrameInput::Empty => unreachable!("no instruction starts an empty frame"),
        };
        parent.gas.erase_cost(exit.gas_left);
        if exit.status == Status::Undeclared {
            return Err(Exit { gas_left: parent.gas.remaining(), ..exit });
        }
        parent.gas.record_refund(exit.refund);
        let fits = parent.stack.push(if exit.succeeded() { pushed } else { U256::ZERO });
        debug_assert!(fits, "the instruction popped its arguments");
        parent.return_data.0 = exit.output;
        Ok(())
    }
}
