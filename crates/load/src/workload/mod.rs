//! Workload files: who sends what, how fast, and what breaks meanwhile.

mod arguments;
mod artifact;
mod fault;
mod own;
mod validate;

pub use arguments::Caller;
pub use fault::{Fault, FaultKind, NewParams, Target};
pub use own::{Call, OwnContract, Setup};
pub use validate::Mistake;
pub(crate) use validate::{each, require, within};

use crate::{
    history::{GatewayId, KeyNumber, Micros},
    population::Deployment,
};
use flotilla_protocol::{Chain, ChainSet, MAX_CHAINS};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub chains: u8,
    pub users: u32,
    /// Cold keys on each chain. Omitted: enough that `cold_share` never touches one twice.
    pub cold_keys: Option<u64>,
    /// It has no effect: a plain send may always follow one of its sender's that has no outcome yet.
    #[serde(default)]
    pub early_plain_sends: bool,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub readers: Readers,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "contract")]
    pub contracts: Vec<OwnContract>,
    #[serde(default)]
    pub setup: Vec<Setup>,
    /// `contracts` and `setup`, with their artifacts read.
    #[serde(skip)]
    pub deployment: Deployment,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Readers {
    /// Each follows one user's own logs.
    pub sockets: u32,
    /// Reads a second.
    pub rate: f64,
    /// The gateways that they use. Empty for all.
    pub gateways: Vec<GatewayId>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub seconds: f64,
    pub rate: f64,
    #[serde(default)]
    pub user_skew: f64,
    #[serde(default)]
    pub recipient_skew: f64,
    #[serde(default)]
    pub chain_skew: f64,
    #[serde(default)]
    pub cold_share: f64,
    pub mix: Vec<Mix>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mix {
    pub kind: Kind,
    #[serde(default)]
    pub share: f64,
    pub span: Option<[u8; 2]>,
    pub pool: Option<Pool>,
    pub buy_share: Option<f64>,
    pub slippage_bps: Option<u16>,
    #[serde(default)]
    pub fail_share: f64,
    #[serde(default)]
    pub undeclared_share: f64,
    pub gas: Option<u64>,
    /// Whether the last user sends them all.
    #[serde(default)]
    pub maker: bool,
    /// The most nonce keys that a sender spreads them over. With none it uses its own nonces.
    #[serde(default)]
    pub keys: KeyNumber,
    pub expiry_ms: Option<u64>,
    // The rest are for `call`.
    pub contract: Option<String>,
    pub chain: Option<Chain>,
    pub function: Option<String>,
    #[serde(default)]
    pub args: Vec<toml::Value>,
    pub value: Option<toml::Value>,
    #[serde(default)]
    pub declare: Vec<Chain>,
    #[serde(default)]
    pub may_revert: bool,
    /// Whether the run makes it one of the network's priority calls.
    #[serde(default)]
    pub priority: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Transfer,
    TokenTransfer,
    Swap,
    AddLiquidity,
    RemoveLiquidity,
    CrossPayment,
    CrossSwap,
    CrossArbitrage,
    Deploy,
    BurnGas,
    /// Spends `gas` in one contract on `pool`'s chain, branching on state that every caller rewrites.
    Tangle,
    /// Calls one of the workload's own contracts.
    Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    pub chain: Chain,
    /// The pool trades token 0 against token `index + 1`.
    #[serde(default)]
    pub index: u8,
    #[serde(default)]
    pub version: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Version {
    #[default]
    V2,
    V3,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("{}: {mistake}", path.display())]
    Invalid { path: PathBuf, mistake: Mistake },
}

impl Kind {
    pub fn is_cross(self) -> bool {
        matches!(self, Self::CrossPayment | Self::CrossSwap | Self::CrossArbitrage)
    }
}

impl Pool {
    /// A chain may have pools with indexes below this.
    pub const INDEXES: u8 = 32;

    /// The pool that every chain has.
    pub fn ordinary(chain: Chain) -> Self {
        Self { chain, index: 0, version: Version::V2 }
    }
}

impl Mix {
    /// The chain that its transactions are signed for, if that is not the sender's home.
    pub fn named_chain(&self) -> Option<Chain> {
        self.pool.map(|pool| pool.chain).or(self.chain)
    }

    /// The fewest and the most chains that a transaction touches.
    pub fn span(&self) -> [u8; 2] {
        self.span.unwrap_or(if self.kind.is_cross() { [2, 2] } else { [1, 1] })
    }
}

impl Phase {
    pub fn transactions(&self) -> u64 {
        (self.rate * self.seconds).round() as u64
    }

    pub fn duration(&self) -> Micros {
        (self.seconds * 1e6) as Micros
    }
}

impl Workload {
    pub fn read(path: &Path) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path);
        let text = text.map_err(|cause| WorkloadError::Read { path: path.to_owned(), cause })?;
        Self::parse_in(&text, path.parent())
            .map_err(|mistake| WorkloadError::Invalid { path: path.to_owned(), mistake })
    }

    /// For a workload with no contracts of its own.
    pub fn parse(text: &str) -> Result<Self, Mistake> {
        Self::parse_in(text, None)
    }

    fn parse_in(text: &str, folder: Option<&Path>) -> Result<Self, Mistake> {
        let syntax = |error: toml::de::Error| Mistake::new("syntax", error.to_string().trim_end());
        let document = toml::Deserializer::parse(text.trim_start_matches('\u{feff}')).map_err(syntax)?;
        let mut workload: Self = serde_path_to_error::deserialize(document).map_err(|error| {
            let key = error.path().to_string();
            Mistake::new(if key == "." { "top level" } else { &key }, error.inner().message())
        })?;
        workload.link(folder)?;
        workload.validate()?;
        Ok(workload)
    }

    fn all_chains(&self) -> ChainSet {
        ChainSet::first(self.chains.clamp(1, MAX_CHAINS))
    }

    pub fn mixes(&self) -> impl Iterator<Item = &Mix> {
        self.phases.iter().flat_map(|phase| &phase.mix)
    }

    pub fn transactions(&self) -> u64 {
        self.phases.iter().map(Phase::transactions).sum()
    }

    pub fn duration(&self) -> Micros {
        self.phases.iter().map(Phase::duration).sum()
    }

    pub fn peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.rate).fold(0.0, f64::max)
    }

    /// Multiplies rates, users and sockets.
    pub fn scale(&mut self, factor: f64) {
        self.users = (f64::from(self.users) * factor).ceil() as u32;
        self.phases.iter_mut().for_each(|phase| phase.rate *= factor);
        self.readers.sockets = (f64::from(self.readers.sockets) * factor).ceil() as u32;
        self.readers.rate *= factor;
    }

    /// Gives the fastest phase this rate, and the others theirs in proportion.
    pub fn set_rate(&mut self, rate: f64) {
        let peak = self.peak_rate();
        self.phases.iter_mut().for_each(|phase| phase.rate *= rate / peak);
    }

    /// Stretches the phases, and the moments at which faults begin, to this total length.
    pub fn set_seconds(&mut self, seconds: f64) {
        let factor = seconds / self.phases.iter().map(|phase| phase.seconds).sum::<f64>();
        self.phases.iter_mut().for_each(|phase| phase.seconds *= factor);
        self.faults.iter_mut().for_each(|fault| fault.stretch(factor));
    }
}
