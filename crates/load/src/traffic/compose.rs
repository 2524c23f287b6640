//! What each kind of transaction calls.

use super::{
    Traffic, Unsigned, operation,
    schedule::{PhasePlan, Random, Turn},
};
use crate::{
    contracts::{self, Contract, Credit, IFees, Market, init_code},
    history::{Class, Plan},
    keys::Signer,
    population::{RESERVE, SHARE_GRANT},
    workload::{Call, Caller, Kind, Mix, Pool},
};
use alloy_dyn_abi::DynSolValue;
use alloy_primitives::{Address, U256, aliases::U192};
use alloy_sol_types::SolValue;
use flotilla_protocol::{Chain, ChainIds, ChainSet, MAX_CHAINS};
use rand::{Rng, RngExt, SeedableRng, distr::Distribution, seq::SliceRandom};

/// Gas limits: for one trade on any kind of pool, and for one call to another chain.
const TRADE_GAS: u64 = 400_000;
const CROSSING_GAS: u64 = 90_000;
/// What `burn_gas` and `tangle` leave for the transaction itself.
const OVERHEAD_GAS: u64 = 22_000;
/// The gas limit of a `call` that gives none.
const CALL_GAS: u64 = 1_000_000;
const POOL_FEE: f64 = 0.003;

/// An order to sell one of a pool's tokens.
#[derive(Clone, Copy, Debug)]
pub struct Trade {
    pub pool: Pool,
    /// Whether it buys token 0.
    pub buy: bool,
    pub amount_in: u128,
    pub min_out: u128,
}

impl Trade {
    /// The router, the token sold and the token bought.
    fn route(&self) -> (Address, Address, Address) {
        let Market { router, base, quote } = self.pool.market();
        if self.buy { (router, quote, base) } else { (router, base, quote) }
    }
}

pub fn swap(trade: Trade, to: Address) -> Unsigned {
    let (router, token_in, token_out) = trade.route();
    let call = contracts::swapExactTokensForTokensCall {
        amountIn: U256::from(trade.amount_in),
        minOut: U256::from(trade.min_out),
        path: vec![token_in, token_out],
        to,
        deadline: U256::MAX,
    };
    Unsigned::call(trade.pool.chain, router, call, TRADE_GAS)
}

/// Swaps, settles the actual output on `settle_on`, and pays `fee` on each of `fees_on`.
/// With `reject`, the last of these steps reverts.
pub fn cross_swap(
    trade: Trade,
    settle_on: Chain,
    fees_on: &[Chain],
    fee: u128,
    reject: bool,
    ids: ChainIds,
) -> Unsigned {
    let (router, token_in, token_out) = trade.route();
    let call = contracts::swapAndSettleCall {
        router,
        tokenIn: token_in,
        tokenOut: token_out,
        amountIn: U256::from(trade.amount_in),
        minOut: U256::from(trade.min_out),
        settleOn: U256::from(settle_on.id(ids)),
        reject: reject && fees_on.is_empty(),
    };
    let first =
        Unsigned::call(trade.pool.chain, Contract::SwapDesk.address(), call, TRADE_GAS + CROSSING_GAS);
    let mut run = first.into_run().declaring(ChainSet::only(settle_on));
    for chain in fees_on {
        let reject = reject && Some(chain) == fees_on.last();
        run.then(*chain, Contract::Fees.address(), fee, IFees::payCall { reject });
    }
    run
}

/// Walks each chain's cold keys in a scattered order that repeats only after visiting them all.
pub struct ColdKeys {
    count: u64,
    offset: u64,
    lanes: u64,
    /// By chain index. Lanes take turns, so no two take the same key.
    next: [u64; MAX_CHAINS as usize],
}

impl ColdKeys {
    /// A prime above any count of keys, so that multiplying by it permutes them.
    const STRIDE: u128 = 0x9e37_79b9_7f4a_7c55;

    pub fn new(traffic: &Traffic, lane: u32, lanes: u32) -> Self {
        let offset = Random::seed_from_u64(traffic.workload.seed).random();
        let count = traffic.population.cold_keys;
        Self { count, offset, lanes: lanes.into(), next: [lane.into(); MAX_CHAINS as usize] }
    }

    fn take(&mut self, chain: Chain) -> U256 {
        let turn = &mut self.next[chain.index()];
        *turn += self.lanes;
        U256::from((u128::from(*turn) * Self::STRIDE + u128::from(self.offset)) % u128::from(self.count))
    }
}

