//! Accounts and storage as the traced transaction sees them: the rules that hold in either kind of [`World`].

use super::{
    Tracer, Unsupported,
    call::{Callee, Ending, Message},
    graph::{Graph, ONE, ZERO},
    meter::Meter,
};
use crate::program::{Byte, COSTS, EndingShape, Input, LogShape, Pure, Reg, RequestShape, SPEC, Template};
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use flotilla_machine::gas;
use flotilla_protocol::{HISTORY_ADDRESS, SYSTEM_ADDRESS};
use revm::{
    bytecode::opcode::{BALANCE, EXTCODESIZE},
    precompile::{PrecompileSpecId, Precompiles},
};

/// A world's own name for an account.
pub type AccountId = u16;
/// A chain, an address and a slot.
pub type SlotKey = [Reg; 3];

/// The system contract and all precompiles are below this address.
const RESERVED: u64 = 1 << 16;

/// Where a trace's reads come from and its effects go. Each method may add nodes.
pub trait World: Sized {
    type Checkpoint;
    type Crossing;

    /// Whether a frame may halt. It then spends all its gas, so none may be given gas that its caller lacks.
    const HAS_HALTS: bool;

    fn keccak(graph: &mut Graph, bytes: &[Byte]) -> Reg;

    fn account(&mut self, graph: &mut Graph, chain: Reg, address: Reg) -> Result<AccountId, Unsupported>;
    fn address(&self, account: AccountId) -> Reg;
    /// Gives a node that is zero if that has to be paid for.
    fn warm(&mut self, graph: &mut Graph, account: AccountId) -> Reg;
    fn balance(&mut self, graph: &mut Graph, account: AccountId) -> Reg;
    fn set_balance(&mut self, graph: &mut Graph, account: AccountId, balance: Reg);
    fn nonce(&mut self, graph: &mut Graph, account: AccountId) -> Reg;

    /// Reads the slot of any nonce key, for a committer that finds its keys only in the program.
    fn open_nonce_key(&mut self, _: &mut Graph, _home: Reg) -> Result<(), Unsupported> {
        Ok(())
    }

    /// Zero if it has no code. That is not read.
    fn code_hash(&mut self, graph: &mut Graph, account: AccountId) -> Result<Reg, Unsupported>;
    /// Guards which code an account has. The hash is zero if it has none.
    fn code(&mut self, graph: &mut Graph, account: AccountId) -> Result<(B256, Bytes), Unsupported>;
    /// Gives a node that is zero if it was not open yet.
    fn open_proxy(&mut self, graph: &mut Graph, account: AccountId, code: Reg) -> Reg;

    /// Reads the signer's standing declaration, at no cost. The receipt then shows it, whatever is undone.
    fn standing(&mut self, graph: &mut Graph, key: SlotKey) -> Result<Reg, Unsupported>;
    /// These two charge what is beyond the base cost.
    fn sload(&mut self, graph: &mut Graph, meter: &mut Meter, key: SlotKey) -> Result<Reg, Unsupported>;
    fn sstore(
        &mut self,
        graph: &mut Graph,
        meter: &mut Meter,
        key: SlotKey,
        value: Reg,
    ) -> Result<(), Unsupported>;
    fn tload(&mut self, graph: &mut Graph, key: SlotKey) -> Result<Reg, Unsupported>;
    fn tstore(&mut self, graph: &mut Graph, key: SlotKey, value: Reg) -> Result<(), Unsupported>;
    fn block_hash(&mut self, graph: &mut Graph, chain: Reg, number: Reg) -> Result<Reg, Unsupported>;
    fn log(&mut self, graph: &mut Graph, log: LogShape);

    fn checkpoint(&mut self, graph: &mut Graph) -> Self::Checkpoint;
    fn revert(&mut self, graph: &mut Graph, checkpoint: Self::Checkpoint);
    fn enter(&mut self, graph: &mut Graph, request: RequestShape, input: Template) -> Self::Crossing;
    fn exit(&mut self, graph: &mut Graph, crossing: Self::Crossing, ending: EndingShape);

    fn run_code(tracer: &mut Tracer<Self>, message: &Message, callee: &Callee)
    -> Result<Ending, Unsupported>;
    fn run_precompile(
        tracer: &mut Tracer<Self>,
        message: &Message,
        address: Address,
    ) -> Result<Ending, Unsupported>;
}

pub fn is_precompile(address: &Address) -> bool {
    Precompiles::new(PrecompileSpecId::from_spec_id(SPEC)).contains(address)
}

