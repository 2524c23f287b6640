//! Native frames: the functions of the system contract, and opened proxies.

use crate::{
    IChains,
    abi::{Function, Target},
    crossing::StaticSender,
    frame::{Exit, Message, Run, Scheme, Status},
    gas, proxy, proxy_of,
    state::AccountIndex,
};
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::{Revert, SolCall, SolError, SolValue};
use flotilla_protocol::{CallKind, CallRequest, Chain, Rules};
use revm::interpreter::CallInput;
use std::ops::Range;

/// A native frame's gas.
pub(crate) struct Meter {
    pub left: u64,
    pub refund: i64,
}

/// A native frame's output, or how it failed.
pub(crate) type Native<T = Bytes> = Result<T, Exit>;

impl Meter {
    /// Runs the body of a native frame that has this much gas.
    pub fn run(gas: u64, body: impl FnOnce(&mut Self) -> Native) -> Exit {
        let mut meter = Self { left: gas, refund: 0 };
        match body(&mut meter) {
            Ok(output) => {
                Exit { status: Status::Success, gas_left: meter.left, refund: meter.refund, output }
            }
            Err(exit) => exit,
        }
    }

    pub fn pay(&mut self, cost: u64) -> Native<()> {
        self.left = self.left.checked_sub(cost).ok_or(Exit::OUT_OF_GAS)?;
        Ok(())
    }

    /// Takes back what a callee left, and passes on its failure as a revert.
    pub fn settle(&mut self, callee: Exit) -> Native {
        self.left += callee.gas_left;
        self.refund += callee.refund;
        match callee.status {
            Status::Success => Ok(callee.output),
            Status::Undeclared => Err(Exit::new(Status::Undeclared, self.left, callee.output)),
            Status::Revert | Status::Halt(_) => Err(Exit::new(Status::Revert, self.left, callee.output)),
        }
    }

    pub fn revert(&self, error: impl SolError) -> Exit {
        Exit::new(Status::Revert, self.left, error.abi_encode().into())
    }

    fn require(&self, condition: bool, reason: &str) -> Native<()> {
        if condition { Ok(()) } else { Err(self.revert(Revert::from(reason))) }
    }
}

