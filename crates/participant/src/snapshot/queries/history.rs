//! What became of a party's trades.

use ledger::{
    InFlight, InstructionState, Leg, Offset, Outcome, Party, Problem, TradeKey, TradeState,
    TradeStatus, Update,
};
use store::StoreError;

use crate::overload;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    INSTRUCTION_RECORDS, LATEST_UPDATES, PENDING_REQUESTS, PRUNED_THROUGH, REFUSALS, Role,
    StoredUpdate, TRADES, TradeRecord, UPDATES, UpdatePlace, oldest_possible,
};

/// A batch of updates ends once it has about this many bytes.
pub(super) const BATCH_BYTES: usize = 256 << 10;

/// A reader that wants all but this much of a party's latest updates walks back from the newest.
const NEARLY_ALL: std::time::Duration = std::time::Duration::from_millis(20);

const MAX_LISTED_FLIGHTS: usize = 50;

/// The offset of an update, and its [mark](UpdatePlace::mark).
type Bookmark = (Offset, Offset);

pub struct UpdatePage {
    pub updates: Vec<Update>,
    pub next: Option<Bookmark>,
    /// The last page has this if the party had older updates, which are gone up to this offset.
    pub pruned_through: Option<Offset>,
}

impl LedgerSnapshot<'_> {
    /// What has become of a call that was not in the log by its expiry or settle-by time.
    pub(crate) fn missed(&self, end: Offset) -> Answer<TradeState> {
        Ok(overload::missed(self.db, self.context.me(), end)?)
    }

    /// Only the submitter's node can call a trade refused, as it alone has met every request that could
    /// be that trade. A side whose own instruction has ended may yet be shown another trade's abort under the id.
    pub fn status(
        &self,
        party: &Party,
        key: &TradeKey,
        expires_at: Option<Offset>,
    ) -> Answer<TradeStatus> {
        self.check_hosts(party)?;
        self.context.directory.host(&key.submitter)?;
        let has_expired = expires_at.is_some_and(|expires_at| self.offset >= expires_at);
        let record = TRADES.get(self.db, key)?.filter(TradeRecord::is_taken);
        let mut batch = None;
        let state = match &record {
            Some(it) if it.is_conclusive() && it.has_party(party, &self.context.names) => {
                self.state(party, key, it)?
            }
            _ => {
                let life = INSTRUCTION_RECORDS.get(self.db, &(party.clone(), key.clone()))?;
                batch = life.as_ref().and_then(|it| it.batch());
                let fate = life.as_ref().map(|it| self.fate(it)).transpose()?.flatten();
                let is_over = fate.is_some_and(InstructionState::is_final);
                // An attempt that came after the end of the submitter's instruction has been rejected here.
                let is_free = record.as_ref().is_none_or(|it| is_over && !it.is_conclusive());
                let own_call = ((party.clone(), key.clone()), Role::Submitter);
                let refusal = REFUSALS.get(self.db, &own_call)?.filter(|_| is_free);
                match life.filter(|_| !is_over) {
                    Some(it) if it.is_seen_through() => TradeState::Pending,
                    None if refusal == Some(true) => TradeState::Overloaded,
                    None if refusal == Some(false) => TradeState::Refused,
                    None if has_expired && *party == key.submitter && is_free => {
                        match (fate, expires_at) {
                            (Some(InstructionState::OVERLOADED), _) => TradeState::Overloaded,
                            (None, Some(expires_at)) => self.missed(expires_at)?,
                            _ => TradeState::Refused,
                        }
                    }
                    _ => TradeState::Unknown,
                }
            }
        };
        let mut in_flight = None;
        let record = record.filter(|it| it.has_party(party, &self.context.names));
        if state == TradeState::Pending
            && let Some(requested_at) = batch.or(record.map(|it| it.requested_at))
            && let Some(pending) = PENDING_REQUESTS.get(self.db, &requested_at)?
        {
            in_flight = Some(pending.as_seen_by(party, key, self.db, self.context)?.into());
        }
        Ok(TradeStatus { offset: self.offset, state, in_flight })
    }

    /// Whether the party's instruction is out of time, and shows as pending only until the core has written how it ended.
    pub fn is_end_in_doubt(&self, party: &Party, key: &TradeKey) -> Answer<bool> {
        let life = INSTRUCTION_RECORDS.get(self.db, &(party.clone(), key.clone()))?;
        life.map_or(Ok(false), |it| Ok(self.fate(&it)? != it.fate(self.offset)))
    }

    /// A party's undecided trades, oldest first.
    pub fn trades_in_flight(&self, party: &Party) -> Answer<Vec<(TradeKey, Vec<Leg>, InFlight)>> {
        self.check_hosts(party)?;
        // Or the scan would walk over the tombstones of all the pending requests that have ended.
        let oldest = oldest_possible(self.db, self.offset)?;
        let mut trades = Vec::new();
        for row in PENDING_REQUESTS.between(self.db, &oldest, &self.offset) {
            let (_, pending) = row?;
            for (key, legs) in pending.parts_of(party, self.context) {
                let in_flight = pending.as_seen_by(party, &key, self.db, self.context)?;
                trades.push((key, legs, in_flight));
            }
            if trades.len() >= MAX_LISTED_FLIGHTS {
                trades.truncate(MAX_LISTED_FLIGHTS);
                break;
            }
        }
        Ok(trades)
    }

    pub(crate) fn state(
        &self,
        party: &Party,
        key: &TradeKey,
        record: &TradeRecord,
    ) -> Answer<TradeState> {
        let Some((outcome, offset)) = record.outcome() else {
            return Ok(TradeState::Pending);
        };
        self.decided(party, key, outcome, UpdatePlace::first(offset, record.requested_at))
    }

    pub(crate) fn decided(
        &self,
        party: &Party,
        key: &TradeKey,
        outcome: Outcome,
        first @ UpdatePlace { offset, .. }: UpdatePlace,
    ) -> Answer<TradeState> {
        let is_pruned = offset <= self.pruned_through(party)?;
        if !is_pruned && !self.is_brief {
            let found = first.find(self.db, (party, key), &self.context.names)?;
            let (place, entry) = found.ok_or_else(no_update)?;
            return Ok(TradeState::Decided(self.to_update(&entry, place)?));
        }
        Ok(TradeState::Decided(Update {
            offset,
            requested_at: first.requested_at(),
            submitter: key.submitter.clone(),
            trade_id: key.id.clone(),
            outcome,
            legs: Vec::new(),
            consumed: Vec::new(),
            created: Vec::new(),
            is_pruned,
        }))
    }

    /// The next of a party's updates, and the offset through which they are complete. Updates that
    /// share an offset, as a timeout and a verdict can, are never parted.
    pub fn updates(&self, party: &Party, after: Offset) -> Answer<(Vec<Update>, Offset)> {
        self.updates_until(party, after, self.offset)
    }

    /// As [`Self::updates`], but it may stop at the first update after `until`.
    pub(crate) fn updates_until(
        &self,
        party: &Party,
        after: Offset,
        until: Offset,
    ) -> Answer<(Vec<Update>, Offset)> {
        self.check_hosts(party)?;
        let Some(latest) = LATEST_UPDATES.get(self.db, party)?.filter(|it| it.offset > after)
        else {
            return Ok((Vec::new(), self.offset));
        };
        let first = (party.clone(), Offset(after.0.saturating_add(1)));
        let is_next_hidden = || {
            let next = UPDATES.between(self.db, &first, party).next().transpose()?;
            Ok::<_, StoreError>(next.is_some_and(|((_, it), _)| it.offset <= self.own_horizon))
        };
        if PRUNED_THROUGH.get(self.db, party)? > Some(after)
            || (after < self.own_horizon && is_next_hidden()?)
        {
            return Err(self.context.history_pruned(self.pruned_through(party)?).into());
        }
        if latest.offset.since(until) <= NEARLY_ALL
            && let Some(updates) = self.latest_updates(party, latest, after)?
        {
            return Ok((updates, self.offset));
        }
        let (mut updates, mut bytes, mut through) = (Vec::<Update>::new(), 0, self.offset);
        for row in UPDATES.between(self.db, &first, party) {
            let ((_, place), entry) = row?;
            if place.offset > until {
                through = Offset(place.offset.0 - 1);
                break;
            }
            if let Some(last) = updates.last()
                && bytes >= BATCH_BYTES
                && place.offset > last.offset
            {
                through = last.offset;
                break;
            }
            let update = self.to_update(&entry, place)?;
            bytes += rough_bytes(&update);
            updates.push(update);
        }
        sort(&mut updates);
        Ok((updates, through))
    }

    /// A party's updates from `from` backwards, or from its newest.
    pub fn updates_backwards(
        &self,
        party: &Party,
        from: Option<Bookmark>,
        page_size: usize,
    ) -> Answer<UpdatePage> {
        self.check_hosts(party)?;
        let (mut updates, mut bytes) = (Vec::new(), 0);
        let mut next = match from {
            Some((offset, mark)) => Some(UpdatePlace { offset, mark }),
            None => LATEST_UPDATES.get(self.db, party)?,
        };
        let pruned = self.pruned_through(party)?;
        while let Some(place) = next
            && updates.len() < page_size
            && bytes < 2 * BATCH_BYTES
        {
            if place.offset <= pruned {
                return Ok(UpdatePage { updates, next: None, pruned_through: Some(pruned) });
            }
            let entry = UPDATES.get(self.db, &(party.clone(), place))?;
            let entry = entry.ok_or_else(Problem::foreign_page_token)?;
            next = entry.previous(place);
            let update = self.to_update(&entry, place)?;
            bytes += rough_bytes(&update);
            updates.push(update);
        }
        let next = next.map(|it| (it.offset, it.mark));
        Ok(UpdatePage { updates, next, pruned_through: None })
    }

    /// Walks back from the newest. `None` if there are more than make one batch.
    fn latest_updates(
        &self,
        party: &Party,
        latest: UpdatePlace,
        after: Offset,
    ) -> Answer<Option<Vec<Update>>> {
        let (mut updates, mut bytes, mut next) = (Vec::new(), 0, Some(latest));
        while let Some(place) = next.filter(|it| it.offset > after) {
            if bytes >= BATCH_BYTES {
                return Ok(None);
            }
            let entry = self.entry(party, place)?;
            next = entry.previous(place);
            let update = self.to_update(&entry, place)?;
            bytes += rough_bytes(&update);
            updates.push(update);
        }
        updates.reverse();
        sort(&mut updates);
        Ok(Some(updates))
    }

    /// One that has not been pruned.
    fn entry(&self, party: &Party, place: UpdatePlace) -> Result<StoredUpdate, StoreError> {
        let entry = UPDATES.get(self.db, &(party.clone(), place))?;
        entry.ok_or_else(no_update)
    }

    fn to_update(&self, entry: &StoredUpdate, place: UpdatePlace) -> Result<Update, StoreError> {
        entry.to_update(place, &self.context.names)
    }
}

fn no_update() -> StoreError {
    StoreError::Damaged("a decided trade has no update".into())
}

/// The trades of one batch keep their order.
fn sort(updates: &mut [Update]) {
    updates.sort_by_key(|update| (update.offset, update.requested_at));
}

pub(super) fn rough_bytes(update: &Update) -> usize {
    let lines = 1 + update.legs.len() + update.consumed.len() + update.created.len();
    64 * lines + update.legs.iter().map(|leg| leg.memo.as_str().len()).sum::<usize>()
}
