//! Turns for the instructions that lack funds, paced by a delay-based window, as in TCP Vegas.
//!
//! Each account or lot has a waitlist on the disk. A credit, a date or the calendar *stirs* it, and its
//! instructions then get *turns* for as long as the holdings cover them and the turns still out. A turn
//! ends with its attempt's outcome. So a million that wait cost nothing until funds come, a small credit
//! wakes few of them, and a large one wakes them no faster than the ledger decides trades promptly.
//!
//! The window is only for those that have had time to pile up. One that was filed with no time to spare has just
//! passed admission control, and would expire if it were paced again. A dated turn leaves the window once the log has
//! its release, and keeps its funds. Its other sides stand in waitlists of their own, so its outcome may be far off.
//!
//! **Invariant:** this decides only *when* something is sent, as the rest of the scheduler does.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base::Bound;
use hashbrown::HashMap;
use ledger::{Hours, Offset, Priority};
use store::{Read, StoreError};

use crate::Context;
use crate::matching::{PATIENCE, largest_part};
use crate::netting::{Book, Placing};
use crate::scheduler::delay::Delay;
use crate::scheduler::look::Queued;
use crate::scheduler::netting_order::NettingOrder;
use crate::scheduler::precedence::{GrossSupply, Precedence};
use crate::scheduler::waitlist::{Funds, Next, Waitlist};
use crate::standing::Collected;
use crate::state::earmarks::{Earmark, Earmarks};
use crate::state::schema::{
    InstructionKey, Needs, RANKED_WAITLISTS, Rank, Resource, Shortfall, WAITLISTS, WaitKey,
};

/// A [`Delay`] within this long widens the window, and a longer one narrows it. The second is for dated
/// instructions and those that allow netting, which fall due in great numbers and can give way to all others.
const PROMPT: (Duration, Duration) = (Duration::from_millis(120), Duration::from_millis(80));
/// A release that comes back later than this says nothing about the ledger's load.
const FORGET_AFTER: Duration = Duration::from_secs(3);
/// Turns that may be out at once: the fewest, at first, the most if none ends, and the most.
const WINDOW: (f64, f64, f64, f64) = (4.0, 16.0, 256.0, 2048.0);
/// What a turn adds to the window if the ledger is prompt, and what it takes if not. It depends on whether
/// the turn had an outcome, ran out of patience, or was dated and has been released.
const STEP_IF_DECIDED: Step = Step { wider: 0.125, narrower: 0.5, widest: WINDOW.3 };
const STEP_IF_OVERDUE: Step = Step { wider: 0.125, narrower: 0.25, widest: WINDOW.2 };
const STEP_IF_RELEASED: Step = Step { wider: 0.125, narrower: 0.125, widest: WINDOW.3 };
/// The search for one turn bypasses no more than this many, and goes on after the next batch.
const MAX_BYPASSES: Bound = Bound::window(256, 1);

#[derive(Default)]
struct List {
    waiting: Waitlist,
    netting: NettingOrder,
    is_stirred: bool,
    /// This is its place in [`Waitlists::dates`].
    next_date: Option<Offset>,
    turns_out: u32,
    /// What the turns that are out need in all.
    promised: u128,
    /// Turns may need this many times the holdings. It doubles with each that runs out of patience,
    /// so that those whose counterparties are absent cannot keep the funds from the rest for long.
    overbooking: u128,
    /// These credits have yet to be offered to those that wait.
    unoffered: u128,
    gross_supply: GrossSupply,
    precedence: Option<Precedence>,
    /// This is what [`Earmarks`] has for the list.
    earmark: Earmark,
    saved_for: Option<Priority>,
}

