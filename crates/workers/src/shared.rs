//! Priorities on a machine that several nodes share.
//!
//! When that is full, gateways must still read every request, since only they can refuse the excess. The other nodes
//! share the rest equally: one that starved would hold up the others later. `journal/one-window.md` has the reasons.

use crate::{Priority, cores};
use std::sync::OnceLock;

/// Raising a priority takes privileges, so the others lower theirs.
const BEHIND_GATEWAYS: Priority = Priority::Nice(5);
/// A machine is full if its cores idle for less than this part of a slot.
const LEAST_IDLE: f64 = 0.15;
/// A record this many times as large as the last may be the start of a surge.
const SURGE: f64 = 1.25;

static SHARED_CORES: OnceLock<Vec<usize>> = OnceLock::new();

/// Says that other nodes run on this machine. Call it before starting threads, which inherit their priority.
pub fn share_machine(gives_way: bool) {
    SHARED_CORES.get_or_init(|| cores::allowed().unwrap_or_default());
    if gives_way {
        BEHIND_GATEWAYS.adopt();
    }
}

/// Whether the other nodes leave enough for threads of idle priority.
#[derive(Default)]
pub(crate) struct Room {
    /// As of the newest record.
    slot: u64,
    bytes: u64,
    ticks: Ticks,
    is_ample: bool,
}

/// Of some cores, since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Ticks {
    pub idle: u64,
    pub stolen: u64,
    pub all: u64,
}

impl Room {
    pub fn is_ample(&mut self, slot: u64, bytes: u64) -> bool {
        let Some(cores) = SHARED_CORES.get() else { return true };
        if slot > self.slot {
            self.note(
                slot,
                bytes,
                Ticks::of(cores, &std::fs::read_to_string("/proc/stat").unwrap_or_default()),
            );
        }
        self.is_ample
    }

    fn note(&mut self, slot: u64, bytes: u64, ticks: Ticks) {
        let Ticks { idle, all, .. } = ticks.since(self.ticks);
        let is_ample = idle as f64 > LEAST_IDLE * all as f64 && bytes as f64 <= SURGE * self.bytes as f64;
        *self = Self { slot, bytes, ticks, is_ample };
    }
}

impl Ticks {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            idle: self.idle.saturating_sub(earlier.idle),
            stolen: self.stolen.saturating_sub(earlier.stolen),
            all: self.all.saturating_sub(earlier.all),
        }
    }

    /// `stat` is the text of `/proc/stat`.
    pub fn of(cores: &[usize], stat: &str) -> Self {
        let mut ticks = Self::default();
        for (name, fields) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
            if name.parse().is_ok_and(|core| cores.contains(&core)) {
                // The fourth and fifth are idle time, the eighth is stolen, and those after it repeat others.
                let times =
                    Vec::from_iter(fields.split(' ').take(8).filter_map(|time| time.parse::<u64>().ok()));
                ticks.idle += times.iter().skip(3).take(2).sum::<u64>();
                ticks.stolen += times.get(7).unwrap_or(&0);
                ticks.all += times.iter().sum::<u64>();
            }
        }
        ticks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_own_cores_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\ncpu1 1 2 3 40 50 6 7 8 1 1\nintr 1 1";
        assert_eq!(Ticks::of(&[1, 2], stat), Ticks { idle: 90, stolen: 8, all: 117 });
    }

    #[test]
    fn there_is_no_room_on_a_full_machine_or_at_the_start_of_a_surge() {
        let (mut room, mut ticks) = (Room::default(), Ticks::default());
        let is_ample = |(bytes, idle)| {
            ticks = Ticks { idle: ticks.idle + idle, all: ticks.all + 100, ..ticks };
            room.note(room.slot + 1, bytes, ticks);
            room.is_ample
        };
        let slots = [(40, 50), (41, 50), (70, 30), (75, 2), (40, 50)];
        assert_eq!(slots.map(is_ample), [false, true, false, false, true]);
    }
}
