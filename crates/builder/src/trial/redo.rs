//! The child that runs a redo's suspects. The redo decides what it runs, and on what state.

use super::{
    Court,
    child::{Keeps, Round, Survived},
    process::exchange,
};
use crate::sequencer::RunNews;
use flotilla_protocol::{SlotEnv, Transaction, Value};
use flotilla_view::ChainKey;
use std::{sync::Arc, time::Duration};
use tokio::{process::Child, sync::mpsc};

pub struct Attempt {
    pub env: SlotEnv,
    pub keeps: Keeps,
    pub values: Vec<(ChainKey, Value)>,
    pub transactions: Vec<Arc<Transaction>>,
    /// There is only one, which has stopped a child before.
    pub is_last_chance: bool,
    /// The first asks for its keys one by one, for as long as it gets them, instead of running again for each.
    pub walks: bool,
}

pub enum Finding {
    /// So many ran to their end. The next lacked `blocked_on`, and all the rest together lacked `missing`.
    Survived {
        finished: usize,
        /// The last of those could not run, and nothing is known of the rest.
        ends_refused: bool,
        blocked_on: Vec<ChainKey>,
        missing: Vec<ChainKey>,
        /// The CPU time of all the blocked one's runs, if they are long.
        took: Duration,
    },
    /// None has run yet. The first needs this key, if the builder has it.
    Asks(ChainKey),
    /// The next attempt has a new child, with no values.
    Stopped,
    NoChild,
}

impl Finding {
    fn survived(
        Survived { unfinished, first_refused, missing, mut blocked_on, took, asks, .. }: Survived,
        offered: usize,
    ) -> Self {
        let finished =
            first_refused.map(|place| place + 1).or(unfinished.first().copied()).unwrap_or(offered);
        let ends_refused = first_refused.is_some();
        blocked_on.retain(|_| !ends_refused);
        asks.map_or(Self::Survived { finished, ends_refused, blocked_on, missing, took }, Self::Asks)
    }
}

impl Court {
    pub async fn try_redo(self, mut attempts: mpsc::UnboundedReceiver<Attempt>, news: mpsc::Sender<RunNews>) {
        let mut child = None;
        while let Some(attempt) = attempts.recv().await {
            _ = news.send(RunNews::Tried(self.attempt(&mut child, attempt).await)).await;
        }
    }

    async fn attempt(&self, child: &mut Option<Child>, attempt: Attempt) -> Finding {
        let Attempt { env, keeps, values, transactions, is_last_chance, walks } = attempt;
        if child.is_none() {
            *child = self.start_child(&env, Vec::new()).await;
        }
        let Some(running) = child else { return Finding::NoChild };
        match exchange(
            running,
            Round { is_redo: true, keeps, walks, ..self.round(&env, values, &transactions) },
        )
        .await
        {
            Ok(survived) => Finding::survived(survived, transactions.len()),
            Err(_) => {
                *child = None;
                if is_last_chance {
                    self.convict(transactions[0].hash);
                }
                Finding::Stopped
            }
        }
    }
}

/// What a child does, on this thread.
#[cfg(test)]
pub fn child_in_process() -> impl FnMut(Attempt) -> Finding {
    let params = flotilla_protocol::Params::default();
    let (mut executor, mut state) = (crate::executor::Executor::serial(&params), Default::default());
    move |Attempt { env, keeps, values, transactions, walks, .. }| {
        let round = Round { is_redo: true, keeps, walks, ..Round::new(&params, &env, values, &transactions) };
        Finding::survived(super::child::play(&mut executor, &mut state, round).unwrap(), transactions.len())
    }
}
