//! What the judge checks, and what it found.

use crate::Scope;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

/// How many examples of each violation are kept by default.
pub(crate) const EXAMPLES: usize = 3;
const EXAMPLE_CHARS: usize = 2_000;
/// The promise that goes beyond slot order, and so is counted apart.
const REAL_TIME_PROMISE: u8 = 15;
/// The rule that applies to every send.
pub(crate) const OUTCOME_RULE: &str = "outcome times";

macro_rules! violations {
    ($($promise:literal $variant:ident $name:literal: $meaning:literal,)*) => {
        /// A way in which a history can break one of the promises in `docs/design/promises.md`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Violation {
            $(#[doc = $meaning] #[serde(rename = $name)] $variant,)*
        }

        impl Violation {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn promise(self) -> u8 {
                match self { $(Self::$variant => $promise,)* }
            }

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            pub fn meaning(self) -> &'static str {
                match self { $(Self::$variant => $meaning,)* }
            }
        }
    };
}

violations! {
    1 FinalChanged "final-changed": "Something reported as final is not in the final records as reported.",
    1 FinalTooEarly "final-too-early": "A slot was called final before enough slots were sealed on top of it.",
    2 HalfApplied "half-applied": "A transaction's writes show on only some chains, or show although it failed.",
    2 SupplyChanged "supply-changed": "A frame's writes create or lose native coin.",
    3 WrongWrite "wrong-write": "A frame wrote a value other than the replay's.",
    3 WrongRoot "wrong-root": "A published state root is not the replay's.",
    3 WrongRead "wrong-read": "A read returned a value that the key did not hold.",
    3 FeedGap "feed-gap": "A subscription skipped a log.",
    3 WrongFeed "wrong-feed": "A subscription gave a log twice, out of order or changed, or did not remove it after a reorg.",
    4 Unverified "unverified": "A final record has no verified roots.",
    5 WrongJournal "wrong-journal": "A cross-chain call, or what it read or wrote, is not the replay's.",
    5 TornSnapshot "torn-snapshot": "One call over several chains saw a sum that no single snapshot has.",
    6 WrongResult "wrong-result": "A status, gas, output or log is not that of serial execution in the published order.",
    6 BlocksDisagree "blocks-disagree": "The chains' blocks do not agree on a transaction or on the order.",
    7 ReceiptChanged "receipt-changed": "A receipt did not become final as given, and no reorg explains it, or its redo changed it for no cause.",
    7 RevocationHidden "revocation-hidden": "Clients could not learn of a revocation, or of the transaction's new outcome.",
    7 BranchWithoutReorg "branch-without-reorg": "A new branch began although nobody had caused a reorg.",
    7 RedoOvertaken "redo-overtaken": "A redo changed its order, or what a signer sent after a receipt ran before that revoked transaction's redo.",
    7 WrongDrop "wrong-drop": "A redo dropped a transaction whose nonce was free, or failed one that cannot have been too costly.",
    8 KnownRefused "known-refused": "A gateway definitely refused a transaction that it held or knew, or one that was final.",
    8 RefusedExecuted "refused-executed": "A transaction is final although every send of it was refused.",
    8 SilentlyDropped "silently-dropped": "A send was neither refused nor executed.",
    8 SlowOutcome "slow-outcome": "A send had no receipt or definite refusal within 1 s, or within 10 s near a fault.",
    8 LeftInDoubt "left-in-doubt": "With no fault, a gateway turned a send away and could not say whether an earlier one had executed.",
    8 SucceededTwice "succeeded-twice": "Two sends of the same bytes succeeded, and neither was marked as a resend.",
    8 CrossChainShed "cross-chain-shed": "Overload was met by refusing cross-chain transactions first.",
    8 SlowRefusal "slow-refusal": "Refusals for overload took over 100 ms, or over 2.1 s near a fault.",
    8 NoRetryTime "no-retry-time": "A refusal for overload did not say when to try again.",
    8 IgnoredPause "ignored-pause": "A transaction was sent and given a receipt while the network was paused.",
    8 HeldUp "held-up": "A send that had its nonce key to itself was refused because of another send's nonce.",
    8 PriorityShed "priority-shed": "With no fault, a priority call was refused for load or left to expire.",
    8 Collapsed "collapsed": "Offered more, the network served under 80% of its earlier rate, or under 25% of one class's.",
    8 NoRecovery "no-recovery": "Service had not returned 10 s after a surge, or by the end of the run.",
    9 UndeclaredChain "undeclared-chain": "A record shows a transaction on a chain that its signer did not declare.",
    10 SlowTakeover "slow-takeover": "A builder fault stopped receipts for more than 2 seconds.",
    11 BrokenRecord "broken-record": "A record is incomplete, or does not extend the one before it.",
    11 ConflictingAnswers "conflicting-answers": "Two answers for one position on one branch differ.",
    11 WrongTimestamp "wrong-timestamp": "A slot's timestamp was over 5 s ahead, or over 15 s old for a new transaction.",
    12 Starved "starved": "Unrelated traffic lost its rate when load on a hot pool rose.",
    12 Delayed "delayed": "Unrelated traffic waited far longer when load on a hot pool rose.",
    13 Backlog "backlog": "Verification fell further and further behind.",
    13 NeverFinal "never-final": "A receipt had not become final when its client gave up.",
    14 AppliedTwice "applied-twice": "A transaction is in the final records more than once.",
    14 NeverSent "never-sent": "A final transaction was not sent by any client.",
    14 InvalidTransaction "invalid-transaction": "A final transaction has a wrong signer, home chain or nonce, or could not pay.",
    15 Reordered "reordered": "A transaction sent after another's receipt is ordered before it.",
    15 StaleRead "stale-read": "A read or a head went back to before something that a client had already seen.",
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occurrences {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

/// Which limit a rule applied to something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rigour {
    Strict,
    /// The limit for the time near a fault.
    Widened,
    /// The promise does not cover it.
    Unjudged,
}

impl Rigour {
    pub fn pick<T>(self, strict: T, widened: T) -> Option<T> {
        match self {
            Self::Strict => Some(strict),
            Self::Widened => Some(widened),
            Self::Unjudged => None,
        }
    }
}

/// How much of its subject a rule with a limit judged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub strict: u64,
    /// Under the limit for the time near a fault.
    pub widened: u64,
    pub unjudged: u64,
}

