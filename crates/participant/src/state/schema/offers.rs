//! The rows of offers.

use std::cmp::Ordering;

use base::version::{Feature, Protocol};
use commit::codec::with_encoded;
use ledger::{
    Amount, Controls, Instruction, InstructionState, Leg, Obstacle, Offer, OfferStatus, OfferTerms,
    Offset, Party, SettleFrom, TradeId, TradeKey,
};
use serde::{Deserialize, Serialize};

use crate::state::schema::OfferProgress;
use crate::state::table::Key;

/// A trade settles in at most so many parts. The last of them is all that is left.
const MAX_PARTS: u8 = 100;

/// A party on this node, and the number of an offer that it has made or has had alleged against it.
pub type OfferKey = (Party, Serial);

/// Counts a party's offers from 1. It sorts the newest first, in memory as on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Serial(pub u64);

impl Ord for Serial {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.cmp(&self.0)
    }
}

impl PartialOrd for Serial {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key for Serial {
    fn write(&self, bytes: &mut Vec<u8>) {
        (!self.0).write(bytes)
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(!u64::read(bytes)?))
    }
}

/// What other nodes know an offer by. It is a keyed hash, so that they cannot test a guess at its reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OfferId(pub [u8; 16]);

impl OfferId {
    pub fn successor(self) -> Self {
        Self(*blake3::hash(&self.0).as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    /// The trade for a part, counted from 1. Its id is hashed with the deliverer's name, so that no
    /// deliverer can have the receiver claim an id that is in use for anything else.
    pub fn trade_key(self, terms: &OfferTerms, part: u8) -> TradeKey {
        let hash = with_encoded(&(terms.deliverer(), self), blake3::hash);
        // An offer works this out at each of its steps, and formatting would cost several times the hash.
        let mut id = [0; OfferLink::ID_PREFIX.len() + OfferLink::ID_DIGITS];
        let (prefix, digits) = id.split_at_mut(OfferLink::ID_PREFIX.len());
        prefix.copy_from_slice(OfferLink::ID_PREFIX.as_bytes());
        for (pair, byte) in digits.chunks_exact_mut(2).zip(hash.as_bytes()) {
            pair.copy_from_slice(
                &[byte >> 4, byte & 15].map(|it| b"0123456789abcdef"[usize::from(it)]),
            );
        }
        let first = str::from_utf8(&id).expect("it is ASCII");
        let id = if part == 1 { first.parse() } else { format!("{first}.{part}").parse() };
        TradeKey { submitter: terms.receiver().clone(), id: id.expect("it is well spelt") }
    }
}

impl Key for OfferId {
    fn write(&self, bytes: &mut Vec<u8>) {
        u128::from_be_bytes(self.0).write(bytes)
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(u128::read(bytes)?.to_be_bytes()))
    }
}

/// A party's own offer.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferRecord {
    /// With its amendments.
    pub offer: Offer,
    pub id: OfferId,
    pub made_at: Offset,
    /// The settle-by time and the controls with which it was made, which a repeat of that call gives.
    pub made_with: (Offset, Controls),
    pub state: InstructionState,
    /// What its instruction is waiting for.
    pub waiting_for: Vec<Obstacle>,
    pub is_cancel_requested: bool,
    /// An offer to deliver has one from the start, and an offer to receive once its node has paired it.
    pub pairing: Option<Pairing>,
    /// How many of its pairings have come to nothing, beyond the counterparty's allowance.
    pub restarts: u8,
    /// What the log shows that the counterparty was last told, and when.
    pub told: Disclosure,
    pub told_at: Offset,
    /// When it is next alleged, if it is still unmatched. `None` means now.
    pub allege_at: Option<Offset>,
}

