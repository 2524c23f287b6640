//! Which of the processes with one key keeps its place, where the leader cannot call them. No I/O.
//!
//! A process that enrols again after another has taken its place shows that both run. The other then has to go.

use flotilla_net::ProcessId;

pub(super) struct Tenure {
    pub holder: ProcessId,
    displaced: Option<ProcessId>,
    ousted: Option<ProcessId>,
}

impl Tenure {
    pub fn new(holder: ProcessId) -> Self {
        Self { holder, displaced: None, ousted: None }
    }

    pub fn enrol(&mut self, process: ProcessId) {
        if process == self.holder {
            return;
        }
        let last = std::mem::replace(&mut self.holder, process);
        if self.displaced.replace(last) == Some(process) {
            (self.displaced, self.ousted) = (None, Some(last));
        }
    }

    pub fn is_ousted(&self, process: ProcessId) -> bool {
        self.ousted == Some(process)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_oust_nobody_and_the_first_process_outlasts_each_twin() {
        let [first, second, third, fourth] = [1, 2, 3, 4].map(ProcessId);
        let mut tenure = Tenure::new(first);
        for twin in [second, third, fourth] {
            [twin, twin].into_iter().for_each(|process| tenure.enrol(process));
            assert!(!tenure.is_ousted(twin) && !tenure.is_ousted(first));
            tenure.enrol(first);
            assert!(tenure.is_ousted(twin) && !tenure.is_ousted(first));
        }
    }
}
