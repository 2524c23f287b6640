//! Accounts and storage as the traced transaction sees them.
//!
//! Keys are nodes, so two of them may be equal in one transaction and not in the next. The trace follows this
//! run: keys that are equal here get a guard that they are, and opening a key checks that it is a new one.

use super::{Tracer, Unsupported, call::Message, graph::ZERO, meter::Meter};
use crate::{
    facts::Listing,
    program::{Access, COSTS, Field, Input, LogShape, Pure, Reg, SPEC, Write},
};
use alloy_primitives::{
    Address, Bytes, U256,
    map::{HashMap, HashSet},
};
use flotilla_machine::gas;
use flotilla_protocol::{Chain, HISTORY_ADDRESS, Key, SYSTEM_ADDRESS, Value};
use revm::{
    bytecode::opcode::BALANCE,
    precompile::{PrecompileSpecId, Precompiles},
};

/// A place in [`Tracer::accessed`].
pub type AccessId = u16;
/// The signer's account at home.
pub const SIGNER: AccessId = 0;

const MAX_ACCESSES: usize = 128;
/// The system contract and all precompiles are below this address.
const RESERVED: u64 = 1 << 16;

pub struct Accessed {
    pub access: Access,
    chain: Chain,
    key: Key,
    value: Value,
}

/// What a revert undoes.
#[derive(Clone, Default)]
pub struct World {
    /// Words and balances.
    written: HashMap<AccessId, Reg>,
    warm: HashSet<AccessId>,
    /// Proxies that are open by now, and the code that they were given if they were not before.
    opened: HashMap<AccessId, Reg>,
    /// Chain, address and slot, and the value.
    transient: Vec<([Reg; 3], Reg)>,
    pub logs: Vec<LogShape>,
}

pub fn is_precompile(address: &Address) -> bool {
    Precompiles::new(PrecompileSpecId::from_spec_id(SPEC)).contains(address)
}