/// The trade that an offer is to settle in, or the series of its parts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    pub id: OfferId,
    pub bond: Bond,
    /// The deliverer's amount.
    pub cash: Option<Amount>,
    pub their_min_partial: Option<Amount>,
    pub their_settle_by: Offset,
    /// With the revision of the counterparty's offer.
    pub their_stance: (u32, Stance),
    /// How many parts have settled, and their quantity.
    pub parts: u8,
    pub delivered: u64,
    /// The quantity of the latest attempt, unless that was all that is left.
    pub attempted: Option<u64>,
    /// When a deliverer that is short may begin to release a part, or next looks whether it still has what it released.
    pub split_at: Option<Offset>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bond {
    /// Either side can cancel alone.
    Loose,
    /// The receiver's first attempt or its allegement is in the log.
    Bound,
    /// The counterparty is known to be bound too.
    Confirmed,
}

/// Whether a party stands by its trade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stance {
    #[default]
    Firm,
    AsksToCancel,
    Withdrawn,
}

/// The part of an [`Advice`] that changes during an offer's life.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    pub pairing: Option<OfferId>,
    /// While the offer awaits a match: its settle-by time, and whether it is on hold.
    pub unmatched: Option<(Offset, bool)>,
    pub stance: Stance,
}

/// All that a counterparty is told of an offer. Each advice replaces the one before.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    pub id: OfferId,
    /// As the party that made the offer sees them.
    pub terms: OfferTerms,
    pub settle_from: SettleFrom,
    pub min_partial: Option<Amount>,
    pub revision: u32,
    pub disclosure: Disclosure,
}

/// Another party's offer that awaits a match.
#[derive(Clone, Serialize, Deserialize)]
pub struct AllegedOffer {
    pub advice: Advice,
    pub alleged_at: Offset,
}

/// How many offers a party has had, own and alleged, and how many changes of those.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct OfferCounts {
    pub offers: u64,
    pub changes: u64,
}

/// What one member's offers have cost this node.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct OfferAllowance {
    /// How many are kept as alleged.
    pub kept: u32,
    /// A day, and how many were filed on it beyond the number that have matched.
    pub unanswered: (u64, u32),
    /// The last settle-by time of those for which there was no room.
    pub dropped_until: Offset,
}

/// What the life cycle of an instruction must know of the offer that has filed it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferLink {
    pub serial: Serial,
    pub is_bound: bool,
    /// For a deliverer, the least part that it may release now. For a receiver, the part that has been released.
    pub part: Option<Vec<Leg>>,
}

impl OfferLink {
    /// No other instruction can have a link, so those cost no read.
    pub const ID_PREFIX: &str = "offer-";
    const ID_DIGITS: usize = 24;

    /// The trade of an offer's first part, if this is that of a later one.
    pub fn first_part(key: &TradeKey) -> Option<TradeKey> {
        let (id, _) = key.id.as_str().split_once('.')?;
        Some(TradeKey { submitter: key.submitter.clone(), id: id.parse().ok()? })
    }

    /// Whether [`OfferId::trade_key`] could give this id.
    pub fn is_reserved(id: &TradeId) -> bool {
        let Some(rest) = id.as_str().strip_prefix(Self::ID_PREFIX) else { return false };
        let (hash, part) = rest.split_once('.').unwrap_or((rest, "1"));
        hash.len() == Self::ID_DIGITS
            && hash.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
            && part.parse::<u8>().is_ok()
    }
}

impl Pairing {
    pub fn new(id: OfferId, terms: &OfferTerms) -> Self {
        Self {
            id,
            bond: Bond::Loose,
            cash: terms.cash.as_ref().map(|(_, amount)| *amount),
            their_min_partial: None,
            their_settle_by: Offset::ZERO,
            their_stance: (0, Stance::Firm),
            parts: 0,
            delivered: 0,
            attempted: None,
            split_at: None,
        }
    }
}

impl OfferRecord {
    pub fn new(offer: Offer, id: OfferId, made_at: Offset) -> Self {
        Self {
            id,
            made_at,
            made_with: (offer.settle_by, offer.controls),
            state: InstructionState::Unmatched,
            waiting_for: vec![Obstacle::NotInstructed(offer.terms.counterparty.clone())],
            is_cancel_requested: false,
            pairing: offer.terms.delivers().then(|| Pairing::new(id, &offer.terms)),
            restarts: 0,
            told: Disclosure::default(),
            told_at: Offset::ZERO,
            allege_at: None,
            offer,
        }
    }

