//! A builder that redoes its own frames twice, against the plain machine.

use super::{passing::anything, *};
use crate::digest;
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Chain, Included, Settings, StateReader};
use foldhash::{HashMap, HashSet};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Stores the slot's randomness, or the last block's hash, in a slot of the caller's own.
const DIE: (Address, Bytes) = (Address::repeat_byte(0xd0), bytes!("443355"));
const HASHER: (Address, Bytes) = (Address::repeat_byte(0xd1), bytes!("5f403355"));
/// Flips the slot that its input's length names, so that writes undo each other.
const SWITCH: (Address, Bytes) = (Address::repeat_byte(0xd2), bytes!("3654153655"));
/// Adds one to a slot, of 32, that its caller's balance names. So a rerun may use other keys.
const COUNTER: (Address, Bytes) = (Address::repeat_byte(0xd3), bytes!("601f333106805460010190" "55"));
const CONTRACTS: [(Address, Bytes); 4] = [DIE, HASHER, SWITCH, COUNTER];

fn with_contracts(key: &Key) -> Value {
    let value = |(address, code): (Address, Bytes)| match *key {
        Key::Account(who) if who == address => {
            Some(Value::account(Account { code_hash: Some(keccak256(code)), ..Account::default() }))
        }
        Key::Code(hash) if hash == keccak256(&code) => Some(Value::Code(code)),
        _ => None,
    };
    CONTRACTS.into_iter().find_map(value).unwrap_or_else(|| state(key))
}

#[derive(Default)]
struct Serial(HashMap<ChainKey, Value>);

impl StateReader for Serial {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.0.get(&(chain, *key)).cloned().unwrap_or_else(|| with_contracts(key)))
    }
}

impl Bench {
    /// Abandons all of its frames, and redoes them.
    fn redo_own(&mut self, competing: &[Arc<Transaction>]) {
        let frames = std::mem::take(&mut self.frames);
        self.abandon_for(competing, &frames);
        self.load_all();
        self.finish(&[]);
    }

    /// Checks each frame as a verifier would, and gives all results.
    fn replay(&self) -> HashMap<TxHash, Included> {
        let env = Env::new(&Params::default(), self.assembler.as_ref().unwrap().tip.env());
        let (mut machine, mut state) = (Machine::new(), Serial::default());
        let (mut results, mut listed) = (HashMap::default(), HashSet::default());
        for frame in &self.frames {
            let mut entries =
                Vec::from_iter(digest::signed(frame).into_iter().flat_map(|it| it.transactions));
            entries.sort_by_key(|entry| entry.rank);
            let (mut overlay, mut batch) = (Overlay::new(&state), Batch::default());
            for entry in entries {
                let transaction =
                    Arc::new(Transaction::with_signer(entry.raw, entry.signer, ChainIds::TEST).unwrap());
                let outcome = match entry.gas_used {
                    0 => machine.fail(&env, &overlay, &transaction).unwrap(),
                    _ => machine.execute(&env, &overlay, &transaction).unwrap(),
                };
                overlay.commit(&outcome.access);
                batch.transactions.push(Included {
                    transaction,
                    executed: outcome.executed.into(),
                    revisions: entry.revisions,
                });
            }
            results.extend(batch.transactions.iter().map(|it| (it.transaction.hash, it.clone())));
            let right =
                Batch { changes: overlay.into_changes(), ..batch }.into_parts(frame.header.position.index);
            let mut parts = Vec::from_iter(frame.body.iter().map(|part| part.decode().unwrap()));
            assert!(parts.iter().map(|it| it.totals()).eq(frame.header.parts.iter().map(|it| it.totals)));
            listed.extend(parts.iter().flat_map(|part| part.changes.keys().map(|key| (part.chain, *key))));
            parts.retain(|part| !part.entries.is_empty() || !part.changes.writes.is_empty());
            assert_eq!(parts.len(), right.len());
            for (part, right) in parts.into_iter().zip(right) {
                assert_eq!((&part.entries, &part.changes.writes), (&right.entries, &right.changes.writes));
                assert!(right.changes.reads.iter().all(|key| listed.contains(&(part.chain, *key))));
                state
                    .0
                    .extend(part.changes.writes.into_iter().map(|(key, value)| ((part.chain, key), value)));
            }
        }
        results
    }
}

fn something(rng: &mut StdRng, bench: &Bench) -> Arc<Transaction> {
    let user = rng.random_range(0..120);
    let nonce = bench.value((home(user), Key::Account(address(user)))).as_account().nonce;
    match *[DIE.0, HASHER.0, SWITCH.0, SWITCH.0, SWITCH.0, COUNTER.0, COUNTER.0, COUNTER.0]
        .choose(rng)
        .unwrap()
    {
        _ if rng.random_ratio(1, 100) => sign(user, nonce, RECIPIENT, 1),
        _ if rng.random() => anything(rng, bench),
        to => sign_call(user, nonce, to, vec![1; rng.random_range(0..6)].into()),
    }
}

/// It gets the fees, if anyone does.
const RECIPIENT: Address = Address::repeat_byte(0xfe);

#[test]
fn results_equal_serial_execution_through_two_reorgs() {
    let [mut same, mut changed, mut other_paths, mut failed, mut dropped] = [0; 5];
    for seed in 0..32 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut bench = Bench { commits: true, state: with_contracts, ..Bench::parallel() };
        let settings = Settings { fee_recipient: Some(RECIPIENT), ..Params::default().settings(None) };
        bench.settings = (seed % 2 == 1).then_some(settings);
        bench.reorg_with(Vec::new());
        bench.take_over();
        // Payments to idle users change balances, and take no nonce.
        let gift = |user| sign(user, 0, address(2 * rng.random_range(0..60)), 1);
        let gifts = [200, 202].map(gift);
        let competing = gifts.map(|gift| [gift, something(&mut rng, &bench), something(&mut rng, &bench)]);
        for _ in 0..16 {
            bench.submit([(); 8].map(|()| something(&mut rng, &bench)).each_ref());
        }
        bench.run_for(0.5);
        let mut before = bench.replay();
        for competing in &competing {
            bench.redo_own(competing);
            let after = bench.replay();
            for (hash, old) in before.iter().filter(|(hash, _)| competing.iter().all(|it| it.hash != **hash))
            {
                assert!(after.get(hash).is_none_or(|new| new.revisions == old.revisions + 1), "seed {seed}");
                *match after.get(hash).map(Included::to_executed) {
                    None => &mut dropped,
                    Some(new) if new.gas_used == 0 => &mut failed,
                    Some(new) if new.gas_used != old.executed.gas_used => &mut other_paths,
                    Some(new) if new != old.to_executed() => &mut changed,
                    Some(_) => &mut same,
                } += 1;
            }
            before = after;
        }
    }
    let reached = [same, changed, other_paths, failed, dropped];
    assert!(reached.iter().all(|count| *count > 0) && same > 2_000, "{reached:?}");
}
