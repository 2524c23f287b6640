//! The operator's settings and priority calls, and which settings a seal may name.

use super::{Applied, Effects, Ledger, Notice, Outcome, Rejection};
use flotilla_protocol::{Event, Priorities, Rules, Settings};
use std::sync::Arc;

/// A builder that is further behind than so many changes has its seal refused, and gives its epoch up.
const KEPT: usize = 32;

impl Ledger {
    /// The operator's newest, which the open slot may not have yet.
    pub fn settings(&self) -> Option<Settings> {
        self.settings.back().copied()
    }

    pub(super) fn configure(&mut self, settings: Settings, out: &mut Effects) -> Outcome {
        if self.settings.contains(&settings) {
            return Ok(Applied::Done);
        }
        if self.rules() < Rules::V4 {
            return Err(Rejection::Invalid("the network has not yet moved to version 4 of the rules".into()));
        }
        let current = self.params.settings(self.settings());
        if settings.version != current.version + 1 {
            return Err(Rejection::Invalid("the settings have been changed meanwhile".into()));
        }
        settings.check(&current).map_err(|bad| Rejection::Invalid(bad.to_string()))?;
        self.settings.push_back(settings);
        self.settings.drain(..self.settings.len().saturating_sub(KEPT));
        self.emit(Notice::Other(Event::Configured(settings)), out);
        Ok(Applied::Done)
    }

    pub(super) fn prioritise(
        &mut self,
        next: Priorities,
        settings: Option<Settings>,
        out: &mut Effects,
    ) -> Outcome {
        if *self.priorities == next && settings.is_none_or(|settings| self.settings.contains(&settings)) {
            return Ok(Applied::Done);
        }
        if next.version != self.priorities.version + 1 {
            return Err(Rejection::Invalid("the priority calls have been changed meanwhile".into()));
        }
        next.check(self.params.chains).map_err(|bad| Rejection::Invalid(bad.to_string()))?;
        settings.map(|settings| self.configure(settings, out)).transpose()?;
        self.priorities = next.into();
        self.emit(self.priorities_notice(), out);
        Ok(Applied::Done)
    }

    pub(super) fn priorities_notice(&self) -> Notice {
        Notice::Other(Event::Prioritised(self.priorities.clone()))
    }

    pub fn priorities(&self) -> &Arc<Priorities> {
        &self.priorities
    }

    /// For a restored ledger.
    pub fn keep_priorities(&mut self, earlier: Arc<Priorities>) {
        self.priorities = earlier;
    }

    /// So a builder cannot choose a fee or its recipient.
    pub(super) fn has_chosen(&self, tip: &flotilla_protocol::Tip, settings: Settings) -> bool {
        self.settings.contains(&settings)
            || tip.env().settings == Some(settings)
            || self.recovery.settings().any(|redone| redone == settings)
    }

    /// For a restored ledger: the newest of these and its slots' own.
    pub fn keep_settings(&mut self, earlier: Option<Settings>) {
        let known = earlier.into_iter().chain(self.tip.env().settings);
        self.settings = known.chain(self.recovery.settings()).max().into_iter().collect();
    }
}
