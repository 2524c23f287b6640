use super::*;
use crate::{
    fixtures::{FAR, Story, crossing},
    methods::log_pages::{LogQuery, walk},
};
use alloy_primitives::B256;
use alloy_rpc_types_eth::Filter;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::sync::mpsc::UnboundedReceiver;

const STAGES: [Stage; 3] = [Stage::Behind, Stage::Joining, Stage::Live];

struct Scene {
    story: Story,
    fanout: Arc<Fanout>,
    stages: [Vec<Cohort>; 3],
    nonce: u64,
}

struct Reader {
    query: Arc<LogQuery>,
    chains: ChainSet,
    messages: UnboundedReceiver<Message>,
    /// What it was given, less what was removed.
    logs: Vec<String>,
    checkpoints: Vec<Slot>,
}

impl Reader {
    fn take(&mut self, log: String) {
        match log.replace(r#""removed":true"#, r#""removed":false"#) {
            added if added == log => self.logs.push(log),
            added => assert_eq!(self.logs.pop(), Some(added)),
        }
    }

    /// Returns where it was left, if it was.
    fn read(&mut self) -> Option<Cursor> {
        loop {
            match self.messages.try_recv().ok()? {
                Message::Logs(logs, _) => logs.iter().for_each(|log| self.take(log.to_string())),
                Message::Checkpoint(slot) => self.checkpoints.push(slot),
                Message::Left(cursor) => return Some(*cursor),
            }
        }
    }
}

impl Scene {
    fn new(reach: Reach) -> Self {
        let fanout = Fanout::new(reach, PartLogs::new(64 << 20).into());
        Self { story: Story::new(1 << 30), fanout, stages: Default::default(), nonce: 0 }
    }

    fn execute(&mut self, topic: u8, bytes: usize) {
        self.nonce += 1;
        let mut transaction = crossing(self.nonce, true);
        transaction.rebuild(|executed| {
            for (_, log) in &mut executed.logs {
                (log.topics, log.data) = (vec![B256::repeat_byte(topic)], vec![0; bytes].into());
            }
        });
        self.story.execute(vec![transaction]);
    }

    fn open(&self) -> Slot {
        self.story.ledger.open_env().slot
    }

    fn before(&self, slot: Slot) -> Cursor {
        Cursor::before(&self.story.ledger.slot(slot).unwrap().0.record.env)
    }

    fn join(&self, topic: u8, chains: ChainSet, from: Slot) -> Reader {
        let filter = Filter::new().event_signature(B256::repeat_byte(topic)).from_block(from);
        let query = LogQuery::extended(filter).unwrap();
        let connection = crate::rpc::clients().admit([10, 0, 0, 1].into()).unwrap();
        let (member, messages) = Member::new(query.clone(), connection.charge(0).into(), true);
        self.fanout.join(member, chains, self.before(from), self.open());
        Reader { query, chains, messages, logs: Vec::new(), checkpoints: Vec::new() }
    }

    fn round(&mut self, stage: Stage, share: f64) -> bool {
        let cohorts = &mut self.stages[stage as usize];
        self.fanout.take_up(stage, cohorts);
        let plan = self.fanout.plan(stage, cohorts, &self.story.ledger);
        self.fanout.advance(stage, cohorts, Some(plan), share)
    }

    fn settle(&mut self) {
        [Stage::Behind].into_iter().chain(STAGES).for_each(|stage| while self.round(stage, 0.0) {});
    }

    fn go_on_alone(&self, reader: &mut Reader, mut cursor: Cursor) {
        while let Next::Step(step) = self.story.ledger.next(cursor, reader.chains, self.fanout.reach) {
            walk(&self.fanout.cache, &step, step.offset_of(cursor), None, |log| {
                if reader.query.matches(log) {
                    reader.take(reader.query.render(log, step.removed).to_string());
                }
                Ok(true)
            })
            .unwrap();
            cursor = step.to;
        }
    }

    fn assert_has_all(&self, reader: &mut Reader) {
        let given = std::mem::take(&mut reader.logs);
        self.go_on_alone(reader, self.before(1));
        assert!(given == reader.logs, "{} logs of {}", given.len(), reader.logs.len());
    }
}

#[test]
fn whenever_members_join_they_get_just_their_logs_through_reorgs_and_end_in_one_cohort() {
    for seed in 0..40 {
        let mut scene = Scene::new([Reach::Sealed, Reach::Executed][seed as usize % 2]);
        let (mut random, mut readers) = (StdRng::seed_from_u64(seed), Vec::new());
        for _ in 0..200 {
            let (topic, open) = (random.random_range(0..3), scene.open());
            match random.random_range(0..30) {
                0 => _ = scene.story.reorg(random.random_range(open.saturating_sub(4)..open)),
                1..4 => _ = scene.story.seal(),
                4..8 => {
                    let chains = [ChainSet::only(FAR), ChainSet::first(2)][random.random_range(0..2)];
                    readers.push(scene.join(topic, chains, random.random_range(1..=open)));
                }
                8..16 => scene.execute(topic, 1),
                _ => _ = scene.round(STAGES[random.random_range(0..3)], 0.0),
            }
        }
        scene.story.seal();
        scene.execute(0, 1);
        scene.settle();
        assert_eq!(scene.stages.each_ref().map(Vec::len), [0, 0, 2], "seed {seed}");
        for reader in &mut readers {
            assert_eq!(reader.read(), None);
            scene.assert_has_all(reader);
        }
        assert!(readers.iter().any(|reader| !reader.logs.is_empty()));
    }
}

#[test]
fn one_that_does_not_read_is_left_just_after_its_last_log_and_holds_up_nobody() {
    let mut scene = Scene::new(Reach::Executed);
    let [mut slow, mut quick] = [(); 2].map(|()| scene.join(1, ChainSet::first(2), 1));
    for _ in 0..4 {
        scene.execute(1, limits::QUEUED_LOG_BYTES / 14);
        scene.settle();
        assert_eq!(quick.read(), None);
    }
    let left_at = slow.read().expect("it had no room");
    assert!((1..quick.logs.len()).contains(&slow.logs.len()));
    scene.go_on_alone(&mut slow, left_at);
    [slow, quick].iter_mut().for_each(|reader| scene.assert_has_all(reader));
}

#[test]
fn checkpoints_are_spread_out_and_name_the_first_slot_that_is_not_final() {
    let mut scene = Scene::new(Reach::Executed);
    let mut readers = [(); 8].map(|()| scene.join(1, ChainSet::first(2), 1));
    (0..6).for_each(|_| _ = scene.story.seal());
    scene.story.ledger.finalize(2);
    scene.settle();
    for expected in [4, 8] {
        scene.round(Stage::Live, 0.5);
        readers.iter_mut().for_each(|reader| _ = reader.read());
        assert_eq!(readers.iter().filter(|reader| reader.checkpoints == [3]).count(), expected);
    }
}