impl List {
    fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.netting.is_empty()
    }

    fn publish(&mut self, resource: &Resource, earmarks: &Earmarks) {
        let amount =
            self.promised + self.unoffered + self.precedence.as_ref().map_or(0, |it| it.need);
        let earmark = Earmark { amount, saved_for: self.saved_for };
        if std::mem::replace(&mut self.earmark, earmark) != earmark {
            earmarks.set(resource, earmark);
        }
    }

    /// Returns the next of those that are no latecomers.
    fn next_in_order(
        &mut self,
        db: &dyn Read,
        resource: &Resource,
        funds: Funds,
        (context, now): (&Context, Offset),
        bypasses: &mut u32,
    ) -> Result<Next, StoreError> {
        loop {
            let next =
                self.waiting.next(db, resource, funds, (context.calendar(), now), bypasses)?;
            match (&next, &self.precedence) {
                (Next::Ready(place), Some(it)) if it.latecomers.contains(place) => {
                    self.waiting.serve(place)
                }
                _ => return Ok(next),
            }
        }
    }

    /// Returns whether that has let any latecomers in.
    fn end_precedence(&mut self) -> bool {
        let latecomers = self.precedence.take().map(|it| it.latecomers).unwrap_or_default();
        let has_any = !latecomers.is_empty();
        latecomers.into_iter().for_each(|place| self.waiting.insert(place));
        has_any
    }

    /// No more turns can be given now, and this one is next among those that were `overtaken`.
    /// It returns whether any latecomers have been let in.
    fn give_precedence(&mut self, overtaken: Option<WaitKey>, now: Offset) -> bool {
        match (overtaken, &mut self.precedence) {
            (Some(place), None) => self.precedence = Some(Precedence::of(&place, now)),
            (Some(place), Some(it)) if place.priority <= it.priority => it.need = place.need,
            _ => return self.end_precedence(),
        }
        false
    }

    /// Takes the one that is ready from its place. It returns `None` if that must wait for the turns that are out.
    fn next(
        &mut self,
        db: &dyn Read,
        book: &mut Book,
        resource: &Resource,
        funds: Funds,
        (context, now): (&Context, Offset),
        bypasses: &mut u32,
    ) -> Result<Option<Next>, StoreError> {
        let party = &resource.account().expect("nothing waits for a label").owner;
        let has_agent = context.keyring.roster().netting_agent.is_some();
        let saves_until = book.on_supply(resource, funds.supply, now).filter(|_| has_agent);
        let usual = loop {
            let place = match self.next_in_order(db, resource, funds, (context, now), bypasses)? {
                Next::Ready(place) => place,
                Next::Unfinished => return Ok(Some(Next::Unfinished)),
                waiting => break waiting,
            };
            let preferred_from =
                match book.placing(db, &(party.clone(), place.key.clone()), context, now)? {
                    Placing::Usual => break Next::Ready(place),
                    _ if *bypasses == 0 => return Ok(Some(Next::Unfinished)),
                    Placing::Ordered { preferred_from } => Some(preferred_from),
                    Placing::Idle => None,
                };
            *bypasses -= 1;
            self.waiting.serve(&place);
            if let Some(preferred_from) = preferred_from {
                self.netting.insert(place.into(), preferred_from, now);
            }
        };
        let unpromised = funds.supply.saturating_mul(self.overbooking).checked_sub(self.promised);
        let for_netting = unpromised.filter(|_| !self.netting.is_empty());
        let available = for_netting.map(|it| Funds { supply: it.min(funds.supply), ..funds });
        let to = |priority| available.map(|it| it.available_to(priority)).transpose();
        let available = to(Priority::Normal)?.zip(to(Priority::Low)?);
        let next_promotion = self.netting.promote(now).unwrap_or(Offset::MAX);
        let saves_until = saves_until.map(|end| end.min(next_promotion));
        let first = |is_saving| available.and_then(|it| self.netting.first(it, is_saving));
        self.saved_for = saves_until.and(first(false)).map(|it| it.priority);
        // Nothing is saved from a payment if one of lower priority would take it instead.
        let outranks =
            |it: &&WaitKey| matches!(&usual, Next::Ready(other) if it.priority < other.priority);
        let netting = first(false).filter(outranks).or_else(|| first(saves_until.is_some()));
        let goes_first =
            |it: &&WaitKey| !matches!(&usual, Next::Ready(other) if other.priority <= it.priority);
        Ok(match (netting.filter(goes_first).cloned(), usual) {
            (Some(place), _) => {
                self.netting.remove(&place);
                Some(Next::Ready(place))
            }
            (None, Next::Ready(place)) => (Some(place.need) <= unpromised).then(|| {
                self.waiting.serve(&place);
                Next::Ready(place)
            }),
            (None, Next::Waiting(date)) => {
                Some(Next::Waiting(date.into_iter().chain(saves_until).min()))
            }
            (None, Next::Unfinished) => Some(Next::Unfinished),
        })
    }
}