    pub fn is_bound(&self) -> bool {
        self.pairing.as_ref().is_some_and(|it| it.bond >= Bond::Bound)
    }

    /// Whether it shows as matched, and so takes both sides to cancel. A receiver's waits for the deliverer's answer.
    pub fn is_matched(&self) -> bool {
        let least = if self.offer.terms.delivers() { Bond::Bound } else { Bond::Confirmed };
        self.pairing.as_ref().is_some_and(|it| it.bond >= least)
    }

    /// Whether it is open to any offer of the counterparty.
    pub fn seeks_match(&self) -> bool {
        let is_free =
            if self.offer.terms.delivers() { !self.is_bound() } else { self.pairing.is_none() };
        is_free && !self.state.is_final() && !self.waiting_for.contains(&Obstacle::Frozen)
    }

    /// For one that has no instruction, from which it would take this over.
    pub fn show_freeze(&mut self, is_frozen: bool) {
        self.waiting_for.retain(|it| *it != Obstacle::Frozen);
        self.waiting_for.extend(is_frozen.then_some(Obstacle::Frozen));
    }

    /// Whether it is an unmatched offer to deliver that has been alleged again, or is about to be.
    pub fn may_be_an_answer(&self) -> bool {
        let is_repeated = self.made_at < self.told_at || self.allege_at.is_none();
        self.offer.terms.delivers() && self.seeks_match() && is_repeated
    }

    /// Its own terms, with the deliverer's cash.
    pub fn agreed_terms(&self) -> OfferTerms {
        let mut terms = self.offer.terms.clone();
        if let Some(pairing) = &self.pairing {
            terms.cash = terms.currency().cloned().zip(pairing.cash);
        }
        terms
    }

    pub fn delivered(&self) -> u64 {
        self.pairing.as_ref().map_or(0, |it| it.delivered)
    }

    pub fn remainder(&self) -> u64 {
        self.offer.terms.quantity.get() - self.delivered()
    }

    /// The id under which the next part is to settle.
    pub fn trade_key(&self) -> Option<TradeKey> {
        self.pairing.as_ref().map(|it| it.id.trade_key(&self.offer.terms, it.parts + 1))
    }

    /// The party's side of a trade for so much of what is left.
    pub fn instruction(&self, quantity: u64) -> Option<Instruction> {
        let legs = self.agreed_terms().legs(self.delivered(), quantity)?;
        let party = self.offer.terms.party.clone();
        Some(Instruction { party, key: self.trade_key()?, legs, sides: None })
    }

    /// The least quantity that may settle next, if that is less than the remainder.
    pub fn least_part(&self) -> Option<u64> {
        let pairing = self.pairing.as_ref().filter(|it| it.parts + 1 < MAX_PARTS)?;
        let minimum = self.offer.min_partial?.max(pairing.their_min_partial?);
        let least = self.agreed_terms().least_part(pairing.delivered, minimum);
        (least < self.remainder()).then_some(least)
    }

    /// What the counterparty should know.
    pub fn disclosure(&self) -> Disclosure {
        let stance = match (self.state, self.is_cancel_requested) {
            (InstructionState::Cancelled, _) => Stance::Withdrawn,
            (_, true) => Stance::AsksToCancel,
            (_, false) => Stance::Firm,
        };
        let unmatched = (self.seeks_match() && stance == Stance::Firm)
            .then_some((self.offer.settle_by, self.offer.controls.is_held));
        Disclosure { pairing: self.pairing.as_ref().map(|it| it.id), unmatched, stance }
    }

