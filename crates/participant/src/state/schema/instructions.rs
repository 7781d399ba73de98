//! The rows of an instructed trade.

use std::collections::BTreeSet;

use base::FlatSet;
use commit::codec::encode;
use ledger::{
    Attempt, Code, Controls, InstructionState, Leg, Obstacle, Offset, Outcome, Party, Term,
    TradeKey,
};
use seal::SidesDigest;
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::state::schema::Resource;
use crate::state::schema::Serial;
use crate::state::schema::controls::{ControlRecord, Timing, WaitKey, trailing};
use crate::state::table::Key;

/// A party on this node, and the id of a trade.
pub type InstructionKey = (Party, TradeKey);
/// When something ends, and what.
pub type Expiry = (Offset, InstructionKey, Timer);
/// What an instruction needs more of than its party has, and how much it needs in all.
pub type Shortfall = (Resource, u128);

/// What of a case a timer is for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    InstructionRecord,
    AllegementFrom(Party),
    /// Here the case's party is the side, which may be on any node.
    Contribution,
    HeldCoordination,
    Offer(Serial),
    AllegedOffer(Serial),
    /// An instrument of the case's party matures.
    Maturity,
    /// The next page of a [`Retelling`](super::Retelling) is due.
    Retelling,
}

impl Key for Timer {
    fn write(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::InstructionRecord => 0u8.write(bytes),
            Self::AllegementFrom(party) => (1u8, party.clone()).write(bytes),
            Self::Contribution => 2u8.write(bytes),
            Self::HeldCoordination => 3u8.write(bytes),
            Self::Offer(serial) => (4u8, *serial).write(bytes),
            Self::AllegedOffer(serial) => (5u8, *serial).write(bytes),
            Self::Maturity => 6u8.write(bytes),
            Self::Retelling => 7u8.write(bytes),
        }
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        match u8::read(bytes)? {
            0 => Some(Self::InstructionRecord),
            1 => Party::read(bytes).map(Self::AllegementFrom),
            2 => Some(Self::Contribution),
            3 => Some(Self::HeldCoordination),
            4 => Serial::read(bytes).map(Self::Offer),
            5 => Serial::read(bytes).map(Self::AllegedOffer),
            6 => Some(Self::Maturity),
            7 => Some(Self::Retelling),
            _ => None,
        }
    }
}

/// The capacity in which a party hands something in under an id.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It instructs its own legs.
    Side,
    /// It submits or coordinates the trade.
    Submitter,
}

impl Role {
    pub const ALL: [Self; 2] = [Self::Side, Self::Submitter];
}

impl Key for Role {
    fn write(&self, bytes: &mut Vec<u8>) {
        (*self as u8).write(bytes)
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Self::ALL.get(usize::from(u8::read(bytes)?)).copied()
    }
}

/// One party's part in one instructed trade: as a side, as the coordinator, or both.
#[derive(Clone, Serialize, Deserialize)]
pub struct InstructionRecord {
    /// The earlier, if the party is both.
    pub term: Term,
    pub side: Option<Side>,
    /// The sides, if the party coordinates. One whose only attempt went straight to the log has none.
    pub coordinates: Option<FlatSet<Party>>,
    /// As the party was last told. `InFlight` and the final states are facts, and the others follow
    /// from the rest of the [match state](crate::matching).
    pub state: InstructionState,
    pub waiting_for: Vec<Obstacle>,
    pub attempts: Vec<Attempt>,
    /// When the side was filed, or else the coordination, and when its counterparties were last told of it.
    pub filed_at: Offset,
    pub alleged_at: Option<Offset>,
    /// Those that it names and whose own instructions have expired. They are told nothing again.
    pub lapsed: BTreeSet<Party>,
    /// If the next attempt has been released: the edition of the roster with which that was done.
    pub released: Option<u64>,
    /// What it has a [place](Self::place) in a waitlist for.
    pub lack: Option<Shortfall>,
    /// A cancellation came during the attempt that is in flight.
    pub is_cancelling: bool,
    /// The coordinator's node has said that overload holds back the last attempt that there is time for.
    pub is_held_back: bool,
    /// While it is open and waits: the nodes that its trade is known to need.
    pub needed_members: FlatSet<MemberId>,
    /// As the coordinator: it has yet to recall the contributions that its node had no room for, and to
    /// ask after the sides that it has not heard from.
    pub must_recall: bool,
    /// As a side: how often its contribution has been recalled.
    pub recalls: u8,
    /// This must stay the last field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub control: Option<Box<ControlRecord>>,
}

