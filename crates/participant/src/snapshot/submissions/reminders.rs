//! The messages that tell other nodes of cancellations and revocations for which they had no room,
//! and of expiries that they cannot see for themselves. Others tell the node's twins how its offers stand.

use std::collections::BTreeMap;

use base::Bound;
use ledger::{Instrument, Offset, Party, Revocation, Term};
use stream::{DedupKey, MemberId, Submission};

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    BUDGETS, EARLY_DEADLINES, INSTRUCTION_RECORDS, InstructionKey, LATE_DEADLINES, MANDATES,
    MandateCopy, MandateKey, UNTOLD_CANCELLATIONS, UNTOLD_EXPIRIES, UNTOLD_MANDATES,
    UNTOLD_REVOCATIONS, UNTOLD_STATES,
};
use crate::state::table::{Key, Row, Table};
use crate::{Notice, OfferNotice, SideRecord, SideState};

/// Of each kind, so many of a member's rows may be on their way at once.
const WINDOW: Bound = Bound::window(256, 1);

/// Says whether to make the message for a member that has this tag.
pub(crate) type Admits<'a> = &'a mut dyn FnMut(MemberId, DedupKey) -> bool;

/// A member, and the first of its rows.
type Owed<K, V> = (MemberId, Vec<(K, V)>);

impl LedgerSnapshot<'_> {
    /// With the notices that this replica owes its twins.
    pub(crate) fn reminders(
        &self,
        for_twins: &[OfferNotice],
        admits: Admits,
    ) -> Answer<Vec<Submission>> {
        let (me, mut reminders) = (self.context.me(), Vec::from_iter(self.next_page_of_freeze()?));
        for (member, rows) in self.first_rows(&UNTOLD_REVOCATIONS)? {
            let mut by_grantor = BTreeMap::<Party, BTreeMap<Party, Vec<Instrument>>>::new();
            for ((grantor, grantee, instrument), ()) in rows {
                by_grantor.entry(grantor).or_default().entry(grantee).or_default().push(instrument);
            }
            for (grantor, revoked) in by_grantor {
                let revocation = |(grantee, instruments)| Revocation { grantee, instruments };
                let (revoke, tag) =
                    (revoked.into_iter().map(revocation).collect(), self.dedup_key(&"reminder"));
                // It is a change like any other, so it cannot undo a grant that this ledger snapshot has not seen.
                let subject = self.next_mandate_change(&grantor)?;
                let notice = Notice::Mandates { grantor, revoke, grant: Vec::new(), tag };
                let reminder = self.notices([(member, notice)], &subject, Offset::MAX)?;
                reminders.push(reminder.with_copies_for(me).urgent());
            }
        }
        for (member, rows) in self.first_rows(&UNTOLD_MANDATES)? {
            for rows in rows.chunk_by(|(one, ()), (other, ())| one.0 == other.0) {
                let grantor = rows[0].0.0.clone();
                let subject = self.next_mandate_change(&grantor)?;
                if admits(member, self.dedup_key(&(member, &subject))) {
                    let mandates = rows.iter().map(|(key, ())| self.mandate_copy(key));
                    let notice = Notice::MandatesAgain {
                        grantor,
                        mandates: mandates.collect::<Answer<_>>()?,
                    };
                    let reminder = self.notices([(member, notice)], &subject, Offset::MAX)?;
                    reminders.push(reminder.with_copies_for(me));
                }
            }
        }
        for (member, rows) in self.first_rows(&UNTOLD_CANCELLATIONS)? {
            for (case, (term, to)) in rows {
                let subject = ("reminder", member, &case);
                if !admits(member, self.dedup_key(&subject)) {
                    continue;
                }
                let told = Notice::Told { member, from: case.0.clone(), key: case.1.clone() };
                let mut notices = vec![(me, told)];
                // Once the instruction's time is over, nobody needs to hear of it.
                if self.offset < term.end() {
                    let is_passed_on = INSTRUCTION_RECORDS.get(self.db, &case)?.is_some_and(|it| {
                        !it.is_cancelling && it.coordinates.is_some_and(|it| it.len() > 2)
                    });
                    let state =
                        if is_passed_on { SideState::SideCancelled } else { SideState::Cancelled };
                    notices.push((member, SideRecord::ended(case.clone(), term, state, to).into()));
                }
                reminders.push(self.notices(notices, &subject, Offset::MAX)?.urgent());
            }
        }
        for (member, rows) in self.first_rows(&UNTOLD_EXPIRIES)? {
            for (row, (since, until)) in rows {
                let other = (member != me && self.offset < until).then_some(member);
                let subject = ("expiry", &row, since);
                if !admits(other.unwrap_or(me), self.dedup_key(&subject)) {
                    continue;
                }
                let notice = self.expiry_notice(&row.0, row.1.clone())?;
                let notices = other.into_iter().chain([me]).map(|it| (it, notice.clone()));
                reminders.push(self.notices(notices, &subject, Offset::MAX)?);
            }
        }
        reminders.extend(self.tell_events()?);
        for (member, rows) in self.first_rows(&UNTOLD_STATES)? {
            for (holding, ()) in rows {
                reminders.extend(self.tell_state(member, holding, admits)?);
            }
        }
        for notice in for_twins {
            reminders.push(self.note_to_self(notice.clone().into(), notice, Offset::MAX)?.urgent());
        }
        Ok(reminders)
    }

    fn mandate_copy(&self, key: &MandateKey) -> Answer<MandateCopy> {
        Ok(MandateCopy {
            grantee: key.1.clone(),
            instrument: key.2.clone(),
            terms: MANDATES.get(self.db, key)?,
            counts_since: BUDGETS.get(self.db, key)?.map(|it| it.since),
            is_frozen: crate::freeze::has_mandate(self.db, self.context, key)?,
        })
    }

    fn expiry_notice(&self, case: &InstructionKey, to: Party) -> Answer<Notice> {
        let term = INSTRUCTION_RECORDS.get(self.db, case)?.map(|it| it.term);
        let deadlines = term.map(Term::end).into_iter().chain(EARLY_DEADLINES.get(self.db, case)?);
        let deadlines = deadlines.chain(LATE_DEADLINES.get(self.db, case)?);
        let state =
            SideState::Expired { deadline: deadlines.min().filter(|it| *it <= self.offset) };
        Ok(SideRecord::ended(case.clone(), term.unwrap_or(Term::Once(self.offset)), state, [to])
            .into())
    }

    fn first_rows<K: Key, V: Row>(
        &self,
        table: &Table<(MemberId, K), V>,
    ) -> Answer<Vec<Owed<K, V>>> {
        let (mut found, mut next) = (Vec::new(), MemberId::FIRST_PARTICIPANT);
        while let Some(row) = table.between(self.db, &next, &MemberId::SEQUENCER).next() {
            let ((member, _), _) = row?;
            let rows = table.with_prefix(self.db, &member).take(WINDOW.get());
            let rows = rows.map(|row| row.map(|((_, key), value)| (key, value)));
            found.push((member, rows.collect::<Result<_, _>>()?));
            next = MemberId(member.0 + 1);
        }
        Ok(found)
    }
}
