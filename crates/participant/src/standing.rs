//! An instruction's standing among those of its party, and what that lets it spend.
//!
//! **Invariant:** no instruction takes what an earlier one of high priority *collects*, and one that does not
//! collect comes after all that do. Nor does a low one take what those of normal priority or of none *claim*. Votes, waitlists, netting and queries all ask [`Collected::kept_from`], so
//! none of them offers what another refuses. It is a function of the log.
//!
//! **Invariant:** claims that a lifted [bar](crate::core::bars) has yet to wake have no place in their rank. So until they
//! have, every spender of that rank counts as its last, and spends only if the funds cover the whole rank.

use base::version::Feature;
use ledger::{Hours, Offset, Priority, TradeKey, Window};
use store::{Read, StoreError, Transaction};

use crate::bars;
use crate::state::collectors::Collectors;
use crate::state::context::Context;
use crate::state::high_needs;
use crate::state::legacy::collectors as earlier;
use crate::state::schema::{
    DEMANDS, InstructionKey, InstructionRecord, NORMAL_CLAIMS, Rank, Resource, STOPS, Seniority,
    Shortfall, Unlisted, WaitKey,
};

const FIRST: Seniority = (Offset::ZERO, Offset::ZERO);
const NORMAL: Seniority = (Offset::MAX, Offset::ZERO);
const LOW: Seniority = (Offset::MAX, Offset::MAX);
/// More than any account holds, with room to add to it.
const EVERYTHING: u128 = 1 << 120;

/// [`MatchState::standing`](crate::matching::MatchState::standing) works it out, and the core stores it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Standing {
    pub rank: Rank,
    /// Its age counts from this offset.
    pub since: Offset,
    /// What it keeps from the others while its window is open.
    pub collects: Vec<Shortfall>,
}

impl Standing {
    pub fn stored(life: &InstructionRecord) -> Self {
        let (rank, collects) =
            life.control.as_ref().map(|it| (it.rank, it.high_needs.clone())).unwrap_or_default();
        Self { rank, since: life.since(), collects }
    }

    /// A request shows the instruction to be matched, even if no allegement has yet.
    pub fn in_request(life: &InstructionRecord) -> Self {
        let (mut this, priority) = (Self::stored(life), life.controls().priority);
        (this.rank.priority, this.rank.blocks) = (priority, priority == Priority::High);
        this
    }

    /// Adds what it claims, which must not be kept from itself or from a low one that it spends with, nor be counted beside its reservation.
    pub fn with_claim(mut self, db: &dyn Read, case: &InstructionKey) -> Result<Self, StoreError> {
        if self.rank.priority.is_normal()
            && let Some((_, needs)) = NORMAL_CLAIMS.get(db, case)?
        {
            self.collects = needs;
        }
        Ok(self)
    }

    pub fn is_low(&self) -> bool {
        self.rank.priority == Priority::Low
    }

    /// A place in a waitlist tells all that decides what its instruction may spend.
    pub fn at(&WaitKey { priority, from, filed_at, hours, blocks, .. }: &WaitKey) -> Self {
        let rank = Rank { priority, window: Window { from, hours }, blocks };
        Self { rank, since: filed_at, collects: Vec::new() }
    }

    /// For one that does not collect.
    pub fn with_priority(priority: Priority) -> Self {
        Self { rank: Rank { priority, ..Rank::default() }, ..Self::default() }
    }

    pub fn place(&self, need: u128, key: &TradeKey) -> WaitKey {
        WaitKey::new(self.rank, self.since, need, key.clone())
    }

    /// Until format 6, high priorities keep nothing from each other.
    fn seniority(&self, context: &Context) -> Seniority {
        match context.protocol().allows(Feature::Standing) {
            true if self.rank.blocks => (self.rank.window.from.max(self.since), self.since),
            false if self.rank.priority == Priority::High => FIRST,
            _ if self.is_low() => LOW,
            _ => NORMAL,
        }
    }