impl Coverage {
    pub(crate) fn of(rigour: Rigour, count: u64) -> Self {
        let [strict, widened, unjudged] = [Rigour::Strict, Rigour::Widened, Rigour::Unjudged]
            .map(|it| if it == rigour { count } else { 0 });
        Self { strict, widened, unjudged }
    }
}

impl std::iter::Sum for Coverage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            strict: sum.strict + part.strict,
            widened: sum.widened + part.widened,
            unjudged: sum.unjudged + part.unjudged,
        })
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.strict + self.widened + self.unjudged;
        // Rounded down, so that 100% means all.
        let percent = |part: u64| (1000 * part / all.max(1)) as f64 / 10.0;
        write!(f, "{}% of {all}", percent(self.strict + self.widened))?;
        if self.widened > 0 { write!(f, " ({}% near a fault)", percent(self.widened)) } else { Ok(()) }
    }
}

/// Why a check did not pass.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Each kind of violation, with its count.
    #[error("a promise was broken: {0}")]
    Broken(String),
    #[error("part of the replay is missing")]
    Gaps,
    #[error("the history has no send that could be judged")]
    NothingJudged,
}

/// The result of a check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// How many of each kind of thing were compared, so that an empty check cannot pass for a clean one.
    pub compared: BTreeMap<String, u64>,
    /// The share of the run that each rule with a limit judged.
    #[serde(default)]
    pub judged: BTreeMap<String, Coverage>,
    pub found: BTreeMap<Violation, Occurrences>,
    /// What could not be checked, and why.
    pub skipped: Vec<String>,
    /// Whether another share of the replay is missing or ended early.
    pub has_gaps: bool,
    pub scope: Scope,
}