pub fn compose(
    traffic: &Traffic,
    turn: &Turn,
    cold_keys: &mut ColdKeys,
    signer: &mut Signer,
) -> (Unsigned, Class, Plan) {
    let phase = &traffic.workload.phases[turn.phase];
    let mix = &phase.mix[turn.mix];
    let mut random = Random::seed_from_u64(turn.seed);
    let plan = match random.random::<f64>() {
        draw if draw < mix.fail_share => Plan::Fail,
        draw if draw < mix.fail_share + mix.undeclared_share => Plan::Undeclared,
        _ if mix.may_revert => Plan::MayRevert,
        _ => Plan::Succeed,
    };
    let cold = random.random_bool(phase.cold_share) && !mix.maker && !mix.priority;
    let mut composer = Composer { traffic, phase: &traffic.phases[turn.phase], turn, mix, random, signer };
    let mut unsigned = composer.transaction(plan == Plan::Fail);
    composer.spoil(&mut unsigned, plan);
    if cold {
        unsigned.after(Contract::Vault.address(), contracts::touchCall { slot: cold_keys.take(turn.home) });
    }
    let class = match () {
        () if mix.maker => Class::Maker,
        () if mix.named_chain().is_some() => Class::Hot,
        () if mix.kind.is_cross() || !mix.declare.is_empty() => Class::Cross,
        () if cold => Class::Cold,
        () => Class::Other,
    };
    (unsigned, class, plan)
}

struct Composer<'a> {
    traffic: &'a Traffic,
    phase: &'a PhasePlan,
    turn: &'a Turn,
    mix: &'a Mix,
    random: Random,
    signer: &'a mut Signer,
}

impl<'a> Composer<'a> {
    /// `reject` applies to the cross-chain kinds, whose last step is on another chain.
    fn transaction(&mut self, reject: bool) -> Unsigned {
        let (home, token) = (self.turn.home, Contract::Token(0).address());
        let me = self.sender();
        let Market { router, base: a, quote: b } = self.pool().market();
        let (zero, deadline) = (U256::ZERO, U256::MAX);
        let gas = self.mix.gas.unwrap_or(OVERHEAD_GAS);
        let amount = U256::from(gas.saturating_sub(OVERHEAD_GAS));
        match self.mix.kind {
            Kind::Transfer => Unsigned::transfer(home, self.recipient(), self.payment()),
            Kind::TokenTransfer => {
                let call =
                    contracts::transferCall { to: self.recipient(), amount: U256::from(self.payment()) };
                Unsigned::call(home, token, call, 70_000)
            }
            Kind::Swap => swap(self.trade(), me),
            Kind::AddLiquidity => {
                let max = U256::from(self.trade().amount_in);
                let call = contracts::addLiquidityCall {
                    a,
                    b,
                    maxA: max,
                    maxB: max,
                    minA: zero,
                    minB: zero,
                    to: me,
                    deadline,
                };
                Unsigned::call(home, router, call, TRADE_GAS)
            }
            Kind::RemoveLiquidity => {
                let shares = U256::from((SHARE_GRANT as f64 * self.log_uniform(1e-8, 1e-6)) as u128);
                let call =
                    contracts::removeLiquidityCall { a, b, shares, minA: zero, minB: zero, to: me, deadline };
                Unsigned::call(home, router, call, TRADE_GAS)
            }
            Kind::CrossPayment => {
                let far = self.far_chains();
                let credit = |chain: &Chain| Credit {
                    chainId: U256::from(chain.id(self.traffic.population.chain_ids)),
                    to: self.recipient(),
                    amount: U256::from(self.payment()),
                };
                let call = contracts::payCall { token, credits: far.iter().map(credit).collect(), reject };
                let gas = CROSSING_GAS * (far.len() as u64 + 1);
                Unsigned::call(home, Contract::Payments.address(), call, gas)
                    .declaring(far.into_iter().collect())
            }
            Kind::CrossSwap => {
                let far = self.far_chains();
                cross_swap(
                    self.trade(),
                    far[0],
                    &far[1..],
                    self.payment() / 1000,
                    reject,
                    self.traffic.population.chain_ids,
                )
            }
            Kind::CrossArbitrage => {
                let far = self.far_chains();
                let call = contracts::rebalanceCall {
                    here: self.pool().market(),
                    there: Pool::ordinary(home).market(),
                    chainIds: far
                        .iter()
                        .map(|chain| U256::from(chain.id(self.traffic.population.chain_ids)))
                        .collect(),
                    amount: U256::from(self.trade().amount_in),
                    reject,
                };
                let gas = TRADE_GAS + 250_000 * far.len() as u64;
                Unsigned::call(home, Contract::Arbitrage.address(), call, gas)
                    .declaring(far.into_iter().collect())
            }
            Kind::Deploy => {
                let arguments = (self.payment(), me, me).abi_encode();
                Unsigned::create(home, [init_code("Token"), &arguments].concat(), 1_000_000)
            }
            Kind::BurnGas => Unsigned::call(
                home,
                Contract::Burner.address(),
                contracts::burnCall { amount: spendable(amount) },
                gas + 10_000,
            ),
            Kind::Tangle => Unsigned::call(
                home,
                Contract::Tangle.address(),
                contracts::stirCall { amount: spendable(amount) },
                gas + 80_000,
            ),
            Kind::Call => {
                let call = self.call();
                let (value, input) = (call.value.draw(self), call.input.draw(self));
                Unsigned::new(home, call.to, value, input, self.mix.gas.unwrap_or(CALL_GAS))
                    .declaring(self.mix.declare.iter().copied().collect())
            }
        }
    }