    pub fn advice(&self) -> Advice {
        let Offer { terms, min_partial, controls, .. } = self.offer.clone();
        let (settle_from, revision) = (controls.start(), controls.revision);
        let (id, disclosure) = (self.id, self.disclosure());
        Advice { id, terms, settle_from, min_partial, revision, disclosure }
    }

    /// Whether the counterparty lacks something that it cannot work out for itself.
    pub fn owes_advice(&self) -> bool {
        let (told, known) = (self.told, self.disclosure());
        let knows_pairing = told.pairing == known.pairing;
        let was_firm = !knows_pairing || told.stance == Stance::Firm;
        let may_go_on = !self.state.is_final() || known.stance == Stance::Withdrawn;
        match (told.unmatched, known.unmatched) {
            (_, Some(_)) if self.allege_at.is_none() => true,
            (Some(_), _) => told.unmatched != known.unmatched,
            _ if known.pairing.is_none() || !may_go_on => false,
            _ if was_firm != (known.stance == Stance::Firm) => true,
            // The deliverer has yet to learn the receiver's `min_partial`.
            _ => {
                !knows_pairing
                    && self.state == InstructionState::Pending
                    && self.least_part().is_some()
            }
        }
    }

    /// Takes over the state of its instruction, which is open. That of a remainder begins as unmatched.
    pub fn follow(
        &mut self,
        state: InstructionState,
        waiting_for: Vec<Obstacle>,
        protocol: Protocol,
    ) {
        (self.state, self.waiting_for) = (state, waiting_for);
        let is_matched = protocol.allows(Feature::AgreeingEnds) && self.is_matched();
        if state == InstructionState::Unmatched && (is_matched || self.delivered() > 0) {
            self.state = InstructionState::Pending;
            self.waiting_for.retain(|it| !matches!(it, Obstacle::NotInstructed(_)));
            self.waiting_for.extend(self.waiting_for.is_empty().then_some(Obstacle::Others));
        }
    }

    pub fn status(&self, serial: Serial, offset: Offset) -> OfferStatus {
        OfferProgress::of(self, serial, offset).into_status(self)
    }
}

impl Advice {
    /// It is zero unless the offer awaits a match.
    pub fn settle_by(&self) -> Offset {
        self.disclosure.unmatched.map_or(Offset::ZERO, |(settle_by, _)| settle_by)
    }

    /// As the party to which it is addressed sees it.
    pub fn status(&self, serial: Serial, offset: Offset, is_withdrawn: bool) -> OfferStatus {
        let terms = self.terms.mirrored();
        let is_held = self.disclosure.unmatched.is_some_and(|(_, hold)| hold);
        let mut waiting_for = vec![Obstacle::NotInstructed(terms.party.clone())];
        waiting_for.extend(is_held.then(|| Obstacle::Hold(terms.counterparty.clone())));
        waiting_for.retain(|_| !is_withdrawn);
        OfferStatus {
            offset,
            number: serial.0,
            reference: None,
            note: Default::default(),
            terms,
            tolerance: 0,
            min_partial: self.min_partial,
            settle_by: self.settle_by(),
            controls: Controls {
                settle_from: self.settle_from.at,
                settle_on: self.settle_from.on,
                ..Controls::default()
            },
            state: InstructionState::Alleged,
            waiting_for,
            is_failing: false,
            is_cancel_requested: false,
            is_withdrawn,
            settled_quantity: 0,
            settled_cash: 0,
            settlements: Vec::new(),
            near_misses: Vec::new(),
            counterparty_settle_by: None,
        }
    }
}

/// All of an offer that its party can change, as it is to be from the revision in `controls` on.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferChange {
    pub controls: Controls,
    /// From format 6, a notice may have [`Self::SAME_DEADLINE`].
    pub settle_by: Offset,
    pub is_cancel_requested: bool,
}

impl OfferChange {
    pub(crate) fn standing(record: &OfferRecord) -> Self {
        let Offer { controls, settle_by, .. } = record.offer;
        Self { controls, settle_by, is_cancel_requested: record.is_cancel_requested }
    }
}