impl InstructionRecord {
    pub fn new(term: Term) -> Self {
        Self {
            term,
            side: None,
            coordinates: None,
            state: InstructionState::Alleged,
            waiting_for: Vec::new(),
            attempts: Vec::new(),
            filed_at: Offset::ZERO,
            alleged_at: None,
            lapsed: BTreeSet::new(),
            released: None,
            lack: None,
            is_cancelling: false,
            is_held_back: false,
            needed_members: FlatSet::new(),
            must_recall: false,
            recalls: 0,
            control: None,
        }
    }

    pub fn controls(&self) -> Controls {
        self.control.as_ref().map(|it| it.controls).unwrap_or_default()
    }

    /// Whether the id was cancelled before the party had given anything under it.
    pub fn is_closure(&self) -> bool {
        self.side.is_none() && self.coordinates.is_none()
    }

    /// Whether the party has opted in to netting in each role that it has.
    pub fn allows_netting(&self) -> bool {
        self.control.as_ref().is_some_and(|it| {
            (self.side.is_none() || it.controls.netting)
                && (self.coordinates.is_none() || it.coordinates_netting)
        })
    }

    /// Whether its node may keep it waiting although it is funded: after an abort, or to save for a batch.
    pub fn may_pause(&self) -> bool {
        !self.attempts.is_empty()
            || self.control.as_ref().is_some_and(|it| it.controls.netting || it.coordinates_netting)
    }

    /// Its age counts from here. The remainder of an offer is as old as the first part.
    pub fn since(&self) -> Offset {
        self.control.as_ref().and_then(|it| it.first_filed_at).unwrap_or(self.filed_at)
    }

    /// Its place in a waitlist, if it has one.
    pub fn place(&self, key: &TradeKey) -> Option<(Resource, WaitKey)> {
        let (resource, need) = self.lack.clone()?;
        let rank = self.control.as_ref().map(|it| it.rank).unwrap_or_default();
        Some((resource, WaitKey::new(rank, self.since(), need, key.clone())))
    }

    /// The state, if an attempt, a cancellation or the time decides it, for whoever has read through
    /// that offset. The row itself may hear of its expiry a little later.
    pub fn fate(&self, read_through: Offset) -> Option<InstructionState> {
        if self.state.is_final() || self.state == InstructionState::InFlight {
            return Some(self.state);
        }
        (self.term.end() <= read_through).then_some(InstructionState::Expired)
    }

    /// Returns the request of the netting batch that has it in flight.
    pub fn batch(&self) -> Option<Offset> {
        self.control.as_ref()?.batch.filter(|_| self.state == InstructionState::InFlight)
    }

    pub fn has_open_attempt(&self) -> bool {
        self.attempts.last().is_some_and(|it| it.outcome.is_none())
    }

    /// Its latest attempts, last first, for as long as each was postponed.
    pub fn postponements(&self) -> impl Iterator<Item = &Attempt> {
        let is_postponed =
            |it: &&Attempt| matches!(it.outcome, Some((Outcome::Aborted(Code::Postponed), _)));
        self.attempts.iter().rev().take_while(is_postponed)
    }

    pub fn has_role(&self, role: Role) -> bool {
        match role {
            Role::Side => self.side.is_some(),
            Role::Submitter => self.coordinates.is_some(),
        }
    }

    /// Whether the nodes take its trade to an outcome by themselves, for all that this party knows.
    pub fn is_seen_through(&self) -> bool {
        self.term.retries() || self.coordinates.is_some()
    }

    /// Whether the `party` coordinates sides that make no whole trade, and is to fail at once. It may then name others.
    pub fn awaits_correction(&self, party: &Party, at: Offset) -> bool {
        !self.term.retries()
            && self.is_waiting(at)
            && self.waiting_for.contains(&Obstacle::InstructedOtherwise(party.clone()))
    }

    pub fn has_both_roles(&self) -> bool {
        self.side.is_some() && self.coordinates.is_some()
    }

    /// Whether an attempt may begin at that offset.
    pub fn is_waiting(&self, at: Offset) -> bool {
        self.fate(Offset::ZERO).is_none() && at <= self.term.end()
    }
}

/// What limits a trade's time. Only the coordinator hears of every party's part in that.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeLimit {
    pub deadline: Offset,
    /// A party has given a date, so the trade keeps to the calendar's hours.
    pub is_dated: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NettingConsent {
    /// In format 6, the sides that had told the coordinator.
    pub opted_in: BTreeSet<Party>,
    /// The coordinator has said that all have.
    pub is_unanimous: bool,
}

