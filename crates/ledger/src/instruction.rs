//! Instructions and coordinations, and their life as a party's back office sees it.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use base::FlatSet;
use serde::{Deserialize, Serialize};

use crate::trade::check_legs;
use crate::{Code, Controls, Instrument, Leg, MAX_LEGS, Offset, Outcome, Party, Problem, TradeKey};

/// After this many aborted attempts, an instruction with a settle-by time has expired. In format 4 it has failed.
pub const MAX_ATTEMPTS: u8 = 100;
/// A sender and a receiver for each leg.
pub const MAX_SIDES: usize = 2 * MAX_LEGS;
const MAX_SECRET_BYTES: usize = 256;

/// One party's side of a trade that nobody knows as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    pub party: Party,
    pub key: TradeKey,
    /// Every leg that the party sends or receives, in any order.
    pub legs: Vec<Leg>,
    /// With these, it commits only in a trade of exactly those sides, all of which name the same.
    pub sides: Option<Sides>,
}

/// Who is in a whole trade, as one of its sides understands it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides {
    /// Every party that sends or receives.
    pub parties: BTreeSet<Party>,
    pub secret: SidesSecret,
}

/// The sides, with no secret.
impl FromIterator<Party> for Sides {
    fn from_iter<I: IntoIterator<Item = Party>>(parties: I) -> Self {
        Self { parties: parties.into_iter().collect(), secret: SidesSecret::default() }
    }
}

/// Text that all sides give alike, and that may be empty. It keeps a coordinator from confirming a
/// guess at their names. Its `Debug` hides it, so that it cannot slip into a log.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SidesSecret(String);

impl SidesSecret {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for SidesSecret {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        if text.len() > MAX_SECRET_BYTES {
            return Err(Problem::new(Code::TooLarge, "The sides' secret has at most 256 bytes"));
        }
        Ok(Self(text.into()))
    }
}

impl fmt::Debug for SidesSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SidesSecret({} bytes)", self.0.len())
    }
}

fn check_side_count(sides: &BTreeSet<Party>) -> Result<(), Problem> {
    match sides.len() {
        0 => Err(Problem::new(Code::InvalidRequest, "There must be at least one side")),
        1..=MAX_SIDES => Ok(()),
        _ => Err(Problem::new(Code::TooLarge, "A trade has at most 128 sides")),
    }
}

impl Instruction {
    pub fn check(&self) -> Result<(), Problem> {
        if !self.legs.iter().all(|leg| leg.has_side(&self.party)) {
            let rule = "An instruction holds only legs that its party sends or receives";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        if let Some(Sides { parties, .. }) = &self.sides {
            let mut own = self.legs.iter().flat_map(|leg| [&leg.sender, &leg.receiver]);
            if let Some(missing) = own.find(|side| !parties.contains(side)) {
                let what = format!("The sides leave out {missing}, which sends or receives a leg");
                return Err(Problem::new(Code::InvalidRequest, what));
            }
            check_side_count(parties)?;
        }
        check_legs(&self.legs)
    }

    pub fn counterparties(&self) -> FlatSet<&Party> {
        let sides = self.legs.iter().flat_map(|leg| [&leg.sender, &leg.receiver]);
        sides.filter(|side| **side != self.party).collect()
    }

    /// All that this side may show to `other`: nothing, unless that is a counterparty.
    pub fn legs_with(&self, other: &Party) -> Vec<Leg> {
        let shared = self.legs.iter().filter(|leg| *other != self.party && leg.has_side(other));
        let mut legs = Vec::from_iter(shared.cloned());
        legs.sort();
        legs
    }

    /// Whether `legs` are exactly this instruction's, each as often, in whatever order.
    pub fn matches<'a>(&self, legs: impl Iterator<Item = &'a Leg>) -> bool {
        let (mut ours, mut theirs) = (Vec::from_iter(&self.legs), Vec::from_iter(legs));
        ours.sort();
        theirs.sort();
        ours == theirs
    }
}

/// All that the coordinator of an instructed trade knows of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coordination {
    pub key: TradeKey,
    /// Every party that sends or receives.
    pub sides: BTreeSet<Party>,
}

impl Coordination {
    pub fn check(&self) -> Result<(), Problem> {
        check_side_count(&self.sides)
    }
}

