//! `run`, `callOn`, `readOn`, proxies and their lookups, with chains as nodes, so that one program serves any set of chains.

use super::{
    Tracer, Unsupported,
    call::{Ending, Message},
    graph::ONE,
    meter::Meter,
    world::{World, is_precompile},
};
use crate::program::{Byte, COSTS, Input, LogShape, Pure, Reg, RequestShape};
use alloy_primitives::{Address, U256};
use alloy_sol_types::{SolCall, SolError, SolValue};
use flotilla_machine::{COIN_LOG_ADDRESS, COIN_LOG_TOPIC, IChains, gas, proxy};
use flotilla_protocol::{CallKind, CallOutcome, Chain};
use std::array;

struct Target<'a> {
    chain: Reg,
    to: Reg,
    data: &'a [Byte],
}

impl<W: World> Tracer<'_, W> {
    pub(super) fn system_frame(&mut self, message: &Message) -> Result<Ending, Unsupported> {
        let (selector, args) = message.input.split_first_chunk::<4>().ok_or(Unsupported::Native)?;
        let selector = self
            .graph
            .assemble(array::from_fn(|at| at.checked_sub(28).map_or(Byte::ZERO, |at| selector[at])));
        let is_static = match self.graph.pin(selector).to::<u32>().to_be_bytes() {
            _ if message.is_delegated => return Err(Unsupported::Native),
            IChains::callOnCall::SELECTOR => message.is_static,
            _ if self.graph.truth(message.value) => return Err(Unsupported::Native),
            IChains::readOnCall::SELECTOR => true,
            IChains::proxyOfCall::SELECTOR => return self.look_up(message, args),
            IChains::remoteOfCall::SELECTOR => return self.remote_of(message, args),
            IChains::runCall::SELECTOR if message.depth == 0 => return self.run_legs(message, args),
            _ => return Err(Unsupported::Native),
        };
        let target = self.target(args, 2)?;
        let mut ending = self.forward(message, &target, is_static)?;
        if ending.outcome == CallOutcome::Success {
            ending.output = [size(32), encode_bytes(&ending.output)].concat();
        }
        Ok(ending)
    }

    pub(super) fn proxy_frame(
        &mut self,
        message: &Message,
        chain: Chain,
        to: Address,
    ) -> Result<Ending, Unsupported> {
        if message.is_delegated {
            return Err(Unsupported::Native);
        }
        // Such a call forwards the proxy's own balance.
        if message.input.is_empty() && !message.is_static && !self.graph.truth(message.value) {
            return Err(Unsupported::Native);
        }
        let (chain, to) = (
            self.graph.number(chain.id(self.facts.env.chain_ids)),
            self.graph.constant(to.into_word().into()),
        );
        self.forward(message, &Target { chain, to, data: &message.input }, message.is_static)
    }

    pub(super) fn origin(&mut self, message: &Message) -> Reg {
        let signer = self.input(Input::Signer);
        if self.same(message.chain, message.origin_chain) {
            signer
        } else {
            self.proxy_of(message.origin_chain, signer)
        }
    }

    fn look_up(&mut self, message: &Message, args: &[Byte]) -> Result<Ending, Unsupported> {
        let (chain, target, mut meter) =
            (self.word(args, 0)?, self.address(args, 1)?, Meter::new(message.gas));
        self.require_known(chain)?;
        meter.charge(gas::LOOKUP);
        let proxy = if self.same(chain, message.chain) { target } else { self.proxy_of(chain, target) };
        self.end(CallOutcome::Success, self.graph.node(proxy).bytes.to_vec(), meter)
    }

    fn remote_of(&mut self, message: &Message, args: &[Byte]) -> Result<Ending, Unsupported> {
        let (address, mut meter, ids) =
            (self.address(args, 0)?, Meter::new(message.gas), self.facts.env.chain_ids);
        meter.charge(gas::LOOKUP + COSTS.warm_storage_read_cost());
        let account = self.visit(&mut meter, message.chain, address)?;
        let remote = proxy::parse(&self.code(account)?.1, ids).map(|(chain, target)| (chain.id(ids), target));
        // It may be the sender of a static crossing, which opens no proxy.
        if remote.is_none() && message.is_static {
            return Err(Unsupported::Native);
        }
        let output = remote.unwrap_or_default().abi_encode();
        self.end(CallOutcome::Success, output.into_iter().map(Byte::Const).collect(), meter)
    }

    fn run_legs(&mut self, message: &Message, args: &[Byte]) -> Result<Ending, Unsupported> {
        let (count, legs) = self.array(args, 0)?;
        // A malformed leg fails the call before any runs, so all are decoded first.
        let decode = |index| {
            let leg = self.follow(legs, index)?;
            Ok((self.target(leg, 3)?, self.word(leg, 2)?))
        };
        let legs = (0..count).map(decode).collect::<Result<Vec<_>, _>>()?;
        let mut meter = Meter::new(message.gas);
        let (mut heads, mut tails) = (Vec::new(), Vec::new());
        for (index, (mut leg, value)) in legs.into_iter().enumerate() {
            self.count_step()?;
            let is_local = self.same(leg.chain, message.chain);
            if is_local {
                leg.chain = message.chain;
            } else {
                self.require_known(leg.chain)?;
                meter.charge(gas::CROSSING);
            }
            let request = self.request(&mut meter, message, CallKind::Leg, &leg)?;
            let request = RequestShape { value, origin_chain: leg.chain, ..request };
            let ending =
                if is_local { self.arrive(&request, leg.data)? } else { self.cross(request, leg.data)? };
            meter.absorb(&mut self.graph, &ending.meter);
            if ending.outcome != CallOutcome::Success {
                let mut output = ending.output;
                if output.is_empty() {
                    let index = self.graph.number(index as u64);
                    output = self.error(IChains::LegFailed::SELECTOR, &[index, leg.chain]);
                }
                return self.end(ending.outcome, output, meter);
            }
            heads.extend(size(32 * count + tails.len()));
            tails.extend(encode_bytes(&ending.output));
        }
        self.end(CallOutcome::Success, [size(32), size(count), heads, tails].concat(), meter)
    }

    /// The near side of a crossing that is not a leg.
    fn forward(
        &mut self,
        message: &Message,
        target: &Target,
        is_static: bool,
    ) -> Result<Ending, Unsupported> {
        let mut meter = Meter::new(message.gas);
        if self.same(target.chain, message.chain) {
            return Err(Unsupported::Native);
        }
        if !self.declares(target.chain)? {
            let output = self.error(IChains::UndeclaredChain::SELECTOR, &[target.chain]);
            return self.end(CallOutcome::Undeclared, output, meter);
        }
        meter.charge(gas::CROSSING);
        if self.graph.truth(message.value) {
            let own_account = self.account(message.chain, message.target)?;
            self.debit(own_account, message.value)?;
        }
        let request = self.request(
            &mut meter,
            message,
            if is_static { CallKind::Static } else { CallKind::Call },
            target,
        )?;
        let ending = self.cross(request, target.data)?;
        meter.absorb(&mut self.graph, &ending.meter);
        self.end(ending.outcome, ending.output, meter)
    }

    /// Pays for the target's data, and makes a request that takes all the gas that is left.
    fn request(
        &mut self,
        meter: &mut Meter,
        message: &Message,
        kind: CallKind,
        target: &Target,
    ) -> Result<RequestShape, Unsupported> {
        meter.charge(gas::data(self.facts.env.rules, target.data.len()));
        Ok(RequestShape {
            kind,
            from_chain: message.chain,
            to_chain: target.chain,
            origin_chain: message.origin_chain,
            caller: message.caller,
            to: target.to,
            value: message.value,
            gas: self.gas_to_pass(meter)?,
            depth: message.depth + 1,
        })
    }

    fn cross(&mut self, request: RequestShape, input: &[Byte]) -> Result<Ending, Unsupported> {
        let template = self.graph.template(input);
        let crossing = self.world.enter(&mut self.graph, request.clone(), template);
        let ending = self.arrive(&request, input)?;
        let shape = self.shape_of(&ending);
        self.world.exit(&mut self.graph, crossing, shape);
        Ok(ending)
    }

    /// The far side of a crossing.
    fn arrive(&mut self, request: &RequestShape, input: &[Byte]) -> Result<Ending, Unsupported> {
        let RequestShape { kind, to_chain: chain, origin_chain, to, value, depth, .. } = *request;
        self.atomically(|tracer| {
            let caller = if kind == CallKind::Leg {
                request.caller
            } else {
                tracer.proxy_of(request.from_chain, request.caller)
            };
            let sender = tracer.warm_account(chain, caller)?;
            let mut meter = Meter::new(request.gas);
            if kind == CallKind::Call {
                let code = tracer.proxy_code(request.from_chain, request.caller);
                tracer.open_proxy(&mut meter, sender, code);
                if tracer.graph.truth(value) {
                    tracer.credit(sender, value)?;
                }
            }
            meter.charge(COSTS.warm_storage_read_cost());
            let callee = tracer.prepare(&mut meter, chain, to, value, None)?;
            if !input.is_empty()
                && callee.code.is_empty()
                && !tracer.reserved(to).is_some_and(|to| is_precompile(&to))
            {
                let output = tracer.error(IChains::NoCode::SELECTOR, &[chain, to]);
                return tracer.end(CallOutcome::Failure, output, meter);
            }
            if tracer.graph.truth(value) {
                tracer.log_coins(chain, [caller, to], value);
            }
            let message = Message {
                chain,
                origin_chain,
                caller,
                target: to,
                value,
                input: input.to_vec(),
                gas: callee.gas,
                depth,
                is_static: kind == CallKind::Static,
                is_delegated: false,
            };
            let ending = tracer.call(&message, &callee)?;
            meter.absorb(&mut tracer.graph, &ending.meter);
            meter.discount(callee.stipend);
            meter.charge(gas::data(tracer.facts.env.rules, ending.output.len()));
            tracer.end(ending.outcome, ending.output, meter)
        })
    }

    fn log_coins(&mut self, chain: Reg, [from, to]: [Reg; 2], value: Reg) {
        let address = self.graph.constant(COIN_LOG_ADDRESS.into_word().into());
        let topics = vec![self.graph.constant(COIN_LOG_TOPIC.into()), from, to];
        let amount = self.graph.node(value).bytes;
        let data = self.graph.template(&amount);
        self.world.log(&mut self.graph, LogShape { chain, address, topics, data });
    }

    /// Revert data whose arguments are single words.
    fn error(&self, selector: [u8; 4], words: &[Reg]) -> Vec<Byte> {
        let arguments = words.iter().flat_map(|word| self.graph.node(*word).bytes);
        selector.map(Byte::Const).into_iter().chain(arguments).collect()
    }

    fn proxy_of(&mut self, chain: Reg, target: Reg) -> Reg {
        let domain = proxy::DOMAIN.map(Byte::Const);
        let preimage =
            [&domain[..], &self.graph.node(chain).bytes, &self.graph.node(target).bytes[12..]].concat();
        let hash = self.graph.keccak(&preimage);
        self.graph.address(hash)
    }

    /// A proxy's code, at the end of a word.
    fn proxy_code(&mut self, chain: Reg, target: Reg) -> Reg {
        let prefix = proxy::CODE_PREFIX.map(Byte::Const);
        let word = [
            &[Byte::ZERO; 2],
            &prefix,
            &self.graph.node(chain).bytes[24..],
            &self.graph.node(target).bytes[12..],
        ]
        .concat();
        self.graph.assemble(array::from_fn(|at| word[at]))
    }

    /// Guards whether the transaction may touch a chain.
    fn declares(&mut self, chain: Reg) -> Result<bool, Unsupported> {
        let declared = self.input(Input::Declared);
        if self.is_member(chain, declared) {
            return Ok(true);
        }
        self.require_known(chain)?;
        let standing = self.standing_declaration()?;
        Ok(self.is_member(chain, standing))
    }

    /// Guards whether a chain id is in a set of chains.
    fn is_member(&mut self, chain: Reg, set: Reg) -> bool {
        let first = self.graph.number(self.facts.env.chain_ids.base + 1);
        let index = self.graph.binary(Pure::Sub, chain, first);
        let shifted = self.graph.binary(Pure::Shr, index, set);
        let bit = self.graph.binary(Pure::And, shifted, ONE);
        self.graph.truth(bit)
    }

    fn require_known(&mut self, chain: Reg) -> Result<(), Unsupported> {
        let known = self.graph.number(self.facts.env.chains.bits());
        self.is_member(chain, known).then_some(()).ok_or(Unsupported::Native)
    }

    fn word(&mut self, tuple: &[Byte], index: usize) -> Result<Reg, Unsupported> {
        let word = tuple.get(32 * index..).and_then(<[Byte]>::first_chunk).ok_or(Unsupported::Native)?;
        Ok(self.graph.assemble(*word))
    }

    fn address(&mut self, tuple: &[Byte], index: usize) -> Result<Reg, Unsupported> {
        let word = self.word(tuple, index)?;
        Some(self.graph.address(word)).filter(|address| self.same(word, *address)).ok_or(Unsupported::Native)
    }

    fn size(&mut self, tuple: &[Byte], index: usize) -> Result<usize, Unsupported> {
        let word = self.word(tuple, index)?;
        Ok(self.graph.pin(word).saturating_to())
    }

    fn follow<'t>(&mut self, tuple: &'t [Byte], index: usize) -> Result<&'t [Byte], Unsupported> {
        tuple.get(self.size(tuple, index)?..).ok_or(Unsupported::Native)
    }

    /// The length of a dynamic array, and everything from its content on.
    fn array<'t>(&mut self, tuple: &'t [Byte], index: usize) -> Result<(usize, &'t [Byte]), Unsupported> {
        let array = self.follow(tuple, index)?;
        Ok((self.size(array, 0)?, &array[32..]))
    }

    fn target<'t>(&mut self, tuple: &'t [Byte], data_index: usize) -> Result<Target<'t>, Unsupported> {
        let (len, content) = self.array(tuple, data_index)?;
        let (chain, to) = (self.word(tuple, 0)?, self.address(tuple, 1)?);
        Ok(Target { chain, to, data: content.get(..len).ok_or(Unsupported::Native)? })
    }
}

fn size(size: usize) -> Vec<Byte> {
    U256::from(size).to_be_bytes::<32>().map(Byte::Const).to_vec()
}

fn encode_bytes(bytes: &[Byte]) -> Vec<Byte> {
    let mut encoded = [&size(bytes.len()), bytes].concat();
    encoded.resize(encoded.len().next_multiple_of(32), Byte::ZERO);
    encoded
}