    /// Makes a transaction fail as planned, where its own contract was not told to.
    fn spoil(&mut self, unsigned: &mut Unsigned, plan: Plan) {
        let home = self.turn.home;
        match (plan, unsigned.listed.iter().last().filter(|_| self.mix.kind.is_cross())) {
            (Plan::Succeed | Plan::MayRevert | Plan::Compete, _) | (Plan::Fail, Some(_)) => {}
            (Plan::Fail, None) => {
                unsigned.then(home, Contract::Fees.address(), 0, IFees::payCall { reject: true })
            }
            (Plan::Undeclared, Some(chain)) => unsigned.listed.remove(chain),
            (Plan::Undeclared, None) => {
                let far =
                    self.phase.chains.draw(unsigned.listed.union(ChainSet::only(home)), self.random.random());
                let read = contracts::lookCall {
                    id: U256::ZERO,
                    firstChainId: U256::from(far.id(self.traffic.population.chain_ids)),
                    count: U256::ONE,
                };
                unsigned.then(home, Contract::Probe.address(), 0, read);
            }
        }
    }

    fn call(&self) -> &'a Call {
        &self.phase.calls[self.turn.mix].as_ref().expect("each call has a plan").call
    }

    fn pool(&self) -> Pool {
        self.mix.pool.unwrap_or(Pool::ordinary(self.turn.home))
    }

    fn trade(&mut self) -> Trade {
        let buy_share = self.mix.buy_share.unwrap_or(0.5);
        let part = self.log_uniform(1e-6, 1e-4) / if buy_share == 0.5 { 1.0 } else { 100.0 };
        let amount_in = RESERVE as f64 * part;
        let buy = self.random.random_bool(buy_share);
        let mut trade = Trade { pool: self.pool(), buy, amount_in: self.roughen(amount_in), min_out: 0 };
        if let Some(bps) = self.mix.slippage_bps {
            let (_, token_in, token_out) = trade.route();
            let expected =
                amount_in * self.traffic.prices.rate(trade.pool, token_in, token_out) * (1.0 - POOL_FEE);
            trade.min_out = self.roughen(expected / (1.0 + part) * (1.0 - f64::from(bps) / 1e4));
        }
        trade
    }

    /// Some of the sender's chains other than the one signed for, in random order.
    fn far_chains(&mut self) -> Vec<Chain> {
        let [low, high] = self.mix.span();
        let own = self.traffic.users.all[self.turn.user as usize].chains;
        let mut far: Vec<Chain> = own.difference(ChainSet::only(self.turn.home)).iter().collect();
        far.shuffle(&mut self.random);
        far.truncate(usize::from(self.random.random_range(low..=high)) - 1);
        far
    }

    fn payment(&mut self) -> u128 {
        self.log_uniform(1e13, 1e17) as u128
    }

    fn log_uniform(&mut self, low: f64, high: f64) -> f64 {
        low * (high / low).powf(self.random.random())
    }

    /// Fills the low bits that a float leaves zero, which would make calldata cheaper than it is.
    fn roughen(&mut self, amount: f64) -> u128 {
        let amount = amount as u128;
        let low_bits = (amount >> 50).next_power_of_two() - 1;
        amount ^ (self.random.random::<u128>() & low_bits)
    }
}

impl Caller for Composer<'_> {
    fn sender(&self) -> Address {
        self.traffic.users.all[self.turn.user as usize].address
    }

    /// Popular recipients are not the popular senders.
    fn recipient(&mut self) -> Address {
        let users = self.traffic.workload.users as usize;
        let rank = self.phase.recipients.sample(&mut self.random) as usize - 1;
        self.traffic.users.all[(rank + users / 2) % users].address
    }

    fn sequence(&self) -> u64 {
        self.turn.sequence
    }

    fn random(&mut self) -> &mut dyn Rng {
        &mut self.random
    }

    fn user_operation(&mut self, call_data: Vec<u8>) -> DynSolValue {
        let wallet = self.traffic.users.wallet(self.phase.senders.sample(&mut self.random) as u32 - 1);
        let key = U192::from_limbs(self.random.random());
        operation::sign(
            (self.turn.home, self.call().to),
            (wallet, key),
            call_data,
            self.signer,
            self.traffic.population.chain_ids,
        )
    }
}

/// At the gas cap, leaves room for the legs that a cold key or a planned failure adds.
fn spendable(gas: U256) -> U256 {
    gas.min(U256::from(flotilla_protocol::TX_GAS_CAP / 64 * 62))
}
