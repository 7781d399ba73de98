//! The events that a node has been told of, each with what one party is owed or owes.

use ledger::{AccountName, EventKey, EventStatus, Offset, Party};

use crate::events;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{EVENT_CHANGES, EVENT_SUMS, EVENTS, OWN_EVENTS};

/// An announcement or a cancellation, by when the node learnt of it.
type Place = (Offset, EventKey);

impl LedgerSnapshot<'_> {
    pub fn event(&self, party: &Party, key: &EventKey) -> Answer<EventStatus> {
        self.check_hosts(party)?;
        let record = EVENTS.get(self.db, key)?.ok_or_else(|| events::unknown(key))?;
        let own = OWN_EVENTS.get(self.db, key)?.filter(|_| *party == key.issuer);
        let sums = EVENT_SUMS.get(self.db, &(party.clone(), key.clone()))?.unwrap_or_default();
        let is_filed = own.as_ref().is_some_and(|it| it.filed_at.is_some());
        let is_over = record.cancelled_at.is_some() || is_filed && sums.unpaid == 0;
        Ok(EventStatus {
            offset: self.offset,
            event: record.event,
            announced_at: record.announced_at,
            cancelled_at: record.cancelled_at,
            sums,
            is_filed,
            is_frozen: !is_over && own.iter().any(|it| self.context.was_resumed_after(it.given_at)),
            account: own.map(|it| AccountName::new(party, &it.account)),
        })
    }

    /// In the order of their announcements. With `changed_after`, it has those that were announced or cancelled since,
    /// in the order of their last changes. It also returns where the next page begins.
    pub fn events(
        &self,
        party: &Party,
        changed_after: Option<Offset>,
        first: Option<&Place>,
        page_size: usize,
    ) -> Answer<(Vec<EventStatus>, Option<Place>)> {
        self.check_hosts(party)?;
        let mut keys = EVENT_CHANGES.keys_from(&(), first);
        if let Some(after) = changed_after {
            self.context.check_not_abandoned(after)?;
            keys.start = keys.start.max(EVENT_CHANGES.encode(&Offset(after.0.saturating_add(1))));
        }
        let mut page = Vec::new();
        for row in EVENT_CHANGES.scan(self.db, keys) {
            let ((at, key), ()) = row?;
            if page.len() == page_size {
                return Ok((page, Some((at, key))));
            }
            let status = self.event(party, &key)?;
            let listed_at = changed_after.and(status.cancelled_at).unwrap_or(status.announced_at);
            page.extend((at == listed_at).then_some(status));
        }
        Ok((page, None))
    }
}
