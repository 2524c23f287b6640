//! The rules that a workload must follow beyond its shape.

use super::{Fault, FaultKind, Kind, Mix, Phase, Pool, Target, Workload};
use crate::population::{MAX_COLD_KEYS, MAX_USERS};
use flotilla_protocol::{FINALITY_DEPTH, MAX_CHAINS, TX_GAS_CAP};
use std::{fmt::Display, ops::RangeInclusive};

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const SKEW: RangeInclusive<f64> = 0.0..=4.0;
const SECONDS: RangeInclusive<f64> = 0.0..=604_800.0;
const GAS: RangeInclusive<u64> = 30_000..=TX_GAS_CAP;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {cause}")]
pub struct Mistake {
    /// A path such as `phase[0].mix[2].span`.
    pub key: String,
    pub cause: String,
}

impl Mistake {
    pub(crate) fn new(key: &str, cause: impl Display) -> Self {
        Self { key: key.to_owned(), cause: cause.to_string() }
    }

    pub(super) fn under(self, table: &str, index: usize) -> Self {
        self.within(&format!("{table}[{index}]"))
    }

    pub(super) fn within(self, outer: &str) -> Self {
        Self { key: format!("{outer}.{}", self.key), cause: self.cause }
    }
}

pub(crate) fn require(holds: bool, key: &str, cause: impl Display) -> Result<(), Mistake> {
    if holds { Ok(()) } else { Err(Mistake::new(key, cause)) }
}

pub(crate) fn within<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), Mistake> {
    let cause = format_args!("{value} is not between {} and {}", range.start(), range.end());
    require(range.contains(&value), key, cause)
}

pub(crate) fn each<T>(
    table: &str,
    items: &[T],
    check: impl Fn(&T) -> Result<(), Mistake>,
) -> Result<(), Mistake> {
    items
        .iter()
        .enumerate()
        .try_for_each(|(index, item)| check(item).map_err(|error| error.under(table, index)))
}

impl Workload {
    pub fn validate(&self) -> Result<(), Mistake> {
        within("chains", self.chains, 1..=MAX_CHAINS)?;
        within("users", self.users, 1..=MAX_USERS)?;
        within("cold_keys", self.cold_keys.unwrap_or(0), 0..=MAX_COLD_KEYS)?;
        within("readers.sockets", self.readers.sockets, 0..=self.users)?;
        within("readers.rate", self.readers.rate, 0.0..=1e7)?;
        require(!self.phases.is_empty(), "phase", "there must be at least one")?;
        self.deployment.validate(self.chains)?;
        each("phase", &self.phases, |phase| self.validate_phase(phase))?;
        each("fault", &self.faults, |fault| self.validate_fault(fault))
    }

    fn validate_phase(&self, phase: &Phase) -> Result<(), Mistake> {
        within("seconds", phase.seconds, 0.001..=*SECONDS.end())?;
        within("rate", phase.rate, 0.0..=1e7)?;
        within("user_skew", phase.user_skew, SKEW)?;
        within("recipient_skew", phase.recipient_skew, SKEW)?;
        within("chain_skew", phase.chain_skew, SKEW)?;
        within("cold_share", phase.cold_share, SHARE)?;
        each("mix", &phase.mix, |mix| self.validate_mix(mix))?;
        let total: f64 = phase.mix.iter().map(|mix| mix.share).sum();
        require((total - 1.0).abs() < 1e-4, "mix", format_args!("the shares sum to {total:.4}, not 1"))
    }