struct Step {
    wider: f64,
    narrower: f64,
    widest: f64,
}

struct Turn {
    is_dated: bool,
    /// It is dated, or allows netting.
    gives_way: bool,
    began_at: Offset,
    /// `None` once it has run out of patience with no attempt.
    promise: Option<Shortfall>,
    has_attempt: bool,
    is_in_window: bool,
    /// Its trade needs a silent member or is barred, so it leaves the window as soon as it has left its place.
    expects_no_attempt: bool,
    /// Its attempt began without one, so it only keeps the funds.
    is_implied: bool,
}

pub struct Waitlists {
    /// Whatever goes through this or [`Self::turns`] sorts what it finds.
    lists: HashMap<Resource, Box<List>>,
    pub earmarks: Arc<Earmarks>,
    /// These places have no rows. Each lasts until its case changes or has its next look. It is never iterated.
    queued: HashMap<InstructionKey, Queued>,
    /// When each list next has an instruction whose date comes.
    dates: BTreeSet<(Offset, Resource)>,
    /// When the calendar next opens or closes. All lists are stirred then.
    calendar_changes_at: Option<Offset>,
    /// They take turns in rotation.
    stirred: VecDeque<Resource>,
    turns: HashMap<InstructionKey, Turn>,
    /// How many of those are in the window.
    turns_out: u32,
    window: f64,
    /// About how many attempts that needed no turn have ended in the last [`PATIENCE`], since the last dated turn.
    least_window: f64,
    delay: Delay,
    review_at: Offset,
    /// While the window keeps some from their turns: since when it has.
    full_since: Option<Offset>,
}

impl Waitlists {
    pub(super) fn new() -> Self {
        Self {
            lists: HashMap::new(),
            earmarks: Arc::default(),
            queued: HashMap::new(),
            dates: BTreeSet::new(),
            calendar_changes_at: Some(Offset::ZERO),
            stirred: VecDeque::new(),
            turns: HashMap::new(),
            turns_out: 0,
            window: WINDOW.1,
            least_window: 0.0,
            delay: Delay::default(),
            review_at: Offset::ZERO,
            full_since: None,
        }
    }

    /// Reads one row of each list.
    pub fn load(db: &dyn Read) -> Result<Self, StoreError> {
        let mut this = Self::new();
        let mut next = None;
        while let Some(row) = WAITLISTS.resume(db, &(), next.as_ref()).next() {
            let ((resource, least), ()) = row?;
            this.list(&resource).waiting.load(WaitKey::unranked(least.clone()));
            this.stir(&resource);
            next = Some((resource, (u128::MAX, least.1)));
        }
        let mut next = None;
        while let Some(row) = RANKED_WAITLISTS.resume(db, &(), next.as_ref()).next() {
            let ((resource, least), ()) = row?;
            this.list(&resource).waiting.load(least.clone());
            this.stir(&resource);
            next = Some((resource, WaitKey { from: Offset::MAX, filed_at: Offset::MAX, ..least }));
        }
        Ok(this)
    }

    fn list(&mut self, resource: &Resource) -> &mut List {
        let new = || (resource.clone(), List { overbooking: 1, ..List::default() }.into());
        self.lists.raw_entry_mut().from_key(resource).or_insert_with(new).1
    }

