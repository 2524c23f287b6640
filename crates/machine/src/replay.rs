//! Replays one chain's side of a published transaction, with no other chain's state.
//!
//! The entry's calls are a script. A call that this chain makes is answered from it, after playing the
//! callbacks and rollbacks whose ticks fall inside that call. A guest plays calls and rollbacks only. The run
//! records a journal of its own, as any run does, and the entry is accepted only if it is the same.
//!
//! # Why this is enough
//!
//! Suppose that every chain's entry replays, and that both ends of each call agree on it and on the context.
//! A chain causes an event (entering a call, exiting one, or undoing some) only at the tick after its last
//! one, and only while it has control. At tick 0 only the home chain has control, and each event leaves it
//! with exactly one chain. So by induction there is one event at each tick, and it is the event of the whole
//! run. A rollback that a chain merely follows must be of a call that it received, so the caller has that
//! tick too, from its own revert or from a rollback of an earlier call. That trail ends at a real revert.

use crate::{Access, Env, Error, Machine, Outcome, frame::Run, state::Checkpoint, tx::Tx};
use alloy_primitives::Bytes;
use flotilla_protocol::{
    Call, CallKind, CallOutcome, CallRequest, CallResponse, Chain, Entry, EntryKind, Key, Log, Refusal,
    StateReader, TX_GAS_CAP, Tick, Transaction,
};
use revm::primitives::CALL_STACK_LIMIT;

/// Far more than gas allows a call to earn or lose. It only keeps sums of false claims from overflowing.
const MAX_REFUND: u64 = 1 << 32;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The state is incomplete, which says nothing about the entry unless the state is the record's witness.
    #[error("it reads {} keys that the state lacks", .0.len())]
    Missing(Vec<(Chain, Key)>),
    #[error("its transaction is not valid: {0}")]
    Refused(Refusal),
    #[error("replay gives a different {0}")]
    Differs(&'static str),
    #[error("it has a failed entry, but nothing kept it from running")]
    NoCause,
    #[error("its journal is impossible: {0}")]
    Impossible(&'static str),
}

impl From<Error> for ReplayError {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(refusal) => Self::Refused(refusal),
            Error::Missing(keys) => Self::Missing(keys),
        }
    }
}

pub(crate) struct Script<'a> {
    /// The calls not yet entered.
    rest: &'a [Call],
    /// Once set, the run unwinds.
    error: Option<ReplayError>,
}

/// The stretch of a transaction for which control is on other chains.
struct Absence {
    /// The tick at which control returns for good. `None` for a guest, to which it never does.
    until: Option<Tick>,
    /// The depth and gas of the call that is away, which bound any call that it makes.
    depth: u16,
    gas: u64,
}

impl Machine {
    /// Checks everything that `chain`'s entry claims, apart from its rank and revisions, which execution does
    /// not decide. So the caller must see that a redo was owed any failed entry. `state` is read on that chain only. A home entry needs its `transaction`, with the signer
    /// recovered; a guest ignores it.
    pub fn replay(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        chain: Chain,
        entry: &Entry,
        transaction: Option<&Transaction>,
    ) -> Result<Access, ReplayError> {
        let at_home = entry.context.home == chain;
        match &entry.kind {
            EntryKind::Home { raw, gas_used, output, .. } if at_home => {
                let transaction =
                    transaction.filter(|transaction| transaction.raw == *raw && transaction.home == chain);
                let transaction = transaction.ok_or(ReplayError::Differs("transaction"))?;
                let Outcome { executed, access, .. } = if let Some(failed) = entry.as_failed() {
                    self.fail_for_cause(env, state, transaction, failed.revisions)?
                        .ok_or(ReplayError::NoCause)?
                } else {
                    self.replay_home(env, state, entry, &Tx::signed(env, transaction))?
                };
                compare_with(entry, &executed.journal, &executed.logs)?;
                same(executed.context == entry.context, "context or status")?;
                same(executed.gas_used == *gas_used, "amount of gas used")?;
                same(executed.output == *output, "output")?;
                Ok(access)
            }
            EntryKind::Guest if !at_home => self.replay_guest(env, state, chain, entry),
            _ => Err(ReplayError::Differs("home chain")),
        }
    }

    fn replay_home(
        &mut self,
        env: &Env,
        state: &dyn StateReader,
        entry: &Entry,
        tx: &Tx,
    ) -> Result<Outcome, ReplayError> {
        let mut run = self.start(env, state, tx.context(env), tx.base_fee);
        run.script = Some(Script { rest: &entry.calls, error: None });
        if entry.context.declared != run.world.context.declared {
            // Perhaps only a guest needed it, and guests rely on this check.
            run.world.add_standing();
        }
        let outcome = run.transact(tx)?;
        run.script().error.take().map_or(Ok(outcome), Err)
    }

