//! Turns a workload into signed transactions, with no I/O.
//!
//! The schedule (when, who, and what) depends only on the workload. It is split into [`Lane`]s by sender, so
//! that threads and machines can each send a part without sharing nonces.

mod compose;
mod keys;
mod nonces;
mod operation;
mod prices;
mod schedule;
mod unsigned;

pub use compose::{Trade, cross_swap, swap};
pub use prices::{Position, Prices};
pub use unsigned::{Signed, Unsigned};

use crate::{
    history::{Class, KeyNumber, Micros, Plan, SendId},
    keys::{Signer, Wallet},
    population::{Population, User, Users},
    workload::{Mistake, Mix, Workload},
};
use alloy_primitives::{U256, map::HashMap};
use flotilla_protocol::Chain;
use keys::Keys;
use nonces::Nonces;
use rand::{Rng, distr::Distribution};
use schedule::{PhasePlan, Schedule, Turn};
use std::{
    iter::Peekable,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// What all lanes share.
pub struct Traffic {
    pub workload: Workload,
    pub population: Population,
    pub users: Users,
    pub prices: Prices,
    /// As a gateway last gave it.
    pub base_fee: AtomicU64,
    phases: Vec<PhasePlan>,
}

/// A sender and the chain that its transaction is signed for.
pub type Account = (u32, Chain);

/// One transaction of the workload.
#[derive(Clone, Debug)]
pub struct Generated {
    /// Its place in the whole schedule.
    pub id: SendId,
    pub scheduled: Micros,
    pub user: u32,
    pub class: Class,
    pub plan: Plan,
    pub signed: Signed,
    pub key: KeyNumber,
    pub is_priority: bool,
}

impl Traffic {
    pub fn new(workload: Workload, population: Population) -> Result<Arc<Self>, Mistake> {
        workload.validate()?;
        population.supports(&workload)?;
        Ok(Arc::new(Self {
            users: Users::derive(&population),
            prices: Prices::new(&population),
            base_fee: AtomicU64::new(0),
            phases: PhasePlan::all(&workload, &population),
            workload,
            population,
        }))
    }

    /// Part `index` of `count`. One lane of one gives the whole workload, in order.
    pub fn lane(self: &Arc<Self>, index: u32, count: u32) -> Lane {
        Lane {
            traffic: self.clone(),
            schedule: Schedule::new(self.clone(), index, count).peekable(),
            cold: compose::ColdKeys::new(self, index, count),
            nonces: Nonces::default(),
            keys: HashMap::default(),
            run: 0,
            unix_ms: None,
            signer: Signer::new((self.workload.seed, index, count)),
        }
    }

    /// A user who is drawn as the senders at this time are.
    pub fn sender_at(&self, at: Micros, random: &mut impl Rng) -> User {
        let plan = self.phases.iter().rfind(|plan| plan.start <= at).expect("the first phase starts at 0");
        self.users.all[plan.senders.sample(random) as usize - 1]
    }

    /// The account of each transaction that a lane will send, repeats included.
    pub fn accounts(self: &Arc<Self>, index: u32, count: u32) -> impl Iterator<Item = Account> + use<> {
        Schedule::new(self.clone(), index, count).map(|turn| (turn.user, turn.home))
    }
}

/// The transactions of some senders, in the order scheduled. Each is composed when it is taken, so its
/// slippage limit follows the newest price seen.
pub struct Lane {
    traffic: Arc<Traffic>,
    schedule: Peekable<Schedule>,
    cold: compose::ColdKeys,
    nonces: Nonces,
    keys: HashMap<Account, Keys>,
    /// Sets its nonce keys apart from those of earlier runs, so that they are new.
    pub run: u64,
    /// The time from which expiries count. Without it none is signed.
    pub unix_ms: Option<u64>,
    signer: Signer,
}

impl Lane {
    /// When the next transaction should be sent.
    pub fn next_due(&mut self) -> Option<Micros> {
        self.schedule.peek().map(|turn| turn.scheduled)
    }

    /// Signs the next transaction of the wallet that goes by `number`, which need not be a user's.
    pub fn sign(&mut self, number: u32, wallet: Wallet, unsigned: Unsigned) -> Signed {
        self.sign_with_key(number, 0, wallet, unsigned)
    }

    fn sign_with_key(
        &mut self,
        number: u32,
        key: KeyNumber,
        wallet: Wallet,
        mut unsigned: Unsigned,
    ) -> Signed {
        if key != 0 {
            unsigned = unsigned.with_key((U256::from(self.run) << 64usize | U256::from(key)).into());
        }
        let (nonces, name) = self.nonces_of((number, unsigned.home), key);
        let nonce = nonces.take(name);
        unsigned.sign_for(
            self.traffic.base_fee.load(Relaxed),
            wallet,
            nonce,
            &mut self.signer,
            self.traffic.population.chain_ids,
        )
    }

    /// Lets the account's next transaction reuse a nonce that was not consumed.
    pub fn release_nonce(&mut self, account: Account, key: KeyNumber, nonce: u64) {
        let (nonces, name) = self.nonces_of(account, key);
        nonces.release(name, nonce);
    }

    /// Tells the lane that the account has used every nonce below `next`.
    pub fn skip_nonces(&mut self, account: Account, key: KeyNumber, next: u64) {
        let (nonces, name) = self.nonces_of(account, key);
        nonces.skip_to(name, next);
    }

    /// Tells the lane, once, that a transaction has its outcome.
    pub fn give_back_key(&mut self, account: Account, key: KeyNumber) {
        if key != 0 {
            self.keys.entry(account).or_default().give_back(key);
        }
    }

    /// Where a sequence is counted, and its name there.
    fn nonces_of(&mut self, account: Account, key: KeyNumber) -> (&mut Nonces, Account) {
        match key {
            0 => (&mut self.nonces, account),
            _ => (&mut self.keys.entry(account).or_default().nonces, (key.into(), account.1)),
        }
    }
}

impl Iterator for Lane {
    type Item = Generated;

    fn next(&mut self) -> Option<Generated> {
        let turn = self.schedule.next()?;
        let (mut unsigned, class, plan) =
            compose::compose(&self.traffic, &turn, &mut self.cold, &mut self.signer);
        let Turn { id, scheduled, user, home, .. } = turn;
        let Mix { keys, expiry_ms, priority, .. } = self.traffic.workload.phases[turn.phase].mix[turn.mix];
        if let Some((now, lifetime)) = self.unix_ms.zip(expiry_ms) {
            unsigned = unsigned.expiring_at(now + lifetime);
        }
        let key = if keys == 0 { 0 } else { self.keys.entry((user, home)).or_default().take(keys) };
        let signed = self.sign_with_key(user, key, self.traffic.users.wallet(user), unsigned);
        Some(Generated { id, scheduled, user, class, plan, signed, key, is_priority: priority })
    }
}