    /// Those from which funds may be saved are placed again, since their cut-off may have moved.
    pub fn on_new_calendar(&mut self) {
        self.calendar_changes_at = Some(Offset::ZERO);
        for List { netting, waiting, .. } in self.lists.values_mut().map(Box::as_mut) {
            netting.take_deferred().for_each(|place| waiting.insert(place));
        }
    }

    /// The table has this row, and its instruction is to have a turn, even if it has had one.
    pub fn join(&mut self, resource: Resource, place: WaitKey, first_half: Range<Offset>) {
        let list = self.list(&resource);
        list.precedence.iter_mut().for_each(|it| it.on_join(&place, &first_half));
        list.waiting.insert(place);
        // The funds may be there already, and then no credit will come to stir the list.
        self.stir(&resource);
    }

    fn leave(&mut self, resource: &Resource, place: &WaitKey) {
        if let Some(list) = self.lists.get_mut(resource) {
            list.waiting.remove(place);
            list.netting.remove(place);
            list.precedence.iter_mut().for_each(|it| _ = it.latecomers.remove(place));
        }
        self.stir(resource);
    }

    /// The log has taken an instruction from its place, with a release or without.
    pub fn on_left(&mut self, resource: &Resource, place: WaitKey, now: Offset) {
        self.leave(resource, &place);
        let party = &resource.account().expect("nothing waits for a label").owner;
        if let Some(turn) = self.turns.get_mut(&(party.clone(), place.key))
            && turn.expects_no_attempt
            && std::mem::take(&mut turn.is_in_window)
        {
            let gives_way = turn.gives_way;
            self.turns_out -= 1;
            self.resize(STEP_IF_DECIDED, gives_way, now);
        }
    }

    pub(super) fn queue(&mut self, case: InstructionKey, queued: Queued) {
        self.list(&queued.resource).waiting.note_rowless(queued.place.clone());
        self.join(queued.resource.clone(), queued.place.clone(), queued.first_half.clone());
        self.queued.insert(case, queued);
    }

    pub(super) fn unqueue(&mut self, case: &InstructionKey) {
        if !self.queued.is_empty()
            && let Some(Queued { resource, place, .. }) = self.queued.remove(case)
        {
            self.leave(&resource, &place);
        }
    }

    pub fn has_had_turn(&self, case: &InstructionKey) -> bool {
        self.turns.contains_key(case)
    }

    pub fn on_credit(&mut self, resource: &Resource, amount: u128) {
        if let Some(list) = self.lists.get_mut(resource) {
            list.gross_supply.on_credit(amount);
            list.unoffered += amount;
            list.publish(resource, &self.earmarks);
            self.stir(resource);
        }
    }

    pub fn stir_all(&mut self) {
        BTreeSet::from_iter(self.lists.keys().cloned()).iter().for_each(|it| self.stir(it));
    }

    pub fn stir(&mut self, resource: &Resource) {
        if let Some(list) = self.lists.get_mut(resource).filter(|it| !it.is_stirred) {
            list.is_stirred = true;
            self.stirred.push_back(resource.clone());
        }
    }

    /// The log has a release of what was waiting. If a twin gave that turn to one that has a `rank`, the funds
    /// count as promised here too, or this replica would give them to the next in order as well.
    pub fn on_release(
        &mut self,
        case: &InstructionKey,
        waited_for: &Shortfall,
        rank: Option<Rank>,
        now: Offset,
    ) {
        if let Some(turn) = self.turns.get_mut(case) {
            self.delay.on_release(turn.began_at, now);
            if turn.is_dated && std::mem::take(&mut turn.is_in_window) {
                self.turns_out -= 1;
                self.resize(STEP_IF_RELEASED, true, now);
            }
        } else if let Some(rank) = rank
            && f64::from(self.turns_out) < WINDOW.3
        {
            let is_dated = rank.window.hours != Hours::Always;
            self.begin_turn(case, waited_for.clone(), is_dated, now);
            if is_dated {
                self.free_from_window(case);
            }
        }
    }