    pub fn may_have_to_give_way(&self, context: &Context) -> bool {
        self.seniority(context) != FIRST
    }

    /// Adds what it collects to the sums, or takes that away if the `sign` is negative.
    pub fn count(
        &self,
        db: &mut Transaction,
        context: &Context,
        sign: i128,
        now: Offset,
    ) -> Result<(), StoreError> {
        let place = (self.rank.window.hours, self.seniority(context));
        for (resource, need) in &self.collects {
            let need = sign * need.cast_signed();
            high_needs::HIGH.add(db, resource, self.rank.window, need, now)?;
            if context.is_revised() {
                earlier::move_one(db, resource, place)?;
                Collectors(resource).add(db, place, need)?;
                if Collected::of(db, context, resource, now)?.in_earlier_rows()? > 0 {
                    earlier::move_some(db, resource)?;
                }
            }
        }
        if context.is_revised() { Ok(()) } else { self.count_by_seniority(db, context, sign) }
    }

    /// Until format 8.
    pub fn count_by_seniority(
        &self,
        db: &mut Transaction,
        context: &Context,
        sign: i128,
    ) -> Result<(), StoreError> {
        let is_kept = context.protocol().allows(Feature::Standing);
        for (resource, need) in self.collects.iter().filter(|_| is_kept) {
            let place = (self.rank.window.hours, self.seniority(context));
            earlier::add(db, resource, place, sign * need.cast_signed())?;
        }
        Ok(())
    }
}

/// What a party's higher priorities keep of one resource at one offset.
#[derive(Clone, Copy)]
pub struct Collected<'a> {
    db: &'a dyn Read,
    context: &'a Context,
    resource: &'a Resource,
    now: Offset,
    /// By those of high priority.
    pub in_all: u128,
    unwoken: Unwoken,
}

/// What the instructions need that have yet to be woken, for each rank in which some are due.
#[derive(Clone, Copy, Default)]
struct Unwoken {
    high: Option<u128>,
    normal: Option<u128>,
    low: Option<u128>,
}

impl Unwoken {
    fn of(&mut self, priority: Priority) -> &mut Option<u128> {
        match priority {
            Priority::High => &mut self.high,
            Priority::Normal | Priority::Unspecified => &mut self.normal,
            Priority::Low => &mut self.low,
        }
    }
}

impl<'a> Collected<'a> {
    pub fn of(
        db: &'a dyn Read,
        context: &'a Context,
        resource: &'a Resource,
        now: Offset,
    ) -> Result<Self, StoreError> {
        let in_all = match context.may_have_high_needs {
            true => high_needs::HIGH.sum(db, context, resource, now)?,
            false => 0,
        };
        let mut unwoken = Unwoken::default();
        for group in bars::going_on(db, context, resource)? {
            let rank = unwoken.of(group.priority);
            let sum = high_needs::STOPPED.sum(db, context, &(resource.clone(), group), now)?;
            *rank = Some(rank.unwrap_or(0) + sum).filter(|it| *it > 0);
        }
        if context.unlisted == Some(Unlisted::MayGoOn) {
            unwoken.high = Some(EVERYTHING);
        }
        Ok(Self { db, context, resource, now, in_all, unwoken })
    }

    /// For an instruction that may be among those that have yet to be woken. It still counts as the last of its rank.
    pub fn without_stop_of(mut self, case: &InstructionKey) -> Result<Self, StoreError> {
        let Self { db, context, resource, now, .. } = self;
        if let Some((group, (window, needs))) = STOPS.get(db, case)?.and_then(|it| it.claim)
            && let Some((_, need)) = needs.iter().find(|(it, _)| it == resource)
            && context.calendar().allows(window, now)
            && bars::going_on(db, context, resource)?.contains(&group)
            && let Some(sum) = self.unwoken.of(group.priority)
        {
            *sum = high_needs::changed(*sum, -need.cast_signed())?;
        }
        Ok(self)
    }

