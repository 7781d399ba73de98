//! One batch of a party's stream: its updates, its allegements and the changes of its instructions, offers and accounts, all
//! complete through one offset.

use ledger::{
    AccountChange, Allegement, Code, InstructionChange, OfferStatus, Offset, Party, Problem, Update,
};
use store::StoreError;

use crate::snapshot::queries::history;
use crate::snapshot::queries::instructions::{BATCH_BYTES, rough_bytes};
use crate::snapshot::{Answer, CallError, LedgerSnapshot};
use crate::state::changes::Change;
use crate::state::pool::first_where;
use crate::state::schema::{ALLEGED_AT, ALLEGEMENTS, LAST_ALLEGED_AT, StoredOfferChange};

/// A batch ends with the offset at which it has this many changes.
const BATCH_CHANGES: usize = 2048;

/// What a client wants to be told beside its updates.
#[derive(Clone, Copy, Default)]
pub struct Subscription {
    pub allegements: bool,
    pub instructions: bool,
    pub offers: bool,
    pub accounts: bool,
}

impl Subscription {
    pub const ALL: Self =
        Self { allegements: true, instructions: true, offers: true, accounts: true };
}

#[derive(PartialEq)]
pub struct UpdatePage {
    pub updates: Vec<Update>,
    pub allegements: Vec<Allegement>,
    pub instructions: Vec<InstructionChange>,
    pub offers: Vec<OfferStatus>,
    pub account_changes: Vec<AccountChange>,
    pub through: Offset,
}

impl UpdatePage {
    pub fn is_empty(&self) -> bool {
        self.entries().next().is_none()
    }

    /// The offset of each thing on the page, and about how many bytes it takes.
    pub(super) fn entries(&self) -> impl Iterator<Item = (Offset, usize)> {
        let Self { updates, allegements, instructions, offers, account_changes, through: _ } = self;
        (updates.iter().map(|it| (it.offset, history::rough_bytes(it))))
            .chain(allegements.iter().map(|it| (it.offset, 1 + rough_bytes(&it.legs))))
            .chain(instructions.iter().map(|it| (it.offset, BATCH_BYTES / BATCH_CHANGES)))
            .chain(offers.iter().map(|it| (it.offset, BATCH_BYTES / BATCH_CHANGES)))
            .chain(account_changes.iter().map(|it| (it.offset, BATCH_BYTES / BATCH_CHANGES)))
    }

    /// Adds the page that follows it.
    pub(super) fn append(&mut self, next: Self) {
        let Self { updates, allegements, instructions, offers, account_changes, through } = next;
        self.updates.extend(updates);
        self.allegements.extend(allegements);
        self.instructions.extend(instructions);
        self.offers.extend(offers);
        self.account_changes.extend(account_changes);
        self.through = through;
    }

    /// Drops what comes after `offset`. The page is then complete until just before the first of that.
    pub fn cut(&mut self, offset: Offset) {
        let later = self.entries().map(|(at, _)| at).filter(|at| *at > offset);
        let Some(first_dropped) = later.min() else { return };
        let Self { updates, allegements, instructions, offers, account_changes, through } = self;
        updates.retain(|it| it.offset <= offset);
        allegements.retain(|it| it.offset <= offset);
        instructions.retain(|it| it.offset <= offset);
        offers.retain(|it| it.offset <= offset);
        account_changes.retain(|it| it.offset <= offset);
        *through = Offset(first_dropped.0 - 1).min(*through);
    }
}