    fn begin_turn(
        &mut self,
        case: &InstructionKey,
        (resource, need): Shortfall,
        is_dated: bool,
        now: Offset,
    ) {
        let (earmarks, list) = (self.earmarks.clone(), self.list(&resource));
        (list.promised, list.turns_out) = (list.promised + need, list.turns_out + 1);
        list.unoffered = list.unoffered.saturating_sub(need);
        list.publish(&resource, &earmarks);
        self.turns_out += 1;
        self.least_window *= f64::from(!is_dated);
        self.stir(&resource);
        let turn = Turn {
            began_at: now,
            promise: Some((resource, need)),
            is_dated,
            gives_way: is_dated,
            expects_no_attempt: false,
            is_implied: false,
            has_attempt: false,
            is_in_window: true,
        };
        if let Some(earlier) = self.turns.insert(case.clone(), turn) {
            self.turns_out -= u32::from(earlier.is_in_window);
            self.take_back(earlier.promise, |same| same);
        }
    }

    pub(super) fn expect_no_attempt(&mut self, case: &InstructionKey) {
        self.turns.get_mut(case).into_iter().for_each(|turn| turn.expects_no_attempt = true);
    }

    /// The turn keeps its funds, and holds up no other.
    pub(super) fn free_from_window(&mut self, case: &InstructionKey) {
        let Some(turn) = self.turns.get_mut(case) else { return };
        self.turns_out -= u32::from(std::mem::take(&mut turn.is_in_window));
    }

    /// Nothing will be released in this turn, so it gives up its funds and its place in the window.
    pub(super) fn forgo_turn(&mut self, case: &InstructionKey) {
        self.free_from_window(case);
        let promise = self.turns.get_mut(case).and_then(|it| it.promise.take());
        self.take_back(promise, |same| same);
    }

    /// The log has an attempt. Even if a twin has sent it, or it needed no turn, its funds are in the balance until its
    /// outcome. They count as promised, or another would be given a turn for them and fail.
    pub fn on_request(&mut self, case: &InstructionKey, needs: Needs, now: Offset) {
        if self.turns.get(case).is_none_or(|it| it.promise.is_none())
            && let Some(need) = needs.into_iter().find(|(it, _)| self.lists.contains_key(it))
        {
            self.begin_turn(case, need, false, now);
            self.free_from_window(case);
            self.turns.get_mut(case).into_iter().for_each(|turn| turn.is_implied = true);
        }
        self.on_attempt(case);
    }

    pub fn on_attempt(&mut self, case: &InstructionKey) {
        if let Some(turn) = self.turns.get_mut(case) {
            turn.has_attempt = true;
        }
    }

    /// The deliveries of a gridlock are no new instructions. If they counted, a wave would widen its own window.
    pub fn on_outcome(
        &mut self,
        case: &InstructionKey,
        netting_since: Option<Offset>,
        requested_at: Offset,
        now: Offset,
    ) {
        self.delay.on_outcome(requested_at, now);
        let is_new = netting_since.is_none_or(|filed_at| now.since(filed_at) < FORGET_AFTER);
        self.least_window +=
            f64::from(is_new && self.turns.get(case).is_none_or(|it| it.is_implied));
        if let Some(turn) = self.turns.remove(case).filter(|it| it.promise.is_some()) {
            if turn.is_in_window {
                self.turns_out -= 1;
                self.resize(STEP_IF_DECIDED, turn.gives_way, now);
            }
            self.take_back(turn.promise, |same| if turn.is_implied { same } else { 1 });
        }
    }

    /// However slow the ledger is, turns keep up with new instructions. Otherwise a node that passes on what it
    /// receives would go on taking receipts, and let the deliveries that they pay for run out of time.
    fn has_room(&self) -> bool {
        f64::from(self.turns_out) < self.window.max(self.least_window)
    }

    fn resize(&mut self, step: Step, gives_way: bool, now: Offset) {
        self.window = match self.delay.is_within(if gives_way { PROMPT.1 } else { PROMPT.0 }, now) {
            true => self.window.max(step.widest.min(self.window + step.wider)),
            false => WINDOW.0.max(self.window - step.narrower),
        };
    }

