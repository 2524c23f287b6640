//! How long a send waited for its outcome, and whether a gap in its sender's nonces held it back.

use super::{KeyNumber, Micros, NEVER, NOT_SENT, Outcome, Sent, SignerDigest};
use flotilla_protocol::Chain;
use rayon::prelude::*;

/// One [`Sent`], up to its first receipt or definite refusal.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub signer: SignerDigest,
    pub home: Chain,
    pub key: KeyNumber,
    pub nonce: u32,
    pub sent: Micros,
    /// When its outcome arrived, or [`NEVER`].
    pub outcome: Micros,
    /// The generator held it back.
    pub withheld: bool,
    /// It has had an answer of any kind.
    pub answered: bool,
    /// Its nonce is spent, by this transaction or another.
    spends_nonce: bool,
}

impl Wait {
    pub fn new(&Sent { signer, home, nonce, sent, .. }: &Sent) -> Self {
        let nonce = nonce.try_into().unwrap_or(u32::MAX);
        Self {
            signer,
            home,
            key: 0,
            nonce,
            sent,
            outcome: NEVER,
            withheld: false,
            answered: false,
            spends_nonce: false,
        }
    }

    /// Whose nonce it has.
    pub fn sender(&self) -> (SignerDigest, Chain, KeyNumber) {
        (self.signer, self.home, self.key)
    }

    pub fn answer(&mut self, at: Micros, outcome: &Outcome) {
        let (is_definite, spends_nonce) = match outcome {
            Outcome::Receipt(_) => (true, true),
            // This ends any doubt too, since no attempt can execute any more.
            _ if outcome.says_nonce_is_used() => (true, true),
            Outcome::Refused(_) | Outcome::Dropped => (true, false),
            Outcome::Unknown(_) | Outcome::Revoked => (false, self.spends_nonce),
        };
        self.outcome = self.outcome.min(if is_definite { at } else { NEVER });
        self.withheld |= matches!(outcome, Outcome::Unknown(cause) if cause == NOT_SENT);
        (self.answered, self.spends_nonce) = (true, spends_nonce);
    }

    /// For each wait, when the last of its sender's earlier nonces was sent by a transaction that spent it.
    ///
    /// If that is after its own send, it waited behind a nonce that was refused. It is [`NEVER`] if such a
    /// gap stayed.
    pub fn gaps_closed<T: Sync>(all: &[T], wait_of: impl Fn(&T) -> &Self + Sync) -> Vec<Micros> {
        let wait = |place: &u32| wait_of(&all[*place as usize]);
        let account = |place: &u32| wait(place).sender();
        let mut order: Vec<u32> = (0..all.len() as u32).collect();
        order.par_sort_unstable_by_key(|place| (account(place), wait(place).nonce));
        let mut closed = vec![0; all.len()];
        for of_account in order.chunk_by(|a, b| account(a) == account(b)) {
            let mut earlier = 0;
            for of_nonce in of_account.chunk_by(|a, b| wait(a).nonce == wait(b).nonce) {
                of_nonce.iter().for_each(|place| closed[*place as usize] = earlier);
                let spenders = of_nonce.iter().map(wait).filter(|wait| wait.spends_nonce);
                earlier = earlier.max(spenders.map(|wait| wait.sent).min().unwrap_or(NEVER));
            }
        }
        closed
    }
}