    fn replay_guest(
        &mut self,
        env: &Env,
        state: &dyn StateReader,
        chain: Chain,
        entry: &Entry,
    ) -> Result<Access, ReplayError> {
        possible(!entry.calls.is_empty(), "no call enters this chain")?;
        possible(entry.context.declared.contains(chain), "this chain is not declared")?;
        let mut run = self.start(env, state, entry.context, env.base_fee);
        (run.world.chain, run.world.knows_standing) = (chain, true);
        run.script = Some(Script { rest: &entry.calls, error: None });
        let played = run.play(Absence { until: None, depth: 0, gas: TX_GAS_CAP });
        if run.world.source.is_guessing() {
            return Err(ReplayError::Missing(run.world.source.take_missing()));
        }
        played?;
        let state = &mut *run.world.state;
        state.settle_payments(env.rules);
        compare_with(entry, &state.journal.calls, &state.logs)?;
        Ok(Access { touches: state.touches(), tip: None })
    }
}

impl<'a> Run<'a> {
    fn script(&mut self) -> &mut Script<'a> {
        self.script.as_mut().expect("only a replay follows a script")
    }

    /// Stands in for a crossing. If the script does not fit, the answer aborts every frame.
    pub fn answer_from_script(&mut self, to_chain: Chain, request: CallRequest) -> CallResponse {
        self.follow_call(to_chain, request).unwrap_or_else(|error| {
            self.script().error.get_or_insert(error);
            CallResponse {
                outcome: CallOutcome::Undeclared,
                gas_used: 0,
                gas_refunded: 0,
                output: Bytes::new(),
            }
        })
    }

    fn follow_call(&mut self, to_chain: Chain, request: CallRequest) -> Result<CallResponse, ReplayError> {
        let claimed = self.script().rest.split_off_first().ok_or(ReplayError::Differs("number of calls"))?;
        same(claimed.to_chain == to_chain && claimed.request == request, "outgoing call")?;
        let response = &claimed.response;
        let max_refund = if response.outcome == CallOutcome::Success { MAX_REFUND } else { 0 };
        possible(response.gas_used <= request.gas, "a call uses more gas than it has")?;
        possible(response.gas_refunded.unsigned_abs() <= max_refund, "a call's refund is out of range")?;

        let absence = Absence { until: Some(claimed.exited), depth: request.depth, gas: request.gas };
        let entered = self.world.state.journal.enter(self.world.chain, to_chain, request);
        self.play(absence)?;
        self.skip_to(claimed.exited)?;
        self.world.state.journal.exit(entered, response.clone());
        Ok(response.clone())
    }

    /// Plays the calls that arrive while control is away, and the rollbacks of those calls.
    fn play(&mut self, mut absence: Absence) -> Result<(), ReplayError> {
        // Calls that arrived in this absence and still stand, with the tick at which they claim to be undone.
        let mut standing = Vec::<(Checkpoint, Option<Tick>)>::new();
        loop {
            let next = self.script().rest.first().filter(|call| is_before(call.entered, absence.until));
            let horizon = next.map(|call| call.entered).or(absence.until);
            while let Some(&(_, Some(tick))) = standing.last()
                && is_before(tick, horizon)
            {
                let kept =
                    standing.iter().rposition(|(_, undone)| *undone != Some(tick)).map_or(0, |last| last + 1);
                self.skip_to(tick)?;
                self.world.state.revert(standing[kept].0);
                standing.truncate(kept);
            }
            let Some(call) = next else { return Ok(()) };
            self.script().rest.split_off_first();

            let (here, request) = (self.world.chain, &call.request);
            possible(
                call.to_chain == here && call.from_chain != here,
                "a call leaves while control is away",
            )?;
            let depths = absence.depth + 1..=CALL_STACK_LIMIT as u16 + 1;
            possible(depths.contains(&request.depth), "a call's depth is out of range")?;
            possible(request.gas <= absence.gas, "a call has more gas than its caller")?;
            let well_formed = request.kind != CallKind::Static || request.value.is_zero();
            possible(well_formed, "a static call has value")?;

            self.skip_to(call.entered)?;
            let checkpoint = self.world.state.checkpoint();
            let response = self.cross(call.from_chain, here, request.clone());
            self.script().error.clone().map_or(Ok(()), Err)?;
            absence.gas -= response.gas_used;
            if response.outcome == CallOutcome::Success {
                standing.push((checkpoint, call.undone));
            }
        }
    }

    /// Passes over other chains' events, so that this chain's next one is stamped `tick`.
    fn skip_to(&mut self, tick: Tick) -> Result<(), ReplayError> {
        let clock = &mut self.world.state.journal.clock;
        possible(tick > *clock, "its ticks are out of order")?;
        *clock = tick - 1;
        Ok(())
    }
}

fn is_before(tick: Tick, end: Option<Tick>) -> bool {
    end.is_none_or(|end| tick < end)
}

fn compare_with(entry: &Entry, calls: &[Call], logs: &[(Chain, Log)]) -> Result<(), ReplayError> {
    same(entry.calls == calls, "journal")?;
    same(entry.logs.iter().eq(logs.iter().map(|(_, log)| log)), "list of logs")
}

fn same(holds: bool, what: &'static str) -> Result<(), ReplayError> {
    if holds { Ok(()) } else { Err(ReplayError::Differs(what)) }
}

fn possible(holds: bool, otherwise: &'static str) -> Result<(), ReplayError> {
    if holds { Ok(()) } else { Err(ReplayError::Impossible(otherwise)) }
}
