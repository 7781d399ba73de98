//! The rows of settlement dates, holds and priorities. An instruction that uses none has none of them.

use std::fmt;
use std::marker::PhantomData;

use ledger::{Controls, Date, Hours, Offset, Priority, StoredTime, TradeKey, Until, Window};
use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize};

use crate::state::schema::{Resource, Shortfall};
use crate::state::table::Key;

/// What the record of an instruction also holds, once it has a control or has been amended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ControlRecord {
    pub controls: Controls,
    /// When the party's own date lets it settle. The node's vote goes by this.
    pub window: Window,
    /// A retry of the first call gives these controls, and this deadline if that has been amended.
    pub first_controls: Controls,
    pub first_deadline: Option<Offset>,
    /// A release from before this offset has an earlier expiry, and does not count.
    pub extended_at: Offset,
    /// An allegement from before this offset has another hold or deadline.
    pub retimed_at: Offset,
    pub owes_allegement: bool,
    pub rank: Rank,
    /// What it adds to [`HIGH_NEEDS`](crate::state::schema::HIGH_NEEDS), in the window of its rank.
    pub high_needs: Vec<Shortfall>,
    /// The party's coordination was given with `netting`.
    pub coordinates_netting: bool,
    /// This is the request of the netting batch that has it in flight.
    pub batch: Option<Offset>,
    /// For the remainder of an offer, from format 6 on. This must stay the last field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub first_filed_at: Option<Offset>,
}

/// What an allegement says of its sender's controls. A priority is never told.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "StoredTiming", into = "StoredTiming")]
pub struct Timing {
    pub settle_from: Option<Offset>,
    pub settle_on: Option<Date>,
    pub until: Until,
    pub is_held: bool,
    /// How far the sender had read. An allegement replaces none that is newer.
    pub as_of: Offset,
}

impl Timing {
    pub fn of(
        Controls { settle_from, settle_on, until, is_held, .. }: Controls,
        as_of: Offset,
    ) -> Self {
        Self { settle_from, settle_on, until: until.of_date(), is_held, as_of }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredTiming(StoredTime<(Option<Date>, Until)>, bool, Offset);

impl From<Timing> for StoredTiming {
    fn from(Timing { settle_from, settle_on, until, is_held, as_of }: Timing) -> Self {
        Self(StoredTime::new(settle_from, (settle_on, until)), is_held, as_of)
    }
}

impl From<StoredTiming> for Timing {
    fn from(StoredTiming(times, is_held, as_of): StoredTiming) -> Self {
        let (settle_from, (settle_on, until)) = times.into_parts();
        Self { settle_from, settle_on, until, is_held, as_of }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Retiming {
    pub next_at: Offset,
    /// It must be over by then.
    pub due_by: Offset,
    pub place: RetimingPlace,
    /// A suspension has begun or ended, so each instruction's standing is reviewed too.
    pub reviews_standings: bool,
}

/// The key of the next row.
#[derive(Clone, Serialize, Deserialize)]
pub enum RetimingPlace {
    Timers(Vec<u8>),
    Offers(Vec<u8>),
}

/// Where an instruction stands among those that wait for the same funds.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    pub priority: Priority,
    /// It has the latest date that the node has heard of.
    pub window: Window,
    /// It is high, matched and not held, so no other passes it for lack of funds.
    pub blocks: bool,
}

/// Since when an instruction has been due, and since when it has been there. The least goes first.
pub type Seniority = (Offset, Offset);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contention {
    /// There is one for all that the instruction needs, whether or not it lacks that.
    pub places: Vec<(Resource, WaitKey)>,
    /// When it last left a waitlist.
    pub turn_at: Offset,
    /// Since when it could have settled, but for its date.
    pub ready_at: Offset,
}

/// A contender's place, by when its chance begins.
pub type Chance = ((Resource, Lane), Offset, WaitKey);

impl Contention {
    pub fn chance(&self, resource: &Resource, place: &WaitKey) -> Chance {
        ((resource.clone(), place.lane()), self.ready_at.max(place.from), place.clone())
    }
}

/// A waitlist has one of these for each priority and each kind of hours.
pub type Lane = (Priority, Hours);

/// A place in a waitlist. Within a lane, and among the heads of lanes, the least goes first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitKey {
    pub priority: Priority,
    /// It gets no turn before this.
    pub from: Offset,
    /// This is zero for an unspecified priority, so that the need decides.
    pub filed_at: Offset,
    pub need: u128,
    pub key: TradeKey,
    pub hours: Hours,
    pub blocks: bool,
}

impl WaitKey {
    pub fn new(rank: Rank, filed_at: Offset, need: u128, key: TradeKey) -> Self {
        let Rank { priority, window: Window { from, hours }, blocks } = rank;
        let filed_at = if priority == Priority::Unspecified { Offset::ZERO } else { filed_at };
        Self { priority, from: from.max(filed_at), filed_at, need, key, hours, blocks }
    }

    /// The place of an instruction without a date or a priority.
    pub fn unranked((need, key): (u128, TradeKey)) -> Self {
        Self::new(Rank::default(), Offset::ZERO, need, key)
    }

    pub fn lane(&self) -> Lane {
        (self.priority, self.hours)
    }
}

impl Key for Priority {
    fn write(&self, bytes: &mut Vec<u8>) {
        (*self as u8).write(bytes)
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let all = [Self::High, Self::Normal, Self::Unspecified, Self::Low];
        all.get(usize::from(u8::read(bytes)?)).copied()
    }
}

impl Key for Hours {
    fn write(&self, bytes: &mut Vec<u8>) {
        (*self as u8).write(bytes)
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Self::ALL.get(usize::from(u8::read(bytes)?)).copied()
    }
}

/// The lane comes first, so that the rows of each are together.
impl Key for WaitKey {
    fn write(&self, bytes: &mut Vec<u8>) {
        (self.lane(), (self.from, self.filed_at, self.need)).write(bytes);
        self.key.write(bytes);
        u8::from(self.blocks).write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let ((priority, hours), (from, filed_at, need), key) = Key::read(bytes)?;
        Some(Self { priority, from, filed_at, need, key, hours, blocks: u8::read(bytes)? != 0 })
    }
}

/// One sum for each kind of [`Hours`].
pub type SumsByHours = [u128; 3];

/// What the instructions that [block](Rank::blocks) others need of one resource.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HighNeeds {
    /// The sums of those whose dates are no later than `through`.
    pub due: SumsByHours,
    pub through: Offset,
    /// None of the rest has an earlier date than this. It is `None` if there are no others.
    pub next: Option<Offset>,
}

/// Reads the last field of a row, which is written only if it is set. So a row without it has the
/// form that it has in format 4. Such a row can be a part of another only at its end.
pub fn trailing<'de, D, T>(deserializer: D) -> Result<Option<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    struct Field<'a, T>(&'a mut bool, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Field<'_, T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a field that is set, or the end of the row")
        }

        fn visit_some<D: Deserializer<'de>>(self, field: D) -> Result<T, D::Error> {
            *self.0 = true;
            T::deserialize(field)
        }
    }

    let mut is_set = false;
    let field = deserializer.deserialize_option(Field(&mut is_set, PhantomData));
    is_set.then_some(field).transpose()
}
