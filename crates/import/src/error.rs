use crate::checks::Forbidden;
use alloy_primitives::{Address, B256};
use flotilla_archive::ArchiveError;
use flotilla_protocol::{Chain, codec::DecodeError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the dump is cut short, at line {} column {}", .0.line(), .0.column())]
    CutShort(serde_json::Error),
    #[error("the dump is not plain JSON: {0}")]
    Syntax(serde_json::Error),
    #[error(transparent)]
    Value(serde_json::Error),
    #[error("cannot read the dump: {0}")]
    Input(std::io::Error),
    #[error("the dump {0}")]
    Shape(&'static str),
    #[error("{0}: {1}")]
    Account(Address, &'static str),
    #[error("{0}.storage: {1:?} could be decimal or hex. Write it as hex, with 0x")]
    Ambiguous(Address, String),
    #[error("{0}. Leave that account out with --without")]
    Forbidden(#[from] Forbidden),
    #[error("{}. Leave every such account out with --without {}", .faults.join("; "), .without.join(","))]
    Barred { faults: Vec<String>, without: Vec<String> },
    #[error("--without names {0}, which is not in the dump")]
    NotListed(Address),
    #[error(
        "the accounts have the state root {found}, but the dump names {named}. It is cut short or changed, or geth \
         left out the accounts whose preimages it lacks. If you edited it, add --edited"
    )]
    WrongRoot { named: B256, found: B256 },
    #[error("--block is below block {0}, of which the dump is the state")]
    BelowHeight(u64),
    #[error("cannot use the scratch directory: {0}")]
    Scratch(#[from] std::io::Error),
    #[error(transparent)]
    Store(#[from] ArchiveError),
    #[error("{object} is {fault} in {store}; import that chain's dump again")]
    Lost { object: String, fault: &'static str, store: String },
    #[error("a manifest is in a format that this release cannot read: {0}")]
    Format(#[from] DecodeError),
    #[error("{0} has no imported chain; `flotilla import` makes one")]
    Empty(String),
    #[error(
        "the import of chain {0} has not finished; run it again, or remove imported/{0} to do without that chain"
    )]
    Unfinished(Chain),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        match error.classify() {
            serde_json::error::Category::Eof => Self::CutShort(error),
            serde_json::error::Category::Io => Self::Input(error.into()),
            serde_json::error::Category::Syntax => Self::Syntax(error),
            serde_json::error::Category::Data => Self::Value(error),
        }
    }
}
