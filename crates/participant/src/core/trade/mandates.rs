//! Mandates as capabilities with a budget: filing them, and holding trades to their terms.
//!
//! A node answers for the senders and receivers that it hosts, and an issuer's node for each sender
//! too. Both see every leg in which a grantor moves that instrument, and every change to its
//! mandate, so both count the same total.
//!
//! **Invariant:** an issuer's node has a mandate on file exactly if the grantor's node has, whoever
//! holds the grantor's keys. It holds because a change counts only if the sequencer has copied it to
//! its sender, and both nodes file the same bytes by the same rule. The one exception is a revocation for
//! which an issuer's node had no room. The grantor's node then keeps a row until it has told it (`reminders.rs`).
//!
//! **Invariant:** a request is approved only if a total limit covers it together with all that has
//! committed and all that is in flight. So the limit holds whichever of those in flight commit. A
//! request that only they leave no room for does not wait, as it would for funds: while it waited it
//! would reserve the grantor's funds, and a grantee could freeze far more than its total.

use commit::Reason;
use ledger::{
    Instrument, MAX_MANDATE_CHANGES, Mandate, MandateTerms, Offset, Party, Revocation, Right,
    Rights,
};
use store::StoreError;
use stream::{DedupKey, Delivery, MemberId};

use crate::core::notices::MAX_NOTICES;
use crate::core::trade::confirm::CheckError;
use crate::core::{Step, Topic};
use crate::notice::tag_of_share;
use crate::state::change_log::{self, Changeable};
use crate::state::schema::{
    BUDGETS, Budget, Direction, Draw, LAST_MANDATE_CHANGE, LocalTrade, MANDATE_CHANGES, MANDATES,
    MandateCopy, MandateKey, ONCE_REVOKED, PendingRequest, UNTOLD_MANDATES, UNTOLD_REVOCATIONS,
};
use crate::state::small_map::SmallMap;
use crate::{Context, Notice, freeze};