    pub fn is_due(&self, now: Offset) -> bool {
        !self.stirred.is_empty() && self.has_room()
            || !self.turns.is_empty() && self.review_at <= now
            || self.dates.first().is_some_and(|(date, _)| *date <= now)
            || !self.lists.is_empty() && self.calendar_changes_at.is_some_and(|at| at <= now)
    }

    /// Returns what the turns that are out need of the resource.
    pub fn promised(&self, resource: &Resource) -> u128 {
        self.lists.get(resource).map_or(0, |it| it.promised)
    }

    /// Whether the ledger is so slow that narrowing the window has not been enough.
    pub fn is_ledger_slow(&self, now: Offset) -> bool {
        !self.delay.is_within(2 * PROMPT.1, now)
    }

    pub fn is_behind(&self, now: Offset) -> bool {
        self.full_since.is_some_and(|since| now.since(since) >= PATIENCE)
    }

    pub fn next_turn(
        &mut self,
        db: &dyn Read,
        context: &Context,
        book: &mut Book,
        now: Offset,
    ) -> Result<Option<InstructionKey>, StoreError> {
        self.review(now);
        self.wake(context, now);
        let mut bypasses = MAX_BYPASSES.get() as u32;
        while self.has_room()
            && let Some(resource) = self.stirred.pop_front()
        {
            let list = self.lists.get_mut(&resource).expect("a list stays while it is stirred");
            list.is_stirred = false;
            // Each delivery of a counterparty stirs its list three times after it has left.
            if list.is_empty() && list.precedence.is_none() && !book.has_account_of(&resource) {
                (list.unoffered, list.saved_for) = (0, None);
                list.publish(&resource, &self.earmarks);
                self.rest(resource, None);
                continue;
            }
            let supply = resource.stored_supply(db)?;
            let funds = Funds { supply, collected: Collected::of(db, context, &resource, now)? };
            let gross_supply = list.gross_supply.given(supply, list.precedence.as_ref(), now);
            if list.precedence.as_ref().is_some_and(|it| it.ends_at() <= now) {
                list.end_precedence();
            }
            let pressed = list.precedence.iter_mut().flat_map(|it| it.let_in(now));
            pressed.for_each(|place| list.waiting.insert(place));
            let party = &resource.account().expect("nothing waits for a label").owner;
            let next = list.next(db, book, &resource, funds, (context, now), &mut bypasses)?;
            if let None | Some(Next::Waiting(_)) = next {
                // A high priority collects its funds anyway, and those that allow netting have an order of their own.
                let may_precede = |it: &WaitKey| {
                    it.priority != Priority::High
                        && !book.contains(&(party.clone(), it.key.clone()))
                };
                let funds = Funds { supply: gross_supply, ..funds };
                let overtaken = match list.next_in_order(
                    db,
                    &resource,
                    funds,
                    (context, now),
                    &mut bypasses,
                )? {
                    Next::Ready(place) => Some(place).filter(may_precede),
                    Next::Waiting(_) | Next::Unfinished => None,
                };
                if list.give_precedence(overtaken, now) {
                    self.stir(&resource);
                    continue;
                }
                list.unoffered = 0;
                list.publish(&resource, &self.earmarks);
            }
            let place = match next {
                None => continue,
                Some(Next::Ready(place)) => place,
                Some(Next::Unfinished) => {
                    self.stir(&resource);
                    return Ok(None);
                }
                Some(Next::Waiting(date)) => {
                    let change = list.precedence.as_ref().map(Precedence::next_change);
                    let date = date.into_iter().chain(change).min();
                    self.rest(resource, date);
                    continue;
                }
            };
            let case = (party.clone(), place.key);
            let promise = largest_part(db, &case)?.unwrap_or((resource, place.need));
            self.begin_turn(&case, promise, place.hours != Hours::Always, now);
            if book.contains(&case)
                && let Some(turn) = self.turns.get_mut(&case)
            {
                turn.gives_way = true;
            }
            return Ok(Some(case));
        }
        self.full_since = self.full_since.or(Some(now)).filter(|_| !self.stirred.is_empty());
        Ok(None)
    }

