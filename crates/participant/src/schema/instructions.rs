//! The rows of an instructed trade. `desk/dossier.rs` reads its state off them.

use std::collections::BTreeSet;

use commit::codec::encode;
use ledger::{Instruction, Leg, Offset, Party, Term, TradeKey};
use seal::SidesDigest;
use serde::{Deserialize, Serialize};
use stream::MemberId;

/// A party on this node, and the id of a trade or of an instruction.
pub type Case = (Party, TradeKey);

#[derive(Serialize, Deserialize)]
pub struct Instructed {
    pub instruction: Instruction,
    pub term: Term,
    pub filed_at: Offset,
    /// When the counterparties were last told.
    pub alleged_at: Option<Offset>,
    pub cancelled_at: Option<Offset>,
}

impl Instructed {
    pub fn new(instruction: Instruction, term: Term, filed_at: Offset) -> Self {
        Self { instruction, term, filed_at, alleged_at: None, cancelled_at: None }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Coordinated {
    pub sides: BTreeSet<Party>,
    pub settle_by: Offset,
}

/// No later trade under the id itself may have the party as a side or as its submitter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    /// The earlier, if the party is both a side and the coordinator.
    pub term: Term,
    pub cancelled_at: Option<Offset>,
}

impl Claim {
    /// Whether, at that time, it had neither expired nor been cancelled.
    pub fn is_open(&self, at: Offset) -> bool {
        at <= self.term.end() && self.cancelled_at.is_none_or(|cancelled| at < cancelled)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Alleged {
    /// When it arrived, or was withdrawn.
    pub at: Offset,
    /// In order.
    pub legs: Vec<Leg>,
    pub term: Term,
    pub names_sides: bool,
    /// Its sender had not heard from the party to which it is addressed.
    pub asks: bool,
    pub is_withdrawn: bool,
    /// A withdrawal of what a party was never told is no news to it.
    pub is_shown: bool,
    /// Whose allowance it uses, and how many bytes of that.
    pub charge: (MemberId, u32),
}

/// A hash of a party's legs, in whatever order, and of the sides that it named. It is enough to tell a retry from a conflict.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Side([u8; 16]);

impl Side {
    pub fn of<'a>(legs: impl IntoIterator<Item = &'a Leg>, sides: Option<SidesDigest>) -> Self {
        let mut legs = Vec::from_iter(legs);
        legs.sort();
        let hash = blake3::hash(&encode(&(legs, sides)));
        Self(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}