impl<W: World> Tracer<'_, W> {
    pub(super) fn same(&mut self, a: Reg, b: Reg) -> bool {
        self.graph.same(a, b)
    }

    pub(super) fn account(&mut self, chain: Reg, address: Reg) -> Result<AccountId, Unsupported> {
        self.world.account(&mut self.graph, chain, address)
    }

    /// Reads an account and warms it at no cost.
    pub(super) fn warm_account(&mut self, chain: Reg, address: Reg) -> Result<AccountId, Unsupported> {
        let account = self.account(chain, address)?;
        self.world.warm(&mut self.graph, account);
        Ok(account)
    }

    /// Reads an account, and pays the extra cost if it is cold.
    pub(super) fn visit(
        &mut self,
        meter: &mut Meter,
        chain: Reg,
        address: Reg,
    ) -> Result<AccountId, Unsupported> {
        let account = self.account(chain, address)?;
        let coinbase = self.graph.constant(self.facts.env.coinbase.into_word().into());
        let always_warm = match self.reserved(address) {
            Some(address) if is_precompile(&address) => true,
            None if self.graph.value(coinbase) < U256::from(RESERVED) => false,
            _ => self.same(address, coinbase),
        };
        if !always_warm {
            let is_free = self.world.warm(&mut self.graph, account);
            meter.charge_unless(&mut self.graph, is_free, COSTS.cold_account_additional_cost());
        }
        Ok(account)
    }

    /// Guards whether an address is one of the low ones that the machine may treat specially, and if so which.
    pub(super) fn reserved(&mut self, address: Reg) -> Option<Address> {
        let limit = self.graph.number(RESERVED);
        self.graph.less(address, limit).then(|| Address::from_word(self.graph.pin(address).into()))
    }

    /// Guards which code an account has.
    pub(super) fn code(&mut self, account: AccountId) -> Result<(B256, Bytes), Unsupported> {
        self.require_stored_code(account)?;
        self.world.code(&mut self.graph, account)
    }

    /// The state does not show the history contract's code, so its address needs a guard of its own.
    fn require_stored_code(&mut self, account: AccountId) -> Result<(), Unsupported> {
        let history = self.graph.constant(HISTORY_ADDRESS.into_word().into());
        if self.same(self.world.address(account), history) { Err(Unsupported::Native) } else { Ok(()) }
    }

    /// The signer's, as a set of chains.
    pub(super) fn standing_declaration(&mut self) -> Result<Reg, Unsupported> {
        let (chain, signer) = (self.input(Input::Home), self.input(Input::Signer));
        let address = self.graph.constant(SYSTEM_ADDRESS.into_word().into());
        self.account(chain, address)?;
        self.world.standing(&mut self.graph, [chain, address, signer])
    }

    pub(super) fn balance(&mut self, account: AccountId) -> Reg {
        self.world.balance(&mut self.graph, account)
    }

    /// BALANCE, EXTCODESIZE or EXTCODEHASH.
    pub(super) fn inspect(
        &mut self,
        meter: &mut Meter,
        chain: Reg,
        address: Reg,
        opcode: u8,
    ) -> Result<Reg, Unsupported> {
        let account = self.visit(meter, chain, address)?;
        Ok(match opcode {
            BALANCE => self.balance(account),
            EXTCODESIZE => self.code(account).map(|(_, code)| self.graph.number(code.len() as u64))?,
            _ => {
                self.require_stored_code(account)?;
                let hash = self.world.code_hash(&mut self.graph, account)?;
                if self.graph.truth(hash) {
                    return Ok(hash);
                }
                let (exists, of_no_code) =
                    (self.exists(account), self.graph.constant(KECCAK256_EMPTY.into()));
                self.graph.apply(Pure::Select, [exists, of_no_code, ZERO])
            }
        })
    }

    /// Gives a node that is zero if an account with no code is empty.
    fn exists(&mut self, account: AccountId) -> Reg {
        let (balance, nonce) = (self.balance(account), self.world.nonce(&mut self.graph, account));
        self.graph.apply(Pure::Select, [balance, ONE, nonce])
    }

    pub(super) fn debit(&mut self, account: AccountId, amount: Reg) -> Result<(), Unsupported> {
        let balance = self.balance(account);
        if self.graph.less(balance, amount) {
            return Err(Unsupported::Halt);
        }
        let rest = self.graph.binary(Pure::Sub, balance, amount);
        self.world.set_balance(&mut self.graph, account, rest);
        Ok(())
    }

    pub(super) fn credit(&mut self, account: AccountId, amount: Reg) -> Result<(), Unsupported> {
        let balance = self.balance(account);
        let sum = self.graph.binary(Pure::Add, balance, amount);
        self.world.set_balance(&mut self.graph, account, sum);
        if self.graph.less(sum, amount) { Err(Unsupported::Halt) } else { Ok(()) }
    }

    /// Opens a proxy unless it is open. The path is the same either way.
    pub(super) fn open_proxy(&mut self, meter: &mut Meter, account: AccountId, code: Reg) {
        let was_open = self.world.open_proxy(&mut self.graph, account, code);
        meter.charge_unless(&mut self.graph, was_open, gas::OPEN_PROXY);
    }

    /// Pays for sending value to an account with no code, if that creates it.
    pub(super) fn pay_if_new(&mut self, meter: &mut Meter, account: AccountId) {
        let exists = self.exists(account);
        meter.charge_unless(&mut self.graph, exists, COSTS.new_account_cost(true, true));
    }

    pub(super) fn sstore(&mut self, meter: &mut Meter, key: SlotKey, value: Reg) -> Result<(), Unsupported> {
        meter.require(&mut self.graph, COSTS.call_stipend() + 1)?;
        meter.charge(COSTS.sstore_static_gas());
        self.world.sstore(&mut self.graph, meter, key, value)
    }

    /// The gas that is left, to be passed on to another frame.
    pub(super) fn gas_to_pass(&mut self, meter: &Meter) -> Result<Reg, Unsupported> {
        if W::HAS_HALTS {
            meter.require(&mut self.graph, 0)?;
        }
        Ok(meter.remaining(&mut self.graph))
    }
}