impl Step<'_> {
    pub(crate) fn on_mandates(&mut self, delivery: &Delivery) -> Result<(), StoreError> {
        let shares = Notice::open_copied(delivery, &self.context.keyring, &self.context.directory);
        // A rotation that gives up an issuer's keys as lost voids the share that was on its way to it.
        // Then only the other shares count as made, and the call makes the rest again.
        let is_whole = delivery.sender == self.context.me()
            && shares.len() == delivery.copies().filter(|(_, part)| !part.is_empty()).count();
        for (recipient, notices) in shares {
            for notice in notices.iter().take(MAX_NOTICES) {
                if let Notice::Mandates { grantor, revoke, grant, tag } = notice
                    && self.context.directory.is_hosted_by(grantor, delivery.sender)
                {
                    self.file_mandates(recipient, grantor, revoke, grant, delivery.timestamp)?;
                    if self.context.hosts(grantor) {
                        self.note_each(grantor, revoke, grant, tag, delivery.timestamp);
                        let tag = if is_whole { *tag } else { tag_of_share(*tag, recipient) };
                        self.note_change(grantor, &tag, delivery.timestamp);
                    }
                } else if let Notice::MandatesAgain { grantor, mandates } = notice
                    && self.context.directory.is_hosted_by(grantor, delivery.sender)
                    && self.context.is_revised()
                {
                    for copy in mandates.iter().take(MAX_MANDATE_CHANGES) {
                        self.file_copy(recipient, grantor, copy, delivery.timestamp)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The grantor's node files it too, and finds all as it says. So it starts no count afresh there, and thaws nothing.
    fn file_copy(
        &mut self,
        recipient: MemberId,
        grantor: &Party,
        MandateCopy { grantee, instrument, terms, counts_since, is_frozen }: &MandateCopy,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.directory.host(grantee).is_err()
            || !is_issued_at(self.context, instrument, recipient)
        {
            return Ok(());
        }
        let key = (grantor.clone(), grantee.clone(), instrument.clone());
        let subject = Changeable::mandate(grantor, grantee, instrument);
        let starts_afresh = match BUDGETS.get(&self.db, &key)? {
            Some(budget) => Some(budget.since) < *counts_since,
            None => counts_since.is_some() || terms.is_some_and(|it| it.total_limit.is_some()),
        };
        if starts_afresh {
            BUDGETS.put(&mut self.db, &key, &Budget { since: now, ..Budget::default() });
        }
        if terms.is_some() && !is_frozen && freeze::has_mandate(&self.db, self.context, &key)? {
            freeze::note_given(&mut self.db, subject, now);
        }
        let is_news = self.funds.mandates.get(&self.db, &key)? != *terms;
        self.set_mandate(&key, *terms);
        if self.context.hosts(grantor) {
            // Only stolen keys send such a one.
            if is_news {
                subject.note_change(&mut self.db, self.context, None, now);
            }
            LAST_MANDATE_CHANGE.put(&mut self.db, grantor, &now);
            self.effects.touched.push(Topic::Mandates(grantor.clone()));
            UNTOLD_MANDATES.delete(&mut self.db, &(recipient, key));
            self.instructions.reminders.wake();
        }
        Ok(())
    }

    fn set_mandate(&mut self, key: &MandateKey, terms: Option<MandateTerms>) {
        self.funds.mandates.set(&mut self.db, key, terms);
        if terms.is_none() && self.context.is_revised() && self.context.hosts(&key.0) {
            ONCE_REVOKED.put(&mut self.db, key, &());
        }
    }

    /// No trade commits without the grantor's node, so the mandates end here and now.
    pub(crate) fn revoke_alone(
        &mut self,
        grantor: &Party,
        revoke: &[Revocation],
        tag: &DedupKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        if crate::notice::count_changes(revoke, &[]) > MAX_MANDATE_CHANGES {
            return Ok(());
        }
        for Revocation { grantee, instruments } in revoke {
            for instrument in instruments {
                let key = (grantor.clone(), grantee.clone(), instrument.clone());
                if self.funds.mandates.get(&self.db, &key)?.is_some() {
                    self.set_mandate(&key, None);
                    self.owe_revocation(key);
                }
            }
        }
        self.note_each(grantor, revoke, &[], tag, now);
        self.note_change(grantor, tag, now);
        Ok(())
    }

    /// A revocation counts even if nothing was on file, since a grant may be on its way.
    fn note_each(
        &mut self,
        grantor: &Party,
        revoke: &[Revocation],
        grant: &[Mandate],
        tag: &DedupKey,
        now: Offset,
    ) {
        let revoked = revoke.iter().map(|it| (&it.grantee, &it.instruments));
        for (grantee, instruments) in
            revoked.chain(grant.iter().map(|it| (&it.grantee, &it.instruments)))
        {
            let all = instruments.is_empty().then(|| Changeable::all_mandates(grantor, grantee));
            for subject in
                instruments.iter().map(|it| Changeable::mandate(grantor, grantee, it)).chain(all)
            {
                subject.note_change(
                    &mut self.db,
                    self.context,
                    Some(change_log::nonce_of(*tag)),
                    now,
                );
            }
        }
    }

    /// The count starts at zero only after a revocation or a lapse, whether or not each grant in between has a total.
    fn needs_fresh_budget(
        &mut self,
        key: &MandateKey,
        new: MandateTerms,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let old = self.funds.mandates.get(&self.db, key)?;
        if !self.context.is_live() {
            return self.needed_fresh_budget(key, old, new);
        }
        Ok(match BUDGETS.get(&self.db, key)? {
            Some(_) => old.is_none_or(|it| it.expires_at < now),
            None => new.total_limit.is_some(),
        })
    }

    /// For the offset of the upgrade. A mandate that has no total by then has had its count ended.
    pub(crate) fn clear_ended_counts(&mut self, now: Offset) -> Result<(), StoreError> {
        let budgets: Vec<_> = BUDGETS.with_prefix(&self.db, &()).collect::<Result<_, _>>()?;
        for (key, _) in budgets {
            if self.funds.mandates.get(&self.db, &key)?.is_some_and(|it| it.total_limit.is_none()) {
                BUDGETS.put(&mut self.db, &key, &Budget { since: now, ..Budget::default() });
            }
        }
        Ok(())
    }

    fn note_change(&mut self, grantor: &Party, tag: &DedupKey, now: Offset) {
        MANDATE_CHANGES.put(&mut self.db, tag, &now);
        LAST_MANDATE_CHANGE.put(&mut self.db, grantor, &now);
        self.effects.touched.push(Topic::Mandates(grantor.clone()));
    }

    /// A notice counts only for the instruments whose issuers its recipient hosts.
    fn file_mandates(
        &mut self,
        recipient: MemberId,
        grantor: &Party,
        revoke: &[Revocation],
        grant: &[Mandate],
        now: Offset,
    ) -> Result<(), StoreError> {
        if crate::notice::count_changes(revoke, grant) > MAX_MANDATE_CHANGES {
            return Ok(());
        }
        let revoked = revoke.iter().map(|it| (&it.grantee, &it.instruments, None));
        let granted = grant.iter().map(|it| (&it.grantee, &it.instruments, Some(it.terms)));
        // Each change touches only keys that the directory vouches for. Nothing here scans, or a
        // stranger could leave tombstones and then have us walk over them again and again.
        for (grantee, instruments, terms) in revoked.chain(granted) {
            if self.context.directory.host(grantee).is_err() {
                continue;
            }
            for instrument in instruments {
                if !is_issued_at(self.context, instrument, recipient) {
                    continue;
                }
                let key = (grantor.clone(), grantee.clone(), instrument.clone());
                if let Some(new) = terms
                    && self.needs_fresh_budget(&key, new, now)?
                {
                    BUDGETS.put(&mut self.db, &key, &Budget { since: now, ..Budget::default() });
                }
                if terms.is_some() && freeze::is_in_force(&self.db, self.context)? {
                    let subject = Changeable::mandate(grantor, grantee, instrument);
                    freeze::note_given(&mut self.db, subject, now);
                }
                self.set_mandate(&key, terms);
                let untold = (recipient, key);
                if recipient != self.context.me()
                    && UNTOLD_REVOCATIONS.get(&self.db, &untold)?.is_some()
                {
                    UNTOLD_REVOCATIONS.delete(&mut self.db, &untold);
                    self.instructions.reminders.wake();
                }
            }
        }
        Ok(())
    }

    /// Returns what the trade must draw on the mandates that have a total limit.
    pub(crate) fn check_mandates(
        &mut self,
        trade: &LocalTrade,
        at: Offset,
    ) -> Result<Vec<Draw>, CheckError> {
        let (mut draws, mut is_contended) = (Vec::new(), false);
        for (key, rights, sums) in asked(trade, self.context) {
            // A helper must keep to the rows.
            let terms = match self.postponed {
                Some(_) => MANDATES.get(&self.db, &key)?,
                None => self.funds.mandates.get(&self.db, &key)?,
            };
            let is_frozen = freeze::has_mandate(&self.db, self.context, &key)?;
            let terms = terms.filter(|it| !is_frozen && it.cover(rights, sums[0].max(sums[1]), at));
            let Some(total_limit) = terms.ok_or(Reason::NoMandate)?.total_limit else { continue };
            let amounts = sums.map(|sum| u64::try_from(sum).expect("it is within the limit"));
            for (spent, amount) in Budget::read(&self.db, &key)?.spent.into_iter().zip(amounts) {
                let left = total_limit.get().saturating_sub(spent.committed);
                if amount > left {
                    return Err(Reason::NoMandate.into());
                }
                is_contended |= amount > left.saturating_sub(spent.in_flight);
            }
            draws.push(Draw { key, amounts });
        }
        if is_contended { Err(Reason::Contended.into()) } else { Ok(draws) }
    }

    /// The amounts stay drawn until the pending request ends.
    pub(crate) fn draw(&mut self, draws: &[Draw]) -> Result<(), StoreError> {
        for Draw { key, amounts } in draws {
            let mut budget = Budget::read(&self.db, key)?;
            for (spent, amount) in budget.spent.iter_mut().zip(amounts) {
                spent.in_flight += amount;
            }
            BUDGETS.put(&mut self.db, key, &budget);
        }
        Ok(())
    }

    /// A trade counts against the budget that it was judged by, and not against a later one.
    pub(crate) fn settle_draws(
        &mut self,
        pending: &PendingRequest,
        has_committed: bool,
    ) -> Result<(), StoreError> {
        for Draw { key, amounts } in &pending.draws {
            let mut budget = Budget::read(&self.db, key)?;
            if budget.since < pending.requested_at {
                for (spent, amount) in budget.spent.iter_mut().zip(amounts) {
                    spent.in_flight = spent.in_flight.checked_sub(*amount).expect("it was drawn");
                    spent.commit(if has_committed { *amount } else { 0 }.into());
                }
                BUDGETS.put(&mut self.db, key, &budget);
            }
        }
        Ok(())
    }

    /// A commit that stolen keys approved counts too, even beyond the total, as it does at any other
    /// node that approved it.
    pub(crate) fn count_undrawn(
        &mut self,
        trade: &LocalTrade,
        requested_at: Offset,
    ) -> Result<(), StoreError> {
        for (key, _, sums) in asked(trade, self.context) {
            let budget = BUDGETS.get(&self.db, &key)?;
            if let Some(mut budget) = budget.filter(|it| it.since < requested_at) {
                budget.spent.iter_mut().zip(sums).for_each(|(spent, sum)| spent.commit(sum));
                BUDGETS.put(&mut self.db, &key, &budget);
            }
        }
        Ok(())
    }
}

fn is_issued_at(
    Context { directory, .. }: &Context,
    instrument: &Instrument,
    host: MemberId,
) -> bool {
    directory.issuer(instrument).is_ok_and(|it| directory.is_hosted_by(&it, host))
}

/// What a trade asks of each mandate for which this node answers: its rights, and its sums by
/// [`Direction`]. The limits are on sums, so splitting a leg gains nothing.
fn asked<'a>(
    trade: &'a LocalTrade,
    context: &Context,
) -> impl Iterator<Item = (MandateKey, Rights, [u128; 2])> + use<'a> {
    let mut asked = SmallMap::<(&Party, &Instrument), (Rights, [u128; 2])>::default();
    for leg in trade.legs() {
        let mut ask = |party, direction: Direction, right: Right| {
            let (rights, sums) = asked.or_default((party, &leg.instrument));
            *rights |= right;
            sums[direction as usize] += u128::from(leg.amount);
        };
        if context.stores(&leg.sender, &leg.instrument) {
            ask(&leg.sender, Direction::Sent, Right::of_sender(leg.kind));
        }
        if context.hosts(&leg.receiver) {
            ask(&leg.receiver, Direction::Received, Right::Receive);
        }
    }
    let submitter = &trade.key.submitter;
    let of_others = asked.into_iter().filter(move |((party, _), _)| *party != submitter);
    of_others.map(|((party, instrument), (rights, sums))| {
        ((party.clone(), submitter.clone(), instrument.clone()), rights, sums)
    })
}