impl Run<'_> {
    #[inline(never)]
    pub fn system_frame(&mut self, message: &Message) -> Exit {
        Meter::run(message.gas, |meter| {
            self.refuse_delegation(meter, message)?;
            let function = self.with_input(&message.input, |input| {
                let allowed = message.depth == 0 || !Function::is_run(input);
                meter.require(allowed, "flotilla: run must be the transaction's target")?;
                let rules = self.world.env.rules;
                let allowed = message.depth == 0 || !Function::is_declare(rules, input);
                meter.require(allowed, "flotilla: declare must be the transaction's target")?;
                Function::decode(rules, input)
                    .ok_or_else(|| meter.revert(Revert::from("flotilla: bad calldata")))
            })?;
            let payable = matches!(function, Function::CallOn(_));
            meter.require(payable || message.value.is_zero(), "flotilla: not payable")?;
            match function {
                Function::Run(legs) => self.run_legs(meter, message, legs),
                Function::CallOn(target) => self.call_on(meter, message, target, crossing_kind(message)),
                Function::ReadOn(target) => self.call_on(meter, message, target, CallKind::Static),
                Function::ProxyOf(chain_id, target) => self.look_up(meter, chain_id, target, false),
                Function::Open(chain_id, target) => {
                    meter.require(!message.is_static, "flotilla: open in a static call")?;
                    self.look_up(meter, chain_id, target, true)
                }
                Function::RemoteOf(address) => self.remote_of(meter, address),
                Function::Declare(chain_ids) => self.declare(meter, chain_ids),
            }
        })
    }

    #[inline(never)]
    pub fn proxy_frame(&mut self, message: &Message, chain: Chain, target: Address) -> Exit {
        Meter::run(message.gas, |meter| {
            self.refuse_delegation(meter, message)?;
            let target =
                Target { chain_id: self.world.env.chain_id(chain), to: target, data: 0..message.input.len() };
            let is_empty = message.value.is_zero() && target.data.is_empty() && !message.is_static;
            if !is_empty || self.world.env.rules < Rules::V3 {
                return self.forward(meter, message, target, crossing_kind(message));
            }
            self.forward_waiting_coins(meter, message, target)
        })
    }

    /// An empty call to a proxy. Coins that came before it was opened, or by SELFDESTRUCT, have no other way out.
    fn forward_waiting_coins(&mut self, meter: &mut Meter, message: &Message, target: Target) -> Native {
        let proxy = self.world.account(message.to);
        let value = self.world.state.balance(proxy);
        let payment = Message { value, code: None, input: CallInput::default(), ..*message };
        if value.is_zero() || self.world.env.rules < Rules::V4 {
            return self.forward(meter, &payment, target, CallKind::Call);
        }
        let output =
            self.forward(meter, &Message { caller: message.to, ..payment }, target.clone(), CallKind::Sweep)?;
        // Code that makes a call relies on it, so coins that a stranger left here must not take its place.
        if message.depth == 0 { Ok(output) } else { self.forward(meter, message, target, CallKind::Call) }
    }

    fn refuse_delegation(&mut self, meter: &Meter, message: &Message) -> Native<()> {
        let direct = matches!(message.scheme, Scheme::Call | Scheme::StaticCall);
        meter.require(direct && self.delegate_of(message).is_none(), "flotilla: cannot delegate")
    }

    fn known_chain(&self, meter: &Meter, chain_id: U256) -> Native<Chain> {
        self.world
            .env
            .chain(chain_id)
            .ok_or_else(|| meter.revert(IChains::UnknownChain { chainId: chain_id }))
    }

    fn run_legs(&mut self, meter: &mut Meter, message: &Message, legs: Vec<(Target, U256)>) -> Native {
        let mut results = Vec::with_capacity(legs.len());
        for (index, (leg, value)) in legs.into_iter().enumerate() {
            let chain = self.known_chain(meter, leg.chain_id)?;
            let crossing = if chain == self.world.chain { 0 } else { gas::CROSSING };
            meter.pay(crossing + gas::data(self.world.env.rules, leg.data.len()))?;
            let request = self.request(meter, message, CallKind::Leg, leg);
            let exit = self.send(chain, CallRequest { value, origin_chain: chain, ..request });
            match meter.settle(exit) {
                Ok(output) => results.push(output),
                // The failure may be a placeholder's doing, and later legs have keys of their own to find.
                Err(_) if self.world.source.is_guessing() => {}
                Err(exit) if exit.output.is_empty() && self.world.env.rules >= Rules::V2 => {
                    let (index, chain_id) = (U256::from(index), self.world.env.chain_id(chain));
                    let output = IChains::LegFailed { index, chainId: chain_id }.abi_encode().into();
                    return Err(Exit { output, ..exit });
                }
                Err(exit) => return Err(exit),
            }
        }
        Ok(IChains::runCall::abi_encode_returns(&results).into())
    }

    fn declare(&mut self, meter: &mut Meter, chain_ids: Vec<U256>) -> Native {
        let chains = chain_ids.into_iter().map(|id| self.known_chain(meter, id)).collect::<Native<_>>()?;
        meter.pay(gas::DECLARE)?;
        self.world.set_standing(chains);
        Ok(Bytes::new())
    }

    fn call_on(&mut self, meter: &mut Meter, message: &Message, target: Target, kind: CallKind) -> Native {
        Ok(self.forward(meter, message, target, kind)?.abi_encode().into())
    }

    /// The near side of a crossing that is not a leg.
    fn forward(&mut self, meter: &mut Meter, message: &Message, target: Target, kind: CallKind) -> Native {
        let chain = self.known_chain(meter, target.chain_id)?;
        meter.require(chain != self.world.chain, "flotilla: call to own chain")?;
        if !self.world.declares(chain) {
            let revert = meter.revert(IChains::UndeclaredChain { chainId: target.chain_id });
            return Err(Exit { status: Status::Undeclared, ..revert });
        }
        meter.pay(gas::CROSSING + gas::data(self.world.env.rules, target.data.len()))?;
        let own_account = self.world.account(message.to);
        self.world.state.debit(own_account, message.value).expect("the frame holds this value");
        let request = self.request(meter, message, kind, target);
        meter.settle(self.send(chain, request))
    }

    /// A request that takes all of the frame's gas.
    fn request(&self, meter: &mut Meter, message: &Message, kind: CallKind, target: Target) -> CallRequest {
        CallRequest {
            kind,
            caller: message.caller,
            to: target.to,
            value: message.value,
            gas: std::mem::take(&mut meter.left),
            depth: message.depth as u16 + 1,
            origin_chain: self.world.origin_chain,
            input: self.slice_input(&message.input, target.data),
        }
    }

    fn slice_input(&self, input: &CallInput, range: Range<usize>) -> Bytes {
        match input {
            CallInput::Bytes(bytes) => bytes.slice(range),
            shared => self.with_input(shared, |bytes| Bytes::copy_from_slice(&bytes[range])),
        }
    }

    /// `proxyOf`, or `open`.
    fn look_up(&mut self, meter: &mut Meter, chain_id: U256, target: Address, open: bool) -> Native {
        let chain = self.known_chain(meter, chain_id)?;
        meter.pay(gas::LOOKUP)?;
        if chain == self.world.chain {
            return Ok(target.abi_encode().into());
        }
        let address = proxy_of(chain, target, self.world.env.chain_ids);
        if open {
            let account = self.pay_access(meter, address)?;
            self.open_proxy(meter, account, chain, target)?;
        }
        Ok(address.abi_encode().into())
    }

    fn remote_of(&mut self, meter: &mut Meter, address: Address) -> Native {
        meter.pay(gas::LOOKUP)?;
        let account = self.pay_access(meter, address)?;
        let ids = self.world.env.chain_ids;
        let remote = self.world.code(account).and_then(|code| proxy::parse(code.original_byte_slice(), ids));
        let remote = remote.or_else(|| {
            let is_it = |sender: &&StaticSender| (sender.chain, sender.proxy) == (self.world.chain, address);
            let sender = self.static_senders.iter().find(is_it).filter(|_| self.world.env.rules >= Rules::V4);
            sender.map(|sender| sender.remote)
        });
        Ok(remote.map(|(chain, target)| (chain.id(ids), target)).unwrap_or_default().abi_encode().into())
    }

    pub fn pay_access(&mut self, meter: &mut Meter, address: Address) -> Native<AccountIndex> {
        let costs = &self.world.fork.gas;
        meter.pay(costs.warm_storage_read_cost())?;
        let if_cold = costs.cold_account_additional_cost();
        let (account, cold) =
            self.world.access(address, meter.left < if_cold).map_err(|_| Exit::OUT_OF_GAS)?;
        meter.pay(if cold { if_cold } else { 0 })?;
        Ok(account)
    }

    /// Makes `account` the proxy of `target` on `chain`, unless it already is.
    pub fn open_proxy(
        &mut self,
        meter: &mut Meter,
        account: AccountIndex,
        chain: Chain,
        target: Address,
    ) -> Native<()> {
        if !self.world.state.accounts[account].has_code() {
            meter.pay(gas::OPEN_PROXY)?;
            self.world.state.set_nonce(account, 1);
            self.world.state.set_code(
                self.world.codes,
                account,
                &proxy::code(chain, target, self.world.env.chain_ids),
            );
        }
        Ok(())
    }
}

fn crossing_kind(message: &Message) -> CallKind {
    if message.is_static { CallKind::Static } else { CallKind::Call }
}
