//! What a batch will ask of those who store and verify it.

use flotilla_machine::{Access, Touch};
use flotilla_protocol::{Key, Value, weight};
use std::ops::Add;

/// Both are upper bounds, so the two engines may give different ones for the same batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// See [`flotilla_protocol::weight`].
    pub weight: u64,
    /// Of the code that is read or written.
    pub code_bytes: u64,
}

impl Load {
    pub const MAX: Self = Self { weight: u64::MAX, code_bytes: u64::MAX };

    pub(crate) fn reaches(self, limit: Self) -> bool {
        self.weight >= limit.weight || self.code_bytes >= limit.code_bytes
    }

    /// Of a transaction's keys, as if no other had touched them.
    pub(crate) fn of_access(access: &Access) -> Self {
        let keys = access.touches.len() as u64 + u64::from(access.tip.is_some());
        let code = access.touches.iter().map(|touch| Self::of_code(touch, true));
        code.fold(Self { weight: keys * weight::KEY, code_bytes: 0 }, Self::add)
    }

    /// Of the code that a touch writes, and that it reads if it `is_first` to.
    pub(crate) fn of_code(touch: &Touch, is_first: bool) -> Self {
        match (&touch.key, &touch.before, &touch.after) {
            (Key::Code(_), _, Some(Value::Code(code))) => {
                Self { weight: code.len() as u64, code_bytes: code.len() as u64 }
            }
            (Key::Code(_), Value::Code(code), _) if is_first => {
                Self { weight: 0, code_bytes: code.len() as u64 }
            }
            _ => Self::default(),
        }
    }
}

impl Add for Load {
    type Output = Self;

    #[inline]
    fn add(self, more: Self) -> Self {
        Self { weight: self.weight + more.weight, code_bytes: self.code_bytes + more.code_bytes }
    }
}
