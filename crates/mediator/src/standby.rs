//! Only the primary replica sends its verdicts. The others keep theirs until the log shows that they are not needed.
//!
//! **Invariant.** A replica drops a verdict only once another's is in the log or has expired. It holds because the sender of
//! a [note](Standby::note) has put all the verdicts that it speaks of ahead of it in one lane, and a lane keeps its order.
//! So a [`Role`] is only advice. With two primaries some verdicts lose to each other, and with none each waits for [`PATIENCE`].

use std::collections::VecDeque;
use std::time::Duration;

use commit::Message;
use commit::codec::{decode, encode};
use stream::wire::Role;
use stream::{Class, Delivery, MemberId, Submission, Timestamp};

const NOTE_EVERY: Duration = Duration::from_millis(50);
/// In the time of its own stream, so that a standby which lags blames nobody. A note takes up to two commits, and the wait for a batch.
const PATIENCE: Duration = Duration::from_millis(250);

struct Kept<T> {
    requested_at: Timestamp,
    decided_at: Timestamp,
    verdict: T,
}

/// A `T` is whatever it takes to make a verdict.
pub struct Standby<T> {
    /// In the order of their decisions.
    kept: VecDeque<Kept<T>>,
    /// It has followed every request from here on, and lost none of their verdicts.
    answers_from: Option<Timestamp>,
    has_news: bool,
    noted_through: Timestamp,
    pub role: Role,
}

impl<T> Default for Standby<T> {
    fn default() -> Self {
        let (kept, answers_from, has_news, noted_through, role) = Default::default();
        Self { kept, answers_from, has_news, noted_through, role }
    }
}

impl<T> Standby<T> {
    /// For each envelope that it reads, in turn with what those [decide](Self::decide).
    pub fn read(&mut self, delivery: &Delivery) {
        self.answers_from.get_or_insert(delivery.timestamp);
        if delivery.sender == MemberId::MEDIATOR
            && let Ok(Message::VerdictsSent { from, through }) = decode(&delivery.common)
        {
            self.kept.retain(|it| it.requested_at < from || it.decided_at > through);
        }
    }

    /// There is no `verdict` if it has sent one already, on a preview.
    pub fn decide(&mut self, requested_at: Timestamp, decided_at: Timestamp, verdict: Option<T>) {
        self.has_news = true;
        self.kept.extend(verdict.map(|verdict| Kept { requested_at, decided_at, verdict }));
    }

    /// It may have missed a request or a vote, or a verdict could not be sent. So it answers only for what it reads from now on.
    pub fn disclaim(&mut self) {
        self.answers_from = None;
    }

    /// The verdicts to send, now that it has read up to `through`.
    pub fn take_due(&mut self, through: Timestamp) -> Vec<T> {
        let is_due =
            |it: &Kept<T>| self.role == Role::Primary || it.decided_at.plus(PATIENCE) <= through;
        let due = self.kept.partition_point(is_due);
        self.kept.drain(..due).map(|it| it.verdict).collect()
    }

    /// What to send behind those verdicts, if anything.
    pub fn note(&mut self, through: Timestamp) -> Option<Submission> {
        let is_due = self.has_news && self.noted_through.plus(NOTE_EVERY) <= through;
        let from = self
            .answers_from
            .filter(|_| is_due && self.role == Role::Primary && self.kept.is_empty())?;
        (self.has_news, self.noted_through) = (false, through);
        Some(Submission {
            class: Class::Completion,
            expires_at: through.plus(PATIENCE),
            once: None,
            common: encode(&Message::VerdictsSent { from, through }).into(),
            parts: vec![(MemberId::MEDIATOR, Default::default())],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Timestamp {
        Timestamp(ms * 1000)
    }

    fn as_read(note: &Submission, sender: MemberId, ms: u64) -> Delivery {
        note.delivery_to(MemberId::MEDIATOR, sender, at(ms)).unwrap()
    }

    /// It has read from `from_ms` on, and has decided each request ten milliseconds after it came.
    fn having_decided(role: Role, from_ms: u64, requests_ms: &[u64]) -> Standby<u64> {
        let mut standby = Standby { role, answers_from: Some(at(from_ms)), ..Standby::default() };
        requests_ms.iter().for_each(|ms| standby.decide(at(*ms), at(ms + 10), Some(*ms)));
        standby
    }

    #[test]
    fn a_standby_sends_just_what_no_note_covers_once_it_is_promoted_or_has_waited() {
        let mut primary = having_decided(Role::Primary, 1015, &[1020, 1030]);
        assert_eq!(primary.note(at(1040)), None, "its verdicts must come first");
        assert_eq!(primary.take_due(at(1040)), [1020, 1030]);
        let note = primary.note(at(1040)).unwrap();

        let mut standby = having_decided(Role::Standby, 0, &[1010, 1020, 1030, 1031]);
        standby.read(&as_read(&note, MemberId::MEDIATOR, 1060));
        assert_eq!(standby.take_due(at(1269)), [0; 0]);
        assert_eq!(
            standby.take_due(at(1270)),
            [1010],
            "the primary had started after that request"
        );
        standby.role = Role::Primary;
        assert_eq!(standby.take_due(at(1270)), [1031]);
    }

    #[test]
    fn no_note_counts_from_a_participant_and_none_is_made_of_a_verdict_that_was_lost() {
        let mut primary = having_decided(Role::Primary, 0, &[1020]);
        primary.take_due(at(1040));
        let forged = as_read(&primary.note(at(1040)).unwrap(), MemberId::FIRST_PARTICIPANT, 1060);
        let mut standby = having_decided(Role::Standby, 0, &[1020, 1050]);
        standby.read(&forged);

        primary.decide(at(1050), at(1060), None);
        primary.disclaim();
        assert_eq!(primary.note(at(1100)), None);
        primary.read(&Delivery { timestamp: at(1101), ..forged });
        standby.read(&as_read(&primary.note(at(1110)).unwrap(), MemberId::MEDIATOR, 1130));
        assert_eq!(standby.take_due(at(2000)), [1020, 1050]);
    }
}
