//! A transactional outbox for cancellations and revocations that have taken effect at this node alone.
//!
//! Either goes out as two urgent submissions under one tag: one for all the nodes concerned, and then one
//! for this node alone. The sequencer takes the first if every recipient has room, and else the second.
//! That is enough to stop a trade, since none commits without this node's approval.
//!
//! **Invariant:** every other node that the first would have reached has a row here, until the log shows
//! that it has been told. Each is told by itself, so one that has no room keeps nothing from the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{Offset, Party, Term};
use store::{Read, StoreError};
use stream::{Congestion, MemberId, Submission};

use crate::core::Step;
use crate::core::instruction::pace::{Pace, REPEAT_AFTER};
use crate::legacy::missed::Journal;
use crate::legacy::{census, roll_call};
use crate::state::schema::{InstructionKey, MandateKey, UNTOLD_CANCELLATIONS, UNTOLD_REVOCATIONS};
use crate::{CallError, Context, LedgerSnapshot};

/// Between two rounds: the first if the rows have changed since the last one, and else the second.
const PAUSE: (Duration, Duration) = (Duration::from_millis(50), REPEAT_AFTER);

/// When the node next tells the others. It is not stored, as a round too many is harmless.
#[derive(Default)]
pub struct Reminders {
    sent_at: Offset,
    /// The last round found no rows.
    is_idle: bool,
    has_news: bool,
    pace: Pace,
    pub journal: Option<Journal>,
    /// The last round could not answer the roll call without that.
    pub lacks_journal: bool,
}

impl Reminders {
    pub fn wake(&mut self) {
        (self.is_idle, self.has_news) = (false, true);
    }

    pub fn is_due(&self, now: Offset) -> bool {
        !self.is_idle && self.sent_at.plus(if self.has_news { PAUSE.0 } else { PAUSE.1 }) <= now
    }

    pub fn take(
        &mut self,
        db: &dyn Read,
        context: &Context,
        congestion: &Congestion,
    ) -> Result<Vec<Submission>, StoreError> {
        let for_twins = census::owed_to_twins(db, context, self.journal.as_mut())?;
        self.lacks_journal = self.journal.is_none() && roll_call::awaits_answer(db, context)?;
        let round = LedgerSnapshot::new(db, context).and_then(|snapshot| {
            let (now, mut has_rows) = (snapshot.offset(), false);
            self.pace.begin_round(now);
            let reminders = snapshot.reminders(&for_twins, &mut |member, tag| {
                has_rows = true;
                self.pace.admits((member, tag), congestion, now)
            })?;
            (self.sent_at, self.has_news) = (now, false);
            self.is_idle = reminders.is_empty() && !has_rows;
            Ok(reminders)
        });
        match round {
            Ok(reminders) => Ok(reminders),
            Err(CallError::Problem(_)) => Ok(Vec::new()),
            Err(CallError::Store(error)) => Err(error),
        }
    }
}

impl Step<'_> {
    pub(crate) fn owe_cancellation(
        &mut self,
        case: &InstructionKey,
        term: Term,
        to: &BTreeSet<Party>,
    ) {
        let mut by_host = BTreeMap::<MemberId, BTreeSet<Party>>::new();
        for party in to.iter().filter(|party| !self.context.hosts(party)) {
            if let Ok(host) = self.context.directory.host(party) {
                by_host.entry(host).or_default().insert(party.clone());
            }
        }
        for (host, parties) in by_host {
            UNTOLD_CANCELLATIONS.put(&mut self.db, &(host, case.clone()), &(term, parties));
            self.instructions.reminders.wake();
        }
    }

    pub(crate) fn on_told(&mut self, member: MemberId, case: InstructionKey) {
        UNTOLD_CANCELLATIONS.delete(&mut self.db, &(member, case));
        self.instructions.reminders.wake();
    }

    /// The row goes with the next change to that mandate which reaches the issuer's node.
    pub(crate) fn owe_revocation(&mut self, key: MandateKey) {
        let directory = &self.context.directory;
        let host = directory.issuer(&key.2).and_then(|issuer| directory.host(&issuer));
        if let Some(host) = host.ok().filter(|host| *host != self.context.me()) {
            UNTOLD_REVOCATIONS.put(&mut self.db, &(host, key), &());
            self.instructions.reminders.wake();
        }
    }
}