/// Until when an instruction stands, and what it does about an abort. All sides and the
/// coordinator must choose the same kind, and the earliest of their times counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Term {
    /// It fails at once: it gets one attempt, whose outcome is the instruction's.
    Once(Offset),
    /// It waits, and gets as many attempts as it takes.
    SettleBy(Offset),
}

impl Term {
    /// The last offset at which a trade may be sequenced.
    pub fn end(self) -> Offset {
        let (Self::Once(end) | Self::SettleBy(end)) = self;
        end
    }

    pub fn retries(self) -> bool {
        matches!(self, Self::SettleBy(_))
    }
}

/// An expiry or a settle-by time that a node has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deadline {
    pub at: Offset,
    /// When the node took it.
    pub given_at: Offset,
}

/// An expiry and nothing more.
impl From<Offset> for Term {
    fn from(expires_at: Offset) -> Self {
        Self::Once(expires_at)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InstructionState {
    /// Another party has instructed, and awaits this party's instruction or coordination.
    Alleged,
    /// Nothing has been heard from a counterparty, or it has cancelled.
    Unmatched,
    /// A counterparty has instructed something else.
    Mismatched,
    /// Matched, and not yet settled.
    Pending,
    /// An attempt is sequenced and undecided.
    InFlight,
    Settled,
    /// Its last attempt aborted with this code and there will be no other, or another trade has its id,
    /// or it is [`Self::OVERLOADED`].
    Failed(Code),
    Cancelled,
    Expired,
}

impl InstructionState {
    /// Its time ran out under overload, and its node knows of no other reason why it did not settle.
    pub const OVERLOADED: Self = Self::Failed(Code::OverloadedUntilDeadline);

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Alleged => "alleged",
            Self::Unmatched => "unmatched",
            Self::Mismatched => "mismatched",
            Self::Pending => "pending",
            Self::InFlight => "in flight",
            Self::Settled => "settled",
            Self::Failed(_) => "failed",
            Self::Cancelled => "cancelled",
            Self::Expired => "expired",
        }
    }

    pub fn is_final(self) -> bool {
        matches!(self, Self::Settled | Self::Failed(_) | Self::Cancelled | Self::Expired)
    }
}

/// One thing that stands between an instruction and its settlement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    NotInstructed(Party),
    InstructedOtherwise(Party),
    CancelledBy(Party),
    /// The party's own holdings do not cover its legs. It is never said of another party.
    Funds(Instrument),
    /// The node that hosts this party is not keeping up. `None` stands for the mediator.
    Node(Option<Party>),
    /// For a coordinator that is no side: this side has instructed, and is not ready. It does not say why.
    Side(Party),
    /// For a side: it has done its part, and the coordinator, or another side, has not.
    Others,
    /// Its turn: the pause after an abort, or room in the log.
    NextAttempt,
    /// Governance has suspended an instrument of the party's own legs.
    InstrumentSuspended(Instrument),
    /// Governance has suspended a side or the coordinator, which may be the party itself.
    PartySuspended(Party),
    /// Governance has suspended the member that hosts this party.
    NodeSuspended(Party),
    /// The latest settlement date that the node knows of, which is this offset, has not come.
    Date(Offset),
    /// The calendar is closed, or is past its cut-off for cash.
    Closed,
    /// This party, which may be the party itself, has put its instruction on hold.
    Hold(Party),
    /// This party has asked to cancel a matched offer.
    CancelRequested(Party),
    /// The coordinator says that some side has cancelled.
    SideCancelled,
    /// The log has been resumed since the party last gave it.
    Frozen,
    /// One of the party's own accounts is closed, or is frozen in this instrument. It is never said of another party.
    Account(crate::Account),
    /// An instrument of the party's own legs has matured, so they can never settle.
    Matured(Instrument),
}

impl Obstacle {
    /// A freeze of an account is a private one.
    pub fn is_suspension(&self) -> bool {
        matches!(
            self,
            Self::InstrumentSuspended(_)
                | Self::PartySuspended(_)
                | Self::NodeSuspended(_)
                | Self::Account(_)
                | Self::Matured(_)
        )
    }

    /// Whether it keeps an instruction from being matched.
    pub fn is_disagreement(&self) -> bool {
        self.is_objection() || matches!(self, Self::NotInstructed(_))
    }

