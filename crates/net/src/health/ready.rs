//! A node is ready when all its named conditions hold. Each has one owner.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::{sync::watch, time::timeout};

/// It outlasts an election, and leaves a probe with a limit of one second its answer.
const CONFIRM_TIMEOUT: Duration = Duration::from_millis(800);

const ASIDE: &str = "it stands aside, being far slower than other gateways";

/// By name, why each condition does not hold.
type Conditions = BTreeMap<&'static str, Option<String>>;

/// Whether a node can do its job now. With no condition yet, it cannot. Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct Ready {
    conditions: watch::Sender<Conditions>,
    questions: watch::Sender<Questions>,
    notice: watch::Sender<Option<&'static str>>,
    /// Each receiver is a drain that a stop waits for.
    pub(super) is_stopping: watch::Sender<bool>,
}

#[derive(Debug, Default)]
struct Questions {
    asked: u64,
    confirmed: u64,
    /// Why the node is not ready if a question goes unconfirmed. `None` if none needs to be confirmed.
    otherwise: Option<String>,
}

/// It stops holding when it is dropped.
#[derive(Debug)]
pub struct Condition {
    ready: Ready,
    name: &'static str,
}

fn all_hold(conditions: &Conditions) -> bool {
    !conditions.is_empty() && conditions.values().all(Option::is_none)
}

impl Ready {
    /// Adds conditions that do not hold yet. A node adds them all before the last of them holds.
    pub fn require<const N: usize>(&self, names: [&'static str; N]) -> [Condition; N] {
        let conditions = names.map(|name| Condition { ready: self.clone(), name });
        conditions.iter().for_each(|condition| condition.fail("it is not checked yet"));
        conditions
    }

    /// Keeps the node from being ready until `event`. Unlike a condition, this never makes it ready.
    pub fn not_before<F: Future>(
        &self,
        name: &'static str,
        why: &str,
        event: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let conditions = self.conditions.clone();
        conditions.send_modify(|all| _ = all.insert(name, Some(why.into())));
        async move {
            let outcome = event.await;
            conditions.send_modify(|all| _ = all.remove(name));
            outcome
        }
    }

    pub fn get(&self) -> bool {
        all_hold(&self.conditions.borrow())
    }

    /// The conditions that do not hold, as `/ready` and `flotilla status` give them.
    pub fn reason(&self) -> Option<String> {
        let conditions = self.conditions.borrow();
        let unmet = conditions.iter().filter_map(|(name, why)| Some(format!("[{name}] {}", why.as_ref()?)));
        unmet.reduce(|all, next| format!("{all}; {next}"))
    }

    /// What an operator should know of a node, though it does its job.
    pub fn notice(&self) -> Option<&'static str> {
        *self.notice.borrow()
    }

    pub fn set_notice(&self, notice: Option<&'static str>) {
        self.notice.send_replace(notice);
    }

    /// Whether it asks its load balancer to pass it over, though it does its job.
    pub fn is_aside(&self) -> bool {
        self.notice() == Some(ASIDE)
    }

    /// It replaces any notice, and says whether the node was aside.
    pub fn set_aside(&self, is_aside: bool) -> bool {
        self.notice.send_replace(is_aside.then_some(ASIDE)) == Some(ASIDE)
    }

    /// Makes [`Self::ask`] wait for a `check` that begins after the question. Questions share checks.
    pub async fn confirm_by<F: Future>(
        &self,
        name: &str,
        otherwise: &str,
        check: impl Fn() -> F,
    ) -> Infallible {
        self.questions.send_modify(|it| it.otherwise = Some(format!("[{name}] {otherwise}")));
        loop {
            _ = self.questions.subscribe().wait_for(|it| it.asked > it.confirmed).await;
            let asked = self.questions.borrow().asked;
            check().await;
            self.questions.send_modify(|it| it.confirmed = asked);
        }
    }

    /// For whoever acts on the answer, as by stopping another node. An error has the reason, if there is one.
    pub async fn ask(&self) -> Result<(), Option<String>> {
        let otherwise = self.questions.borrow().otherwise.clone();
        if self.get() && otherwise.is_some() {
            self.questions.send_modify(|it| it.asked += 1);
            let (own, mut questions) = (self.questions.borrow().asked, self.questions.subscribe());
            if timeout(CONFIRM_TIMEOUT, questions.wait_for(|it| it.confirmed >= own)).await.is_err() {
                return Err(self.reason().or(otherwise));
            }
        }
        if self.get() { Ok(()) } else { Err(self.reason()) }
    }

    pub async fn wait(&self) {
        _ = self.conditions.subscribe().wait_for(all_hold).await;
    }
}

impl Condition {
    /// It holds unless there is a `hindrance`.
    pub fn set(&self, hindrance: Option<String>) {
        self.ready
            .conditions
            .send_if_modified(|all| all.insert(self.name, hindrance.clone()) != Some(hindrance));
    }

    pub fn holds(&self) -> bool {
        self.ready.conditions.borrow()[self.name].is_none()
    }

    pub fn fail(&self, why: &str) {
        self.set(Some(why.into()));
    }

    pub fn check(&self, holds: bool, otherwise: &str) {
        self.set((!holds).then(|| otherwise.into()));
    }
}

impl Drop for Condition {
    fn drop(&mut self) {
        self.fail("it has stopped");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_condition_must_hold_and_those_that_do_not_are_named() {
        let ready = Ready::default();
        assert!(!ready.get());
        let [disk, lag] = ready.require(["disk", "lag"]);
        disk.fail("it hangs");
        assert_eq!(ready.reason().unwrap(), "[disk] it hangs; [lag] it is not checked yet");
        lag.set(None);
        assert!(!ready.get());
        disk.set(None);
        assert!(ready.get() && ready.reason().is_none());
        drop(lag);
        assert!(!ready.get());
    }
}