    fn validate_mix(&self, mix: &Mix) -> Result<(), Mistake> {
        use Kind::*;
        within("share", mix.share, SHARE)?;
        within("buy_share", mix.buy_share.unwrap_or(0.5), SHARE)?;
        within("slippage_bps", mix.slippage_bps.unwrap_or(0), 0..=10_000)?;
        within("fail_share", mix.fail_share, SHARE)?;
        within("undeclared_share", mix.undeclared_share, SHARE)?;
        let planned = mix.fail_share + mix.undeclared_share;
        require(planned <= 1.0, "undeclared_share", "with fail_share it is more than 1")?;
        require(mix.undeclared_share == 0.0 || self.chains > 1, "undeclared_share", "it needs two chains")?;

        require(mix.span.is_none() || mix.kind.is_cross(), "span", "only the cross_* kinds have one")?;
        if let ([low, high], true) = (mix.span(), mix.kind.is_cross()) {
            let cause = format_args!("[{low}, {high}] must ascend from at least 2 to at most `chains`");
            require(2 <= low && low <= high && high <= self.chains, "span", cause)?;
        }
        if let Some(pool) = mix.pool {
            let unused =
                matches!(mix.kind, Transfer | TokenTransfer | CrossPayment | Deploy | BurnGas | Call);
            require(!unused, "pool", "this kind uses no pool")?;
            within("pool.chain", pool.chain.number(), 1..=self.chains)?;
            within("pool.index", pool.index, 0..=Pool::INDEXES - 1)?;
        }
        require(mix.keys == 0 || mix.kind != Deploy, "keys", "a creation cannot have one")?;
        within("expiry_ms", mix.expiry_ms.unwrap_or(1), 1..=86_400_000)?;
        if mix.kind == Call {
            return self.validate_call(mix);
        }
        let of_calls = [
            ("contract", mix.contract.is_some()),
            ("chain", mix.chain.is_some()),
            ("function", mix.function.is_some()),
            ("args", !mix.args.is_empty()),
            ("value", mix.value.is_some()),
            ("declare", !mix.declare.is_empty()),
            ("may_revert", mix.may_revert),
            ("priority", mix.priority),
        ];
        of_calls.into_iter().try_for_each(|(key, given)| require(!given, key, "only a call takes it"))?;
        match (mix.gas, matches!(mix.kind, BurnGas | Tangle)) {
            (Some(gas), true) => within("gas", gas, GAS),
            (None, false) => Ok(()),
            (None, true) => Err(Mistake::new("gas", "this kind needs it")),
            (Some(_), false) => Err(Mistake::new("gas", "only burn_gas, tangle and call take it")),
        }
    }

    fn validate_call(&self, mix: &Mix) -> Result<(), Mistake> {
        self.deployment.mix_call(mix)?;
        self.deployment.reaches(mix.target()?.0, mix.chain, self.all_chains())?;
        mix.gas.map_or(Ok(()), |gas| within("gas", gas, 21_000..=TX_GAS_CAP))?;
        mix.declare.iter().try_for_each(|chain| within("declare", chain.number(), 1..=self.chains))?;
        let is_plain = mix.chain.is_some() && mix.fail_share + mix.undeclared_share == 0.0;
        require(!mix.priority || is_plain, "priority", "it needs `chain`, and no planned failures")?;
        let spare = mix.declare.len() + 1 < self.chains.into();
        require(mix.undeclared_share == 0.0 || spare, "undeclared_share", "`declare` leaves no chain for it")
    }

    fn validate_fault(&self, fault: &Fault) -> Result<(), Mistake> {
        use FaultKind::{PauseSends, Random, RollingRestart, RollingUpgrade, SetParams};
        let kind = fault.kind.name();
        within("at", fault.at, 0.0..=self.duration() as f64 / 1e6)?;
        within("seconds", fault.seconds.unwrap_or(0.0), SECONDS)?;
        match (fault.target, fault.kind.needs_target()) {
            (None, true) => return Err(Mistake::new("target", format_args!("{kind} needs one"))),
            (Some(_), _)
                if matches!(fault.kind, RollingRestart | RollingUpgrade | SetParams | PauseSends) =>
            {
                return Err(Mistake::new("target", format_args!("{kind} takes every node")));
            }
            (Some(Target::Chain(chain)), _) => within("target", chain.number(), 1..=self.chains)?,
            _ => {}
        }
        require(
            fault.competitor.is_none() || fault.kind == FaultKind::Reorg,
            "competitor",
            "only a reorg has one",
        )?;
        require(
            fault.params.is_some() == (fault.kind == SetParams),
            "params",
            "set_params needs them, and no other kind has any",
        )?;
        require(
            fault.from_rules.is_none() || fault.kind == RollingUpgrade,
            "from_rules",
            "only rolling_upgrade has them",
        )?;
        require(!fault.follows || fault.kind != Random, "follows", "random faults need a time of their own")?;
        match (fault.depth, fault.kind) {
            (Some(depth), FaultKind::Reorg | FaultKind::Poison) => within("depth", depth, 0..=FINALITY_DEPTH),
            (None, FaultKind::Reorg) => Err(Mistake::new("depth", "a reorg needs one")),
            (Some(_), _) => Err(Mistake::new("depth", "only a reorg or poison has one")),
            (None, _) => Ok(()),
        }
    }
}
