//! The group law on `y² = x³ + b`. Only [`y_at`] depends on `b`, which is 7 for secp256k1.

use super::{field::Element, word::Word};
use alloy_primitives::U256;

#[derive(Clone, Copy)]
pub struct Affine<W> {
    pub x: Element<W>,
    pub y: Element<W>,
}

/// The point `(x/z², y/z³)`.
#[derive(Clone, Copy)]
pub struct Jacobian<W> {
    pub x: Element<W>,
    pub y: Element<W>,
    pub z: Element<W>,
}

/// One of the two y, if a point has this x.
#[inline(always)]
pub fn y_at<W: Word>(x: Element<W>) -> Element<W> {
    ((x.squared() * x).loose() + x.constant(U256::from(7)).loose()).tight().root()
}

impl<W: Word> Affine<W> {
    #[inline(always)]
    pub fn jacobian(self) -> Jacobian<W> {
        Jacobian { x: self.x, y: self.y, z: self.x.constant(U256::ONE) }
    }

    /// The same point's x and y, with a z that is `ratio` times as large.
    #[inline(always)]
    pub fn rescaled(self, ratio: Element<W>) -> Self {
        let squared = ratio.squared();
        Self { x: self.x * squared, y: self.y * ratio * squared }
    }
}

impl<W: Word> Jacobian<W> {
    #[inline(always)]
    pub fn double(&mut self) {
        let Self { x, y, z } = *self;
        let (xx, yy) = (x.squared().loose(), y.squared());
        let slope = (xx.shift_left(1) + xx).tight();
        let (s, slope_squared) = ((x * yy).loose().shift_left(2), slope.squared().loose());
        let yyyy = yy.squared().loose();
        self.z = z * y.loose().shift_left(1).tight();
        self.x = slope_squared.minus(s.shift_left(1), 9).tight();
        let s_minus_x = (s.shift_left(1) + s).minus(slope_squared, 2).tight();
        self.y = (slope * s_minus_x).loose().minus(yyyy.shift_left(3), 9).tight();
    }

    /// Returns the ratio of the new z to the old. If the points have the same x, the formula does not apply. z then
    /// becomes zero, and stays zero through every later step.
    #[inline(always)]
    pub fn add(&mut self, other: &Affine<W>) -> Element<W> {
        let Self { x, y, z } = *self;
        let other = other.rescaled(z);
        let run = other.x.loose().minus(x.loose(), 2).tight();
        let rise = other.y.loose().minus(y.loose(), 2).tight();
        let (run_squared, rise_squared) = (run.squared(), rise.squared().loose());
        self.z = z * run;
        let (run_cubed, v) = (run * run_squared, (x * run_squared).loose());
        let new_x = rise_squared.minus(run_cubed.loose() + v.shift_left(1), 4);
        let (v_minus_x, scaled_y) = (v.minus(new_x, 7).tight(), (y * run_cubed).loose());
        self.x = new_x.tight();
        self.y = (rise * v_minus_x).loose().minus(scaled_y, 2).tight();
        run
    }
}
