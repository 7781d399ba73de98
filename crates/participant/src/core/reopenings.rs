//! How an issuer's reopening after a resumption reaches the owners' nodes.
//!
//! **Invariant: every participant comes to know what each issuer has reopened.** It goes the way of [events](super::events),
//! and so also to a member that is admitted later, or has lost keys. No vote rests on the word. It only lets waiting
//! instructions [wait for the issuer](accounts::obstacles), rather than use up their attempts.

use std::collections::BTreeSet;

use ledger::{Offset, Party};
use store::StoreError;
use stream::MemberId;

use crate::accounts;
use crate::core::Step;
use crate::state::schema::{
    Bar, INSTRUMENTS_REOPENED, ISSUERS, LAST_EVENT_CHANGE, OWN_REOPENINGS, PARTIES_REOPENED,
    Reopening,
};

impl Step<'_> {
    /// A party here has made it.
    pub(super) fn reopen(&mut self, reopening: Reopening) -> Result<(), StoreError> {
        let now = reopening.at;
        self.note_reopening(&reopening, now)?;
        if ISSUERS.get(&self.db, &reopening.issuer)?.is_some() {
            self.owe_reopenings(vec![reopening], now);
        }
        Ok(())
    }

    /// These have been given instruments. Nobody was told if one reopened while it issued nothing.
    pub(super) fn tell_of_new_issuers(
        &mut self,
        issuers: BTreeSet<Party>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let mut owed = Vec::new();
        for issuer in issuers.into_iter().filter(|_| self.context.ticket().is_some()) {
            if self.context.hosts(&issuer)
                && !accounts::awaits_party(&self.db, self.context, &issuer)?
            {
                owed.push(Reopening { issuer, instrument: None, at: now });
            }
        }
        self.owe_reopenings(owed, now);
        Ok(())
    }

    fn owe_reopenings(&mut self, owed: Vec<Reopening>, now: Offset) {
        if self.context.is_revised() && self.context.ticket().is_some() && !owed.is_empty() {
            OWN_REOPENINGS.put(&mut self.db, &now, &owed);
            LAST_EVENT_CHANGE.put(&mut self.db, &(), &now);
            self.instructions.reminders.wake();
        }
    }

    /// One from before the last resumption counts for nothing, however late it is told.
    pub(super) fn on_reopenings(
        &mut self,
        told: &[Reopening],
        sender: MemberId,
        now: Offset,
    ) -> Result<(), StoreError> {
        for reopening @ Reopening { issuer, instrument, at } in told {
            let directory = &self.context.directory;
            if directory.is_hosted_by(issuer, sender)
                && instrument.iter().all(|it| directory.is_issuer(issuer, it))
                && *at <= now
                && !self.context.was_resumed_after(*at)
            {
                self.note_reopening(reopening, now)?;
            }
        }
        Ok(())
    }

    fn note_reopening(
        &mut self,
        Reopening { issuer, instrument, at }: &Reopening,
        now: Offset,
    ) -> Result<(), StoreError> {
        match instrument {
            Some(instrument) => {
                INSTRUMENTS_REOPENED.put(&mut self.db, instrument, at);
                self.lift_bar(Bar::ResumedInstrument(instrument.clone()), now)
            }
            None => {
                PARTIES_REOPENED.put(&mut self.db, issuer, at);
                self.lift_bar(Bar::ResumedParty(issuer.clone()), now)
            }
        }
    }
}
