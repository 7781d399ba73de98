//! Holds each outcome against what was suspended when its request was sequenced.
//!
//! It knows a suspension by the change that governance sent for it, and its time from the true log.
//! So it shares no bookkeeping with the nodes.

use std::cell::Cell;

use ledger::{Code, Offset, Outcome, Update};
use seal::{Directory, Subject};
use stream::{Amendment, Class, Submission};

use super::TrueLog;
use crate::environment::{Checked, require};

#[derive(Default)]
pub struct Suspensions {
    /// Each by the digest of its change.
    sent: Vec<(base::Fingerprint, Subject, bool)>,
    /// Commits that were shown, of which something was suspended between the request and the verdict.
    pub commits_overtaken: Cell<u64>,
}

impl Suspensions {
    pub fn sent(&mut self, submission: &Submission, subject: Subject, is_suspended: bool) {
        self.sent.extend(digest(submission).map(|it| (it, subject, is_suspended)));
    }

    /// Nothing commits that was suspended at its request, and nothing is told so while nothing was.
    pub fn explain(&self, update: &Update, log: &TrueLog, directory: &Directory) -> Checked {
        let involves = |subject: &Subject| {
            let mut sides = update.legs.iter().flat_map(|leg| [&leg.sender, &leg.receiver]);
            match subject {
                Subject::Instrument(it) => update.legs.iter().any(|leg| leg.instrument == *it),
                Subject::Party(it) => update.submitter == *it || sides.any(|side| side == it),
                Subject::Member(name) => {
                    let parties = update.legs.iter().flat_map(|leg| directory.stakeholders(leg));
                    parties
                        .chain([update.submitter.clone()])
                        .any(|it| directory.host(&it).is_ok_and(|it| it.to_string() == *name))
                }
            }
        };
        let (id, suspended) = (&update.trade_id, self.at(update.requested_at, log));
        match update.outcome {
            Outcome::Committed => {
                require!(
                    !suspended.iter().any(involves),
                    "{id} committed, though {suspended:?} were suspended"
                );
                let is_overtaken = self.at(update.offset, log).iter().any(involves);
                self.commits_overtaken.update(|count| count + u64::from(is_overtaken));
            }
            Outcome::Aborted(Code::Suspended) => {
                require!(
                    !suspended.is_empty(),
                    "{id} was aborted for a suspension, and there was none"
                );
            }
            Outcome::Aborted(_) => {}
        }
        Ok(())
    }

    fn at(&self, offset: Offset, log: &TrueLog) -> Vec<Subject> {
        let mut suspended = Vec::new();
        let earlier =
            log.submissions.iter().take_while(|it| !self.sent.is_empty() && it.timestamp < offset);
        for change in earlier.filter_map(|it| digest(&it.submission)) {
            if let Some((_, subject, is_suspended)) = self.sent.iter().find(|it| it.0 == change) {
                suspended.retain(|it| it != subject);
                suspended.extend(is_suspended.then(|| subject.clone()));
            }
        }
        suspended
    }
}

pub(super) fn digest(submission: &Submission) -> Option<base::Fingerprint> {
    let change =
        (submission.class == Class::Registry).then(|| Amendment::decode(&submission.common))?;
    change.map(|it| it.digest())
}