impl Findings {
    pub fn verdict(&self) -> Result<(), Failure> {
        let kinds: Vec<_> = self
            .found
            .iter()
            .map(|(violation, seen)| format!("{} ({})", violation.name(), seen.count))
            .collect();
        if !kinds.is_empty() {
            Err(Failure::Broken(kinds.join(", ")))
        } else if self.has_gaps {
            Err(Failure::Gaps)
        } else if self.judged.get(OUTCOME_RULE).is_some_and(|sends| sends.strict + sends.widened == 0) {
            Err(Failure::NothingJudged)
        } else {
            Ok(())
        }
    }

    /// Breaches of promises 1 to 14.
    pub fn violations(&self) -> u64 {
        self.count(|promise| promise != REAL_TIME_PROMISE)
    }

    pub fn missed_logs(&self) -> u64 {
        self.found.get(&Violation::FeedGap).map_or(0, |seen| seen.count)
    }

    /// Breaches of promise 15.
    pub fn real_time_breaches(&self) -> u64 {
        self.count(|promise| promise == REAL_TIME_PROMISE)
    }

    fn count(&self, of: impl Fn(u8) -> bool) -> u64 {
        self.found.iter().filter(|(violation, _)| of(violation.promise())).map(|(_, seen)| seen.count).sum()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let compared: Vec<_> = self.compared.iter().map(|(what, count)| format!("{count} {what}")).collect();
        writeln!(f, "Compared {}.", compared.join(", "))?;
        let judged: Vec<_> = self.judged.iter().map(|(rule, share)| format!("{rule} {share}")).collect();
        if !judged.is_empty() {
            writeln!(f, "Judged {}.", judged.join(", "))?;
        }
        for skipped in &self.skipped {
            writeln!(f, "Not checked: {skipped}.")?;
        }
        for (violation, Occurrences { count, examples }) in &self.found {
            let (promise, name, meaning) = (violation.promise(), violation.name(), violation.meaning());
            writeln!(f, "Promise {promise}, {name} ({count}): {meaning}")?;
            examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        let (violations, breaches) = (self.violations(), self.real_time_breaches());
        write!(f, "{violations} violations of promises 1-14, and {breaches} of promise 15.")
    }
}

/// Collects findings from any thread.
pub(crate) struct Tally(Mutex<Findings>, usize);

impl Default for Tally {
    fn default() -> Self {
        Self::keeping(EXAMPLES)
    }
}

impl Tally {
    pub fn keeping(examples: usize) -> Self {
        Self(Mutex::default(), examples)
    }

    pub fn report(&self, violation: Violation, example: fmt::Arguments<'_>) {
        let mut findings = self.0.lock();
        let seen = findings.found.entry(violation).or_default();
        seen.count += 1;
        if seen.examples.len() < self.1 {
            seen.examples.push(example.to_string().chars().take(EXAMPLE_CHARS).collect());
        }
    }

    pub fn compared(&self, what: &str, count: usize) {
        *self.0.lock().compared.entry(what.into()).or_default() += count as u64;
    }

    pub fn judged(&self, rule: &str, more: Coverage) {
        let mut findings = self.0.lock();
        let so_far = findings.judged.entry(rule.into()).or_default();
        *so_far = [*so_far, more].into_iter().sum();
    }

    pub fn skip(&self, what: String) {
        let skipped = &mut self.0.lock().skipped;
        if !skipped.contains(&what) {
            skipped.push(what);
        }
    }

    pub fn leave_gap(&self, what: String) {
        self.0.lock().has_gaps = true;
        self.skip(what);
    }

    pub fn add(&self, more: Findings) {
        more.compared.iter().for_each(|(what, count)| self.compared(what, *count as usize));
        more.skipped.into_iter().for_each(|what| self.skip(what));
        let mut findings = self.0.lock();
        for (violation, Occurrences { count, examples }) in more.found {
            let seen = findings.found.entry(violation).or_default();
            seen.count += count;
            seen.examples.extend(examples);
            seen.examples.truncate(self.1);
        }
    }

    pub fn finish(self) -> Findings {
        self.0.into_inner()
    }
}

/// Reports a violation with a formatted example.
macro_rules! report {
    ($tally:expr, $violation:ident, $($example:tt)*) => {
        $tally.report($crate::Violation::$violation, format_args!($($example)*))
    };
}
pub(crate) use report;