    /// Whether one of that priority spends only if the funds cover its whole rank.
    pub fn is_last_of_rank(mut self, priority: Priority) -> bool {
        self.unwoken.of(priority).is_some()
    }

    /// What must be left after these have spent from the resource together.
    pub fn kept_from(&self, spenders: &[&Standing]) -> Result<u128, StoreError> {
        let collected = match self.last_of(spenders) {
            _ if self.in_all == 0 => 0,
            FIRST => 0,
            NORMAL | LOW => self.in_all,
            seniority => self.ahead_of(seniority)?,
        };
        Ok(match collected + self.claimed_from(spenders)? {
            0 => 0,
            ahead => {
                ahead.saturating_sub(spenders.iter().map(|it| self.kept_by(it, spenders)).sum())
            }
        })
    }

    /// By normal ones, and by those that have yet to be woken.
    fn claimed_from(&self, spenders: &[&Standing]) -> Result<u128, StoreError> {
        let Self { db, context, resource, now, unwoken, .. } = *self;
        let mut sum = unwoken.high.unwrap_or(0);
        if self.last_of(spenders) == LOW {
            sum += high_needs::NORMAL.sum(db, context, resource, now)?;
            sum += unwoken.normal.unwrap_or(0);
        }
        // Low ones have no sum of their own, and that of all contenders is no less.
        if let Some(low) = unwoken.low.filter(|_| spenders.iter().any(|it| it.is_low())) {
            sum += low + DEMANDS.get(db, resource)?.unwrap_or(0);
        }
        Ok(sum)
    }

    /// Whether what is [kept](Self::kept_from) from these is `spare`. It asks for no order if all that is collected is.
    pub fn lets_spend(
        &self,
        spenders: &[&Standing],
        is_spare: impl Fn(u128) -> Result<bool, StoreError>,
    ) -> Result<bool, StoreError> {
        let most = self.in_all + self.claimed_from(spenders)?;
        Ok(is_spare(most)? || most > 0 && is_spare(self.kept_from(spenders)?)?)
    }

    /// What one instruction keeps from these.
    pub fn kept_by(&self, keeper: &Standing, spenders: &[&Standing]) -> u128 {
        let counts = || {
            keeper.seniority(self.context) < self.last_of(spenders)
                && self.context.calendar().allows(keeper.rank.window, self.now)
        };
        let need = keeper.collects.iter().find(|(it, _)| it == self.resource && counts());
        need.map_or(0, |(_, need)| *need)
    }

    fn last_of(&self, spenders: &[&Standing]) -> Seniority {
        let seniority = |it: &&Standing| match self.unwoken.normal {
            Some(_) if it.rank.priority.is_normal() => LOW,
            _ => it.seniority(self.context),
        };
        spenders.iter().map(seniority).max().unwrap_or(FIRST)
    }

    fn ahead_of(&self, seniority: Seniority) -> Result<u128, StoreError> {
        let (split, due) = (seniority.min(self.due()), self.due());
        let of_earlier = match self.in_earlier_rows()? {
            0 => 0,
            sum => earlier::ahead_of(self.db, self.resource, self.open(), (split, due), sum)?,
        };
        Ok(of_earlier + self.in_tree_before(split)?)
    }

    /// What those collect that have been counted before format 8.
    fn in_earlier_rows(&self) -> Result<u128, StoreError> {
        Ok(self.in_all.saturating_sub(self.in_tree_before(self.due())?))
    }

    fn in_tree_before(&self, end: Seniority) -> Result<u128, StoreError> {
        let sums = Collectors(self.resource).ahead_of(self.db, end)?;
        Ok(self.open().map(|it| sums[it as usize]).sum())
    }

    /// All whose dates have come are ahead of this.
    fn due(&self) -> Seniority {
        (self.now, Offset::MAX)
    }

    fn open(&self) -> impl Iterator<Item = Hours> + Clone {
        Hours::ALL.into_iter().filter(|it| self.context.calendar().is_open(*it, self.now))
    }
}