    /// None of the list is ready, unless it is stirred again or this `date` comes.
    fn rest(&mut self, resource: Resource, date: Option<Offset>) {
        let list = self.lists.get_mut(&resource).expect("it has just been looked at");
        if let Some(earlier) = std::mem::replace(&mut list.next_date, date) {
            self.dates.remove(&(earlier, resource.clone()));
        }
        if list.is_empty() && list.turns_out == 0 {
            self.lists.remove(&resource);
        }
        self.dates.extend(date.map(|date| (date, resource)));
    }

    fn wake(&mut self, context: &Context, now: Offset) {
        if self.calendar_changes_at.is_some_and(|at| at <= now) {
            self.calendar_changes_at = context.calendar().next_change(now);
            self.stir_all();
        }
        while self.dates.first().is_some_and(|(date, _)| *date <= now) {
            let (_, resource) = self.dates.pop_first().expect("it has just been seen");
            self.stir(&resource);
        }
    }

    fn review(&mut self, now: Offset) {
        if now < self.review_at {
            return;
        }
        let elapsed = now.since(self.review_at) + PATIENCE / 5;
        self.least_window *= 1.0 - elapsed.div_duration_f64(PATIENCE).min(1.0);
        self.review_at = now.plus(PATIENCE / 5);
        let (mut overdue, mut lapsed) = (Vec::new(), Vec::new());
        self.turns.retain(|case, turn| {
            let age = now.since(turn.began_at);
            if age >= PATIENCE && std::mem::take(&mut turn.is_in_window) {
                overdue.push((case.clone(), turn.gives_way));
            }
            let kept_for = if turn.has_attempt { FORGET_AFTER } else { PATIENCE };
            lapsed.extend(turn.promise.take_if(|_| age >= kept_for).map(|it| (case.clone(), it)));
            age < FORGET_AFTER
        });
        overdue.sort();
        lapsed.sort();
        for (_, gives_way) in overdue {
            self.resize(STEP_IF_OVERDUE, gives_way, now);
            self.turns_out -= 1;
        }
        lapsed.into_iter().for_each(|(_, it)| self.take_back(Some(it), |it| it.saturating_mul(2)));
    }

    fn take_back(&mut self, promise: Option<Shortfall>, overbooking: impl FnOnce(u128) -> u128) {
        let Some((resource, need)) = promise else { return };
        let list = self.lists.get_mut(&resource).expect("a list stays while it has promised");
        (list.promised, list.overbooking) = (list.promised - need, overbooking(list.overbooking));
        list.turns_out -= 1;
        list.publish(&resource, &self.earmarks);
        self.stir(&resource);
    }
}

#[cfg(test)]
mod tests {
    use ledger::TradeKey;
    use store::{MemoryStore, Store};

    use super::*;

    #[test]
    fn turns_keep_up_with_new_instructions_in_a_slow_ledger_but_only_while_those_keep_coming() {
        let mut lists = Waitlists::load(&*MemoryStore::default().snapshot()).unwrap();
        let key = TradeKey { submitter: "a".parse().unwrap(), id: "t".parse().unwrap() };
        let (case, now) = ((key.submitter.clone(), key), Offset::ZERO.plus(FORGET_AFTER));
        lists.turns_out = 400;
        (0..500).for_each(|_| lists.on_outcome(&case, Some(Offset::ZERO), Offset::ZERO, now));
        assert!(!lists.has_room(), "those have waited in a gridlock");
        (0..500).for_each(|_| lists.on_outcome(&case, None, Offset::ZERO, now));
        assert!(lists.has_room());
        lists.review(now.plus(PATIENCE));
        assert!(!lists.has_room());
    }
}
