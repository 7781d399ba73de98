//! How far a sender may run ahead of a reader.
//!
//! Fair turns share out the log, but an envelope can cost its reader a hundred times what it costs
//! the log. Without this, one member could bury every node under requests that only need rejecting.
//!
//! **Invariant.** Of one sender's envelopes from the last [`PATIENCE`], a reader has at most
//! [`MAX_UNREAD`] that it has not reported read. So a sender goes as fast as its readers do, and a
//! reader that is down, or lies, still gets that many from each sender in each such span.
//! Votes have an allowance of their own, so that neither kind can hold up the other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stream::wire::REPORT_READ_EVERY;
use stream::{MemberId, Submission, Timestamp};

const MAX_UNREAD: usize = 512;
/// Far more than an honest node has outstanding, and some milliseconds of the mediator's time.
const MAX_UNREAD_VOTES: usize = 4096;
const PATIENCE: Duration = Duration::from_secs(1);

/// Some consecutive envelopes, of which only the last's time is kept.
struct Run {
    count: usize,
    last: Timestamp,
}

#[derive(Default)]
pub struct Unread {
    /// By sender, recipient and allowance, oldest first.
    runs: BTreeMap<(MemberId, MemberId, usize), VecDeque<Run>>,
    read_through: BTreeMap<MemberId, Timestamp>,
    swept_at: Timestamp,
}

/// Verdicts answer requests, which are counted, and must never wait. Whatever goes to the mediator
/// alone passes for a vote, and costs it no public-key operation.
fn allowance(sender: MemberId, submission: &Submission) -> Option<usize> {
    let is_vote = matches!(submission.parts[..], [(MemberId::MEDIATOR, _)]);
    (sender >= MemberId::FIRST_PARTICIPANT).then_some(if is_vote {
        MAX_UNREAD_VOTES
    } else {
        MAX_UNREAD
    })
}

impl Unread {
    /// Of a member's replicas, the one that is furthest counts.
    pub fn has_read(&mut self, reader: MemberId, through: Timestamp) {
        let known = self.read_through.entry(reader).or_default();
        *known = through.max(*known);
    }

    /// Counts the submission, unless one of its recipients has no room for it.
    pub fn admit(&mut self, now: Timestamp, sender: MemberId, submission: &Submission) -> bool {
        let Some(allowance) = allowance(sender, submission) else { return true };
        let horizon = now.minus(PATIENCE);
        if self.swept_at < horizon {
            self.swept_at = now;
            self.runs.retain(|_, runs| runs.back().is_some_and(|run| run.last > horizon));
        }
        let mut recipients = submission.parts.iter().map(|(recipient, _)| *recipient);
        let has_room = recipients.clone().all(|recipient| {
            let Some(runs) = self.runs.get_mut(&(sender, recipient, allowance)) else {
                return true;
            };
            let read = self.read_through.get(&recipient).map_or(horizon, |it| horizon.max(*it));
            runs.retain(|run| run.last > read);
            runs.iter().map(|run| run.count).sum::<usize>() < allowance
        });
        while has_room && let Some(recipient) = recipients.next() {
            let runs = self.runs.entry((sender, recipient, allowance)).or_default();
            match runs.back_mut().filter(|run| run.count < REPORT_READ_EVERY) {
                Some(run) => *run = Run { count: run.count + 1, last: now },
                None => runs.push_back(Run { count: 1, last: now }),
            }
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use stream::Class;

    use super::*;

    const SENDER: MemberId = MemberId(2);
    const START: Timestamp = Timestamp(5_000_000);

    /// How many of two thousand get in, a microsecond apart.
    fn admitted(unread: &mut Unread, from: Timestamp, sender: MemberId, to: &[u16]) -> usize {
        let submission = Submission {
            class: Class::Finishes,
            expires_at: Timestamp::MAX,
            once: None,
            common: Default::default(),
            parts: to.iter().map(|member| (MemberId(*member), Default::default())).collect(),
        };
        (0..2_000).filter(|n| unread.admit(Timestamp(from.0 + n), sender, &submission)).count()
    }

    #[test]
    fn a_sender_goes_as_fast_as_its_slowest_recipient_and_holds_up_no_other() {
        let (mut unread, later) = (Unread::default(), Timestamp(START.0 + 2_000));
        assert_eq!(admitted(&mut unread, START, SENDER, &[1, 3]), MAX_UNREAD);
        unread.has_read(MemberId(1), later);
        assert_eq!(admitted(&mut unread, later, SENDER, &[1, 3]), 0);
        assert_eq!(admitted(&mut unread, later, MemberId(4), &[1, 3]), MAX_UNREAD);
        unread.has_read(MemberId(3), Timestamp(START.0 + REPORT_READ_EVERY as u64));
        assert_eq!(admitted(&mut unread, later, SENDER, &[1, 3]), REPORT_READ_EVERY);
    }

    #[test]
    fn a_silent_reader_slows_a_sender_but_does_not_stop_it() {
        let mut unread = Unread::default();
        assert_eq!(admitted(&mut unread, START, SENDER, &[3]), MAX_UNREAD);
        assert_eq!(admitted(&mut unread, START.plus(PATIENCE / 2), SENDER, &[3]), 0);
        assert_eq!(admitted(&mut unread, START.plus(PATIENCE * 2), SENDER, &[3]), MAX_UNREAD);
    }

    #[test]
    fn honest_votes_and_verdicts_never_wait() {
        let mut unread = Unread::default();
        assert_eq!(admitted(&mut unread, START, SENDER, &[1, 3]), MAX_UNREAD);
        assert_eq!(admitted(&mut unread, START, SENDER, &[1]), 2_000);
        for _ in 0..=MAX_UNREAD_VOTES / 2_000 {
            assert_eq!(admitted(&mut unread, START, MemberId::MEDIATOR, &[2, 3]), 2_000);
        }
    }

    #[test]
    fn a_flood_of_votes_goes_at_the_mediators_pace_and_holds_up_no_request() {
        let mut unread = Unread::default();
        let votes: usize = (0..5).map(|_| admitted(&mut unread, START, SENDER, &[1])).sum();
        assert_eq!(votes, MAX_UNREAD_VOTES);
        assert_eq!(admitted(&mut unread, START, SENDER, &[1, 3]), MAX_UNREAD);
        assert_eq!(admitted(&mut unread, START, MemberId(3), &[1]), 2_000);
        let later = Timestamp(START.0 + 2_000);
        unread.has_read(MemberId::MEDIATOR, later);
        assert_eq!(admitted(&mut unread, later, SENDER, &[1]), 2_000);
    }
}
