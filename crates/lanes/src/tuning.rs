//! Every value that flow control depends on. `journal/flow-control.md` has the measurements.

use std::time::Duration;

/// Near a fault, refusals are promised in this time. A send that a fault has held for longer is served if it can be.
pub const TIMELY_REFUSAL: Duration = Duration::from_secs(2);

/// They must keep this order: `standing <= target_wait < response < calm.overload < calm.deadline`, and
/// `span < longest_span < held_span`.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    pub calm: Patience,
    /// During a takeover, a redo's first seconds or a stall of the log, and for `recovery` after it. The backlog then is no overload.
    pub recovering: Patience,
    pub recovery: Duration,
    /// How long a send that has its hash may be offered again, and the most that a window holds through a stall.
    pub longest_wait: Duration,
    /// The wait that a window holds its line to.
    pub target_wait: Duration,
    /// A window corrects an error in that wait over this long. It must exceed the time that work takes to reach
    /// the builder, and its report to return, or the wait swings.
    pub response: Duration,
    /// A window is lifted once its line's wait has been under the target, and it has refused nothing, for this long.
    pub linger: Duration,
    /// A line is behind once no turn has emptied it for this long. Until then everything keeps its order of arrival.
    pub standing: Duration,
    /// A window that is refusing holds the whole wait for a receipt to this, unless the path itself takes longer.
    pub span: Duration,
    /// It starts to refuse at this wait, so a hiccup that is shorter costs no send. After a fault it may be the second.
    pub longest_span: Duration,
    pub held_span: Duration,
    /// When all is well, no stage takes longer than this, nor does the whole path.
    pub prompt_path: Duration,
    /// Arrivals and service are measured over about this long.
    pub memory: Duration,
    /// How often a stage reports its backlog, and windows follow. A builder with none reports every `heartbeat`.
    pub report: Duration,
    pub heartbeat: Duration,
    /// In gas a second. Verifiers that cannot keep up with this are not held back by load, so less would not help them.
    pub least_pace: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// A line that would keep a newcomer waiting longer than this is overloaded.
    pub overload: Duration,
    /// A transaction that still waits this long after it reached the gateway is refused, unless for an earlier nonce.
    pub deadline: Duration,
}

impl Tuning {
    pub fn patience(&self, is_recovering: bool) -> Patience {
        if is_recovering { self.recovering } else { self.calm }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            // Clients are promised an outcome in 1 s. Near a fault that is 10 s, and 2 s for most refusals.
            calm: Patience { overload: ms(300), deadline: ms(600) },
            recovering: Patience { overload: ms(1_000), deadline: ms(1_700) },
            recovery: ms(3_000),
            longest_wait: ms(8_000),
            target_wait: ms(30),
            response: ms(80),
            linger: ms(500),
            standing: ms(20),
            span: ms(200),
            longest_span: ms(500),
            held_span: ms(2_500),
            prompt_path: ms(150),
            memory: ms(100),
            report: ms(8),
            heartbeat: ms(50),
            least_pace: 200e6,
        }
    }
}
