//! A node is ready when all its named conditions hold. Each has one owner.

use std::collections::BTreeMap;
use tokio::sync::watch;

/// By name, why each condition does not hold.
type Conditions = BTreeMap<&'static str, Option<String>>;

/// Whether a node can do its job now. With no condition yet, it cannot. Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct Ready {
    conditions: watch::Sender<Conditions>,
    /// Each receiver is a drain that a stop waits for.
    pub(super) is_stopping: watch::Sender<bool>,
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
