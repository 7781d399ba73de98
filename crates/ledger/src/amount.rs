//! Money, in an instrument's smallest unit.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Code, Problem};

/// At least 1, and below 2^63. Sums of amounts are `u128`s, which cannot overflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Amount(u64);

impl Amount {
    pub const MAX: Self = Self((1 << 63) - 1);

    pub fn new(units: u64) -> Result<Self, Problem> {
        if (1..=Self::MAX.0).contains(&units) {
            return Ok(Self(units));
        }
        Err(Problem::new(Code::InvalidAmount, "The amount is zero or too large"))
    }

    pub fn get(self) -> u64 {
        self.0
    }

    /// `count` near-equal parts that add up to the whole. `count` is from 1 to the amount.
    pub fn split(self, count: u32) -> impl Iterator<Item = Self> {
        let count = u64::from(count);
        assert!((1..=self.0).contains(&count), "no part may be zero");
        (0..count).map(move |part| Self(self.0 / count + u64::from(part < self.0 % count)))
    }
}

impl TryFrom<u64> for Amount {
    type Error = Problem;

    fn try_from(units: u64) -> Result<Self, Problem> {
        Self::new(units)
    }
}

impl From<Amount> for u64 {
    fn from(amount: Amount) -> u64 {
        amount.0
    }
}

impl From<Amount> for u128 {
    fn from(amount: Amount) -> u128 {
        amount.0.into()
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