impl Tracer<'_> {
    pub(super) fn address_of(&self, reg: Reg) -> Address {
        Address::from_word(self.graph.value(reg).into())
    }

    /// Guards whether two nodes are equal, and says if they are.
    pub(super) fn same(&mut self, a: Reg, b: Reg) -> bool {
        let equal = self.graph.binary(Pure::Eq, a, b);
        self.graph.truth(equal)
    }

    pub(super) fn account(&mut self, chain: Reg, address: Reg) -> Result<AccessId, Unsupported> {
        self.access(Access { chain, address, slot: None, with_code: false, code_bytes: 0 })
    }

    /// Reads an account and warms it at no cost.
    pub(super) fn warm_account(&mut self, chain: Reg, address: Reg) -> Result<AccessId, Unsupported> {
        let account = self.account(chain, address)?;
        self.world.warm.insert(account);
        Ok(account)
    }

    /// Reads an account, and pays the extra cost if it is cold.
    pub(super) fn visit(
        &mut self,
        meter: &mut Meter,
        chain: Reg,
        address: Reg,
    ) -> Result<AccessId, Unsupported> {
        let account = self.account(chain, address)?;
        let coinbase = self.graph.constant(self.facts.env.coinbase.into_word().into());
        let always_warm = match self.reserved(address) {
            Some(address) if is_precompile(&address) => true,
            None if self.graph.value(coinbase) < U256::from(RESERVED) => false,
            _ => self.same(address, coinbase),
        };
        if !always_warm {
            self.pay_if_cold(meter, account, COSTS.cold_account_additional_cost());
        }
        Ok(account)
    }

    /// Guards whether an address is one of the low ones that the machine may treat specially, and if so which.
    pub(super) fn reserved(&mut self, address: Reg) -> Option<Address> {
        let limit = self.graph.number(RESERVED);
        self.graph.less(address, limit).then(|| Address::from_word(self.graph.pin(address).into()))
    }

    /// Guards which code an account has.
    pub(super) fn code(&mut self, account: AccessId) -> Result<Bytes, Unsupported> {
        // The state does not show this contract's code, so its address needs a guard of its own.
        let history = self.graph.constant(HISTORY_ADDRESS.into_word().into());
        if self.same(self.accessed[usize::from(account)].access.address, history) {
            return Err(Unsupported::Native);
        }
        let hash = self.observe(account, Field::CodeHash);
        let hash = self.graph.pin(hash);
        if hash.is_zero() {
            return if self.world.opened.contains_key(&account) {
                Err(Unsupported::Native)
            } else {
                Ok(Bytes::new())
            };
        }
        let accessed = &mut self.accessed[usize::from(account)];
        let code =
            self.state.get(accessed.chain, &Key::Code(hash.into())).ok_or(Unsupported::Unread)?.as_code();
        (accessed.access.with_code, accessed.access.code_bytes) = (true, code.len() as u32);
        Ok(code)
    }

    fn observe(&mut self, id: AccessId, field: Field) -> Reg {
        self.graph.observe(id, field, field.of(&self.accessed[usize::from(id)].value))
    }

    /// A slot's word or an account's balance.
    pub(super) fn current(&mut self, id: AccessId) -> Reg {
        self.world.written.get(&id).copied().unwrap_or_else(|| self.original(id))
    }

    /// BALANCE or EXTCODESIZE.
    pub(super) fn inspect(
        &mut self,
        meter: &mut Meter,
        chain: Reg,
        address: Reg,
        opcode: u8,
    ) -> Result<Reg, Unsupported> {
        let account = self.visit(meter, chain, address)?;
        if opcode == BALANCE {
            return Ok(self.current(account));
        }
        let size = self.code(account)?.len();
        Ok(self.graph.number(size as u64))
    }

    pub(super) fn debit(&mut self, account: AccessId, amount: Reg) -> Result<(), Unsupported> {
        let balance = self.current(account);
        if self.graph.less(balance, amount) {
            return Err(Unsupported::Halt);
        }
        self.world.written.insert(account, self.graph.binary(Pure::Sub, balance, amount));
        Ok(())
    }

    pub(super) fn credit(&mut self, account: AccessId, amount: Reg) -> Result<(), Unsupported> {
        let balance = self.current(account);
        let sum = self.graph.binary(Pure::Add, balance, amount);
        self.world.written.insert(account, sum);
        if self.graph.less(sum, amount) { Err(Unsupported::Halt) } else { Ok(()) }
    }

    /// Opens a proxy unless it is open. The path is the same either way.
    pub(super) fn open_proxy(&mut self, meter: &mut Meter, account: AccessId, code: Reg) {
        if self.world.opened.insert(account, code).is_none() {
            let code_hash = self.observe(account, Field::CodeHash);
            self.pay_unless(meter, code_hash, gas::OPEN_PROXY);
        }
    }

    /// Pays for sending value to an account with no code, if that creates it.
    pub(super) fn pay_if_new(&mut self, meter: &mut Meter, account: AccessId) {
        if account != SIGNER {
            let (balance, nonce) = (self.current(account), self.observe(account, Field::Nonce));
            let exists = self.graph.binary(Pure::Or, balance, nonce);
            self.pay_unless(meter, exists, COSTS.new_account_cost(true, true));
        }
    }

    pub(super) fn sload(
        &mut self,
        meter: &mut Meter,
        message: &Message,
        slot: Reg,
    ) -> Result<Reg, Unsupported> {
        let id = self.slot(message, slot)?;
        self.pay_if_cold(meter, id, COSTS.cold_storage_additional_cost());
        let value = self.current(id);
        self.journal.loads.push((id, [message.target, slot, value]));
        Ok(value)
    }

    pub(super) fn sstore(
        &mut self,
        meter: &mut Meter,
        message: &Message,
        slot: Reg,
        value: Reg,
    ) -> Result<(), Unsupported> {
        meter.require(&mut self.graph, COSTS.call_stipend() + 1)?;
        meter.charge(COSTS.sstore_static_gas());
        let id = self.slot(message, slot)?;
        self.pay_if_cold(meter, id, COSTS.cold_storage_cost());
        let values = [self.original(id), self.current(id), value];
        let (cost, refund) =
            (self.graph.apply(Pure::StoreCost, values), self.graph.apply(Pure::StoreRefund, values));
        meter.charge_node(&mut self.graph, cost);
        meter.add_refund(&mut self.graph, refund);
        self.world.written.insert(id, value);
        self.journal.stores.push((id, [message.target, slot, value]));
        Ok(())
    }

    pub(super) fn transient(&mut self, message: &Message, slot: Reg) -> &mut Reg {
        let key = [message.chain, message.target, slot];
        let found = (0..self.world.transient.len()).find(|&index| {
            let (other, _) = self.world.transient[index];
            (0..3).rev().all(|part| self.same(key[part], other[part]))
        });
        let index = found.unwrap_or_else(|| {
            self.world.transient.push((key, ZERO));
            self.world.transient.len() - 1
        });
        &mut self.world.transient[index].1
    }

    /// What the transaction leaves changed, once it has ended.
    pub(super) fn writes(&mut self) -> Result<Vec<Write>, Unsupported> {
        if self.world.written.contains_key(&SIGNER) {
            let prepaid = self.input(Input::Prepaid);
            self.credit(SIGNER, prepaid)?;
        }
        let write = |(access, accessed): (AccessId, &Accessed)| {
            Some(Write { access, field: accessed.field(), value: *self.world.written.get(&access)? })
        };
        let opened =
            self.world.opened.iter().map(|(&access, &value)| Write { access, field: Field::CodeHash, value });
        Ok((0..).zip(&self.accessed).filter_map(write).chain(opened).collect())
    }

    /// Guards whether the signer has a standing declaration.
    pub(super) fn has_standing_declaration(&mut self) -> Result<bool, Unsupported> {
        let (chain, signer) = (self.input(Input::Home), self.input(Input::Signer));
        let address = self.graph.constant(flotilla_protocol::SYSTEM_ADDRESS.into_word().into());
        self.account(chain, address)?;
        let slot =
            self.access(Access { chain, address, slot: Some(signer), with_code: false, code_bytes: 0 })?;
        let word = self.current(slot);
        Ok(self.graph.truth(word))
    }

    fn original(&mut self, id: AccessId) -> Reg {
        let value = self.observe(id, self.accessed[usize::from(id)].field());
        if id != SIGNER {
            return value;
        }
        let prepaid = self.input(Input::Prepaid);
        self.graph.binary(Pure::Sub, value, prepaid)
    }

    fn slot(&mut self, message: &Message, slot: Reg) -> Result<AccessId, Unsupported> {
        self.access(Access {
            chain: message.chain,
            address: message.target,
            slot: Some(slot),
            with_code: false,
            code_bytes: 0,
        })
    }

    fn pay_if_cold(&mut self, meter: &mut Meter, id: AccessId, cost: u64) {
        if !self.world.warm.insert(id) {
            return;
        }
        let Accessed { chain, key, .. } = self.accessed[usize::from(id)];
        // The system contract's address is pinned, so no other path takes this branch.
        if self.facts.listing() == Listing::Chains && key != Key::Account(SYSTEM_ADDRESS) {
            return meter.charge(cost);
        }
        let listed = self.graph.listed(id, self.facts.lists(chain, &key));
        self.pay_unless(meter, listed, cost);
    }

    fn pay_unless(&mut self, meter: &mut Meter, condition: Reg, cost: u64) {
        let cost = self.graph.number(cost);
        let cost = self.graph.apply(Pure::Select, [condition, ZERO, cost]);
        meter.charge_node(&mut self.graph, cost);
    }

    fn access(&mut self, access: Access) -> Result<AccessId, Unsupported> {
        let chain = Chain::from_word(self.graph.value(access.chain)).ok_or(Unsupported::Halt)?;
        let address = self.address_of(access.address);
        let key =
            access.slot.map_or(Key::Account(address), |slot| Key::Storage(address, self.graph.value(slot)));
        if let Some(id) =
            self.accessed.iter().position(|earlier| (earlier.chain, earlier.key) == (chain, key))
        {
            for (part, earlier) in access.regs().zip(self.accessed[id].access.regs()) {
                self.same(part, earlier);
            }
            return Ok(id as AccessId);
        }
        if self.accessed.len() == MAX_ACCESSES {
            return Err(Unsupported::TooLong);
        }
        let id = self.accessed.len() as AccessId;
        let value = self.state.get(chain, &key).ok_or(Unsupported::Unread)?;
        self.accessed.push(Accessed { access, chain, key, value });
        self.graph.open(id);
        Ok(id)
    }
}

impl Accessed {
    fn field(&self) -> Field {
        if self.access.slot.is_some() { Field::Word } else { Field::Balance }
    }
}