    /// Whether another party has said no, as against having said nothing yet.
    pub fn is_objection(&self) -> bool {
        matches!(self, Self::InstructedOtherwise(_) | Self::CancelledBy(_) | Self::SideCancelled)
    }
}

/// To follow "waiting for".
impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotInstructed(party) => write!(f, "{party} to instruct"),
            Self::InstructedOtherwise(party) => write!(f, "{party}, which instructed otherwise"),
            Self::CancelledBy(party) => write!(f, "{party}, which has cancelled"),
            Self::SideCancelled => write!(f, "another side, which has cancelled"),
            Self::Frozen => {
                write!(f, "its party to give it again, as the resumed log has frozen it")
            }
            Self::Account(it) => {
                write!(
                    f,
                    "its account {}, which is frozen or closed for {}",
                    it.name(),
                    it.instrument
                )
            }
            Self::Matured(it) => write!(f, "{it}, which has matured"),
            Self::Funds(instrument) => write!(f, "its own {instrument}"),
            Self::Node(Some(party)) => write!(f, "the node of {party}"),
            Self::Node(None) => write!(f, "the mediator"),
            Self::Side(party) => write!(f, "{party} to be ready"),
            Self::NextAttempt => write!(f, "its next attempt"),
            Self::Others => write!(f, "the coordinator or another side"),
            Self::InstrumentSuspended(it) => write!(f, "{it}, which is suspended"),
            Self::PartySuspended(party) => write!(f, "{party}, which is suspended"),
            Self::NodeSuspended(party) => write!(f, "the node of {party}, which is suspended"),
            Self::Date(_) => write!(f, "its settlement date"),
            Self::Closed => write!(f, "the next business day to open"),
            Self::Hold(party) => write!(f, "{party} to release its hold"),
            Self::CancelRequested(party) => write!(f, "{party}, which has asked to cancel"),
        }
    }
}

/// What one party's node tells another's: the legs between those two, as the first instructed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allegement {
    /// When it arrived, or was withdrawn.
    pub offset: Offset,
    pub key: TradeKey,
    pub from: Party,
    /// None for a mere coordinator, and none once it is withdrawn.
    pub legs: Vec<Leg>,
    /// It has legs, and the node had no room to show them. It matches all the same.
    pub omits_legs: bool,
    pub term: Term,
    pub settle_from: Option<Offset>,
    /// The dates that its party gave, if any.
    pub settle_on: Option<crate::Date>,
    pub until: crate::Until,
    pub is_held: bool,
    /// Its instruction names the trade's sides. Which they are is not told.
    pub names_sides: bool,
    pub is_withdrawn: bool,
}

/// A party's own instruction or coordination has entered a state, or now waits for something else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstructionChange {
    pub offset: Offset,
    pub key: TradeKey,
    pub state: InstructionState,
    pub waiting_for: Vec<Obstacle>,
}

/// One try at settling an instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub requested_at: Offset,
    /// With its offset. `None` while it is in flight.
    pub outcome: Option<(Outcome, Offset)>,
}

/// Nodes tell each other of an expiry as it happens, and this leaves time for a change of the sequencers' leader.
const EXPIRY_IS_TOLD_WITHIN: std::time::Duration = std::time::Duration::from_secs(5);

/// The last offset at which an instruction with these attempts takes another party's word that its time ran out at `deadline`.
/// So a day's fails are final once the log is past this, whichever nodes are down.
pub fn last_word_of_expiry(deadline: Offset, attempts: &[Attempt]) -> Offset {
    match attempts.iter().rfind(|it| it.requested_at <= deadline).map(|it| it.outcome) {
        Some(None) => Offset::MAX,
        Some(Some((_, decided_at))) => deadline.max(decided_at).plus(EXPIRY_IS_TOLD_WITHIN),
        None => deadline.plus(EXPIRY_IS_TOLD_WITHIN),
    }
}

