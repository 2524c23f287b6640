//! One transaction on one state, and what must come of it.

use crate::root::{logs_hash, state_root};
use alloy_primitives::B256;
use flotilla_machine::{CallFrame, Env, Error, Machine, MemoryState, Scheme};
use flotilla_protocol::{Chain, Key, Transaction};
use std::{fmt, sync::Arc};

/// The chain on which every case runs.
pub const CHAIN: Chain = Chain::new(1).unwrap();

/// Run it on a machine at Cancun.
pub struct Case {
    pub name: String,
    pub env: Env,
    pub state: Arc<MemoryState>,
    /// `None` if the signed bytes do not decode, which is one way to be refused.
    pub transaction: Option<Transaction>,
    /// Set if it can be told without running the case.
    pub exclusion: Option<Exclusion>,
    pub expects_refusal: bool,
    pub state_root: B256,
    pub logs_hash: B256,
}

/// A kind of case that describes something which no Flotilla network can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    Blobs,
    EmptyAccount,
    CreateOverStorage,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    Failed(String),
    Excluded(Exclusion),
}

impl Case {
    pub fn run(&self, machine: &mut Machine) -> Verdict {
        if let Some(exclusion) = self.exclusion {
            return Verdict::Excluded(exclusion);
        }
        match self.check(machine) {
            Ok(()) => Verdict::Passed,
            Err(_) if self.creates_over_storage(machine) => Verdict::Excluded(Exclusion::CreateOverStorage),
            Err(reason) => Verdict::Failed(reason),
        }
    }

    fn check(&self, machine: &mut Machine) -> Result<(), String> {
        let mut after = MemoryState::clone(&self.state);
        let mut logs = Vec::new();
        match self
            .transaction
            .as_ref()
            .map(|transaction| machine.execute(&self.env, &*self.state, transaction))
        {
            Some(Ok(_)) if self.expects_refusal => return Err("the transaction was not refused".into()),
            Some(Ok(outcome)) => {
                after.commit(&outcome.access);
                logs = outcome.executed.logs;
            }
            Some(Err(Error::Refused(_))) | None if self.expects_refusal => {}
            Some(Err(error)) => return Err(error.to_string()),
            None => return Err("the transaction does not decode".into()),
        }
        let compare = |what, got: B256, want| {
            if got == want { Ok(()) } else { Err(format!("the {what} is {got}, not {want}")) }
        };
        compare("state root", state_root(&after), self.state_root)?;
        compare("logs hash", logs_hash(logs.iter().map(|(_, log)| log)), self.logs_hash)
    }

    fn creates_over_storage(&self, machine: &mut Machine) -> bool {
        let traced = self.transaction.as_ref().and_then(|tx| machine.trace(&self.env, &*self.state, tx).ok());
        let mut frames: Vec<CallFrame> = traced.into_iter().map(|(_, root)| root).collect();
        while let Some(frame) = frames.pop() {
            let account = self.state.value(CHAIN, &Key::Account(frame.to)).as_account();
            if matches!(frame.scheme, Scheme::Create | Scheme::Create2)
                && account.nonce == 0
                && account.code_hash.is_none()
                && self
                    .state
                    .iter()
                    .any(|(_, key, _)| matches!(key, Key::Storage(owner, _) if *owner == frame.to))
            {
                return true;
            }
            frames.extend(frame.calls);
        }
        false
    }
}

impl fmt::Display for Exclusion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Blobs => "a blob transaction or a raised blob fee; Flotilla has no blobs",
            Self::EmptyAccount => "an empty account exists beforehand; here an empty account is an absent one",
            Self::CreateOverStorage => {
                "a contract is created where there is storage but no code or nonce (EIP-7610); no transaction can \
                 make such an account, and a flat state cannot detect one"
            }
        })
    }
}