/// The terms on which a coordinator's node keeps a contribution.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Kept {
    pub until: Offset,
    /// How many bytes of the allowance of the side's host it uses.
    pub charge: u32,
}

/// What a party has heard of another's side.
#[derive(Clone, Serialize, Deserialize)]
pub struct Alleged {
    /// When it arrived, or was withdrawn.
    pub at: Offset,
    /// In order, in a row from before format 7. A later one has their [hash](Recorded::legs).
    pub legs: Vec<Leg>,
    pub term: Term,
    pub names_sides: bool,
    /// Until format 7: its sender had not heard from the party to which it is addressed.
    pub asks: bool,
    pub is_withdrawn: bool,
    /// A withdrawal of what a party was never told is no news to it.
    pub is_shown: bool,
    /// Whose allowance it uses, and how many bytes of that.
    pub charge: (MemberId, u32),
    /// A row that lacks this has nothing after it.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub timing: Option<Timing>,
    /// Every row of format 7 has it. This must stay the last field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub recorded: Option<Recorded>,
}

/// What else a row keeps of a [side's record](crate::SideRecord).
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Recorded {
    /// The [hash](Side::legs) of the legs between the two.
    pub legs: [u8; 32],
    pub shown_legs: ShownLegs,
    pub allows_netting: bool,
    pub released_until: Offset,
    /// It counts as withdrawn only because its deadline has passed, so a later revision still takes its place.
    pub has_run_out: bool,
}

/// What [`ALLEGED_LEGS`](super::ALLEGED_LEGS) has for a row.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShownLegs {
    #[default]
    None,
    Kept,
    /// There was no room.
    Omitted,
}

impl Alleged {
    /// The highest wins. A withdrawal is above any open side.
    pub(crate) fn revision(&self) -> (bool, Offset) {
        let as_of = self.timing.map_or(Offset::ZERO, |it| it.as_of);
        (self.is_cancelled() || self.is_passed_on(), as_of)
    }

    /// Whether its sender has cancelled, which nothing undoes.
    pub(crate) fn is_cancelled(&self) -> bool {
        self.is_withdrawn && !self.is_passed_on() && !self.recorded.is_some_and(|it| it.has_run_out)
    }

    /// For legs that are in order.
    pub(crate) fn has_legs(&self, legs: &[Leg]) -> bool {
        self.recorded.map_or_else(|| self.legs == legs, |it| it.legs == Side::of(legs, None).legs)
    }

    pub(crate) fn shown_legs(&self) -> ShownLegs {
        self.recorded.map(|it| it.shown_legs).unwrap_or_default()
    }

    pub(crate) fn released_until(&self) -> Offset {
        self.recorded.map_or(Offset::ZERO, |it| it.released_until)
    }

    /// Whether a party that was shown this row would learn nothing from the other.
    pub(crate) fn shows_as(&self, other: &Self) -> bool {
        let shown = |it: &Self| {
            let Timing { settle_from, settle_on, until, is_held, .. } =
                it.timing.unwrap_or_default();
            let legs = it.recorded.map_or_else(|| Side::of(&it.legs, None).legs, |it| it.legs);
            let flags = [is_held, it.names_sides, it.is_withdrawn, it.is_shown];
            (
                it.term,
                (settle_from, settle_on, until),
                flags,
                legs,
                it.shown_legs() == ShownLegs::Omitted,
            )
        };
        shown(self) == shown(other)
    }

    /// Whether it stands for a side's cancellation that a coordinator has passed on. No other withdrawal `names_sides`.
    pub(crate) fn is_passed_on(&self) -> bool {
        self.is_withdrawn && self.names_sides
    }

    pub(crate) fn withdrawal_by(&self, sender: &Party) -> Obstacle {
        match self.is_passed_on() {
            true => Obstacle::SideCancelled,
            false => Obstacle::CancelledBy(sender.clone()),
        }
    }
}

/// A hash of a party's legs, in whatever order, and one of the sides that it named. The node's vote rests on them.
/// A counterparty can choose the memos of both the agreed legs and its own, so they must resist collisions.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    pub legs: [u8; 32],
    sides: Option<SidesDigest>,
}

impl Side {
    pub fn of<'a>(legs: impl IntoIterator<Item = &'a Leg>, sides: Option<SidesDigest>) -> Self {
        let mut legs = Vec::from_iter(legs);
        legs.sort();
        Self { legs: blake3::hash(&encode(&legs)).into(), sides }
    }
}