/// All that one party has to do with one id of one coordinator: as a side, as the coordinator, or both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InstructionStatus {
    /// The offset that this answer reflects.
    pub offset: Offset,
    pub party: Party,
    pub key: TradeKey,
    pub state: InstructionState,
    /// The party's own, unless they are older than the node's history.
    pub legs: Vec<Leg>,
    /// Those that the party coordinates with a settle-by time, or else those that its instruction names.
    pub sides: BTreeSet<Party>,
    /// The party's own. One that has only been alleged has none.
    pub term: Option<Term>,
    /// When the party's instruction, or else its coordination, was sequenced.
    pub filed_at: Option<Offset>,
    pub controls: Controls,
    /// It is still open after the first cut-off that followed its settlement date.
    pub is_failing: bool,
    pub waiting_for: Vec<Obstacle>,
    pub allegements: Vec<Allegement>,
    /// Oldest first. All but the last have aborted.
    pub attempts: Vec<Attempt>,
    pub obligation: Obligation,
}

/// What the party owed under an instruction, and when. Nothing that happens later changes what it says of the past.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Obligation {
    /// The latest of the sides' dates, by the offset from which the node knew it. Before the first, it was the party's own.
    pub dates: Vec<(Offset, Offset)>,
    /// If its time ran out before its own deadline, by another party's.
    pub earliest_deadline: Option<Offset>,
    /// The same, if the [word](last_word_of_expiry) came too late for the statement of that day.
    pub late_deadline: Option<Offset>,
    /// Only an offer's instruction has it. It is [`Self::NEVER`] while that has not matched.
    pub unmatched_until: Option<Offset>,
    /// If only a part has settled, these are the legs that were due until then.
    pub instructed_legs: Vec<Leg>,
    /// If its cancellation repeats one from a history that was given up, the offset of that.
    pub first_cancelled_at: Option<Offset>,
    /// That of the offer whose instruction it is.
    pub offer_reference: Option<crate::Reference>,
    /// The [disagreements](Obstacle::is_disagreement) from each offset on. Before the first, only the history has them.
    pub disagreements: Vec<(Offset, Vec<Obstacle>)>,
    /// If the node has heard from several sides, each one's own date, by the offset from which it knew that. Zero is none.
    pub side_dates: Vec<(Offset, Party, Offset)>,
}

impl Obligation {
    pub const NEVER: Offset = crate::timeline::FOR_EVER;

    pub fn disagreements_at(&self, at: Offset) -> Option<&[Obstacle]> {
        self.disagreements.iter().rfind(|(since, _)| *since <= at).map(|(_, it)| &it[..])
    }

    /// Whether that side's own date is known to have come by that offset.
    pub fn was_due_for(&self, side: &Party, at: Offset) -> bool {
        let known = self.side_dates.iter().rfind(|(since, it, _)| *since <= at && it == side);
        known.is_some_and(|(.., date)| *date <= at)
    }
}

impl InstructionStatus {
    /// Whether it had been given by that offset, and had matched if it is an offer's.
    pub fn was_owed(&self, at: Offset) -> bool {
        self.filed_at.is_some_and(|it| it <= at)
            && self.obligation.unmatched_until <= Some(at)
            && self.obligation.first_cancelled_at.is_none_or(|it| at < it)
    }

    /// Whether the trade's date had come by that offset. An offer without one is due at once.
    pub fn was_due(&self, at: Offset) -> bool {
        let known = self.obligation.dates.iter().rfind(|(since, _)| *since <= at);
        let date = known.map(|(_, date)| *date).or(self.controls.settle_from);
        date.map_or(self.obligation.unmatched_until.is_some(), |it| it <= at)
    }

    /// The deadline by which statements go. One that had passed before anything was owed does not count.
    pub fn deadline(&self) -> Offset {
        let counts = |it: &Offset| self.was_owed(Offset(it.0.saturating_sub(1)));
        let earliest = self.obligation.earliest_deadline.filter(counts);
        earliest.or(self.term.map(|it| it.end())).unwrap_or(Offset::MAX)
    }

    /// Whether its end is a fail of the date that follows the offset `opening`. One that was out of time
    /// by that close is a fail of the day before, which lists it as unsettled if the word came late.
    pub fn fails_after(&self, opening: Offset) -> bool {
        let close = Offset(opening.0 + 1);
        let was_unsettled = self.was_owed(opening) && self.was_due(opening);
        close < self.deadline()
            && !(was_unsettled && self.obligation.late_deadline.is_some_and(|it| it <= close))
    }

    pub fn instructed_legs(&self) -> &[Leg] {
        Some(&self.obligation.instructed_legs).filter(|it| !it.is_empty()).unwrap_or(&self.legs)
    }
}