impl LedgerSnapshot<'_> {
    pub fn news(&self, party: &Party, after: Offset, wanted: Subscription) -> Answer<UpdatePage> {
        let page = self.news_until(party, after, self.offset, wanted);
        page.or_else(|error| Err(self.for_whole_stream(error, [party], wanted)?))
    }

    /// Each party and each kind of news has its own end of what is pruned. This makes an error that
    /// names one of them name the last.
    pub(super) fn for_whole_stream<'a>(
        &self,
        error: CallError,
        parties: impl IntoIterator<Item = &'a Party>,
        wanted: Subscription,
    ) -> Result<CallError, StoreError> {
        let CallError::Problem(Problem { code: Code::HistoryPruned, earliest_offset, .. }) = error
        else {
            return Ok(error);
        };
        let mut earliest = earliest_offset.unwrap_or_default();
        for party in parties {
            earliest = earliest.max(self.pruned_through(party)?);
            if wanted.instructions {
                earliest = earliest.max(self.changes_pruned_through::<InstructionChange>(party)?);
            }
            if wanted.offers {
                earliest = earliest.max(self.changes_pruned_through::<StoredOfferChange>(party)?);
            }
        }
        Ok(self.context.history_pruned(earliest).into())
    }

    fn changes_pruned_through<C: Change>(&self, party: &Party) -> Result<Offset, StoreError> {
        Ok(C::PRUNED.get(self.db, party)?.unwrap_or_default().1)
    }

    /// The page reaches `until` unless it is full first, and further if that costs little.
    pub(super) fn news_until(
        &self,
        party: &Party,
        after: Offset,
        until: Offset,
        wanted: Subscription,
    ) -> Answer<UpdatePage> {
        let (updates, mut through) = self.updates_until(party, after, until)?;
        let (mut allegements, mut instructions) = (Vec::new(), Vec::new());
        if wanted.instructions {
            let (found, reached) = self.changes(party, after, until.min(through))?;
            (instructions, through) = (found, through.min(reached));
        }
        let mut offers = Vec::new();
        if wanted.offers {
            let (found, reached) = self.changes(party, after, until.min(through))?;
            let status = |it: StoredOfferChange| self.with_note(it.into_status(self.db, party)?);
            offers = found.into_iter().map(status).collect::<Answer<_>>()?;
            through = through.min(reached);
        }
        let mut account_changes = Vec::new();
        if wanted.accounts && self.context.has_account_states {
            let (found, reached) = self.read_account_changes(party, after, BATCH_CHANGES)?;
            (account_changes, through) = (found, through.min(reached));
        }
        if wanted.allegements {
            // A party with no other news is searched further, or every batch would ask about it again.
            let is_idle = updates.is_empty() && instructions.is_empty() && offers.is_empty();
            let until = if is_idle { through } else { until.min(through) };
            let (found, reached) = self.allegements(party, after, until)?;
            (allegements, through) = (found, through.min(reached));
        }
        let mut page =
            UpdatePage { updates, allegements, instructions, offers, account_changes, through };
        page.cut(through);
        Ok(page)
    }

    /// Returns the changes from `after` to `until`, and the offset up to which they are complete. It
    /// searches from the newest, so a client that keeps up costs a few point reads.
    fn changes<C: Change>(
        &self,
        party: &Party,
        after: Offset,
        until: Offset,
    ) -> Answer<(Vec<C>, Offset)> {
        let (pruned, earliest) = C::PRUNED.get(self.db, party)?.unwrap_or_default();
        if after < earliest {
            return Err(self.context.history_pruned(earliest.max(self.own_horizon)).into());
        }
        let read = |number| {
            let change = C::get(self.db, &(party.clone(), number))?;
            change.ok_or_else(|| StoreError::Damaged("a change is gone".into()))
        };
        let end = C::count(self.db, party)?;
        let mut found = Vec::<C>::new();
        for number in first_where(pruned..end, |it| Ok(read(it)?.offset() > after))?..end {
            let change = read(number)?;
            if change.offset() <= self.own_horizon {
                return Err(self.context.history_pruned(self.own_horizon).into());
            }
            match found.last().map(C::offset) {
                _ if until < change.offset() => return Ok((found, Offset(change.offset().0 - 1))),
                Some(reached) if found.len() >= BATCH_CHANGES && reached < change.offset() => {
                    return Ok((found, reached));
                }
                _ => found.push(change),
            }
        }
        Ok((found, self.offset))
    }

    /// Returns those that arrived or were withdrawn from `after` to `until`, and the offset up to
    /// which they are complete.
    pub fn allegements(
        &self,
        party: &Party,
        after: Offset,
        until: Offset,
    ) -> Answer<(Vec<Allegement>, Offset)> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        let latest = LAST_ALLEGED_AT.get(self.db, party)?.unwrap_or_default();
        let through = if latest <= until { self.offset } else { until };
        if latest <= after || until <= after {
            return Ok((found, through));
        }
        let (first, last) = ((party.clone(), Offset(after.0 + 1)), (party.clone(), through));
        let mut reached = after;
        for row in ALLEGED_AT.between(self.db, &first, &last) {
            let (((_, at), key, from), ()) = row?;
            if bytes >= BATCH_BYTES && reached < at {
                return Ok((found, reached));
            }
            let alleged =
                ALLEGEMENTS.get(self.db, &((party.clone(), key.clone()), from.clone()))?;
            let alleged = alleged.ok_or(StoreError::Damaged("an allegement is gone".into()))?;
            let shown = self.shown_allegement((party.clone(), key), from, alleged)?;
            (reached, bytes) = (at, bytes + rough_bytes(shown.as_ref().map_or(&[], |it| &it.legs)));
            found.extend(shown);
        }
        Ok((found, through))
    }
}
