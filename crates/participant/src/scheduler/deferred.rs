//! Earliest-deadline-first queues for the follow-ups that can wait, and for which there is no room.
//!
//! A case in one of them has no appointment, and costs nothing until there is room or it can wait no
//! longer. So a burst leaves the appointments to the instructions that are short of time.
//!
//! What is addressed to a silent member waits here too. A release waits for its return, and anything else
//! *trickles* out, so slowly that the sequencer never has to hold up this node's other messages for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use base::Bound;
use ledger::Offset;
use stream::{Congestion, MemberId, TIME_TO_SPARE};

use crate::matching::FollowUp;
use crate::scheduler::look::Cause;
use crate::state::schema::InstructionKey;

/// For the queues of all silent members together, and as many again for the rest. Any beyond these are left to a rescan.
const MAX_DEFERRED: Bound = Bound::window(1 << 19, 1);
/// In a burst, most sides wait for others that are merely behind them in some line. Telling those would
/// double the work, so allegements and recalls wait this long for the burst to end. Where time is short, they wait for half of it.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);
/// This makes 200 a second, and the sequencer takes 512 for a member that reads nothing.
const TRICKLE_INTERVAL: Duration = Duration::from_millis(5);
/// A trickle makes up for no more than this much time in which nothing was sent.
const TRICKLE_BURST: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    Reader(MemberId),
    Window,
    Calm,
    Return(MemberId),
    /// The member's return, or a place in the trickle.
    Trickle(MemberId),
    /// The member is back, and the case has its place in the waitlist again.
    Look,
}

impl Awaited {
    fn holds(self, congestion: &Congestion) -> bool {
        match self {
            Self::Reader(member) => congestion.paused.contains(&member),
            Self::Window => congestion.room == Some(0),
            Self::Calm => congestion.is_deferring,
            Self::Return(member) | Self::Trickle(member) => congestion.is_silent(member),
            Self::Look => false,
        }
    }

    fn is_silence(self) -> bool {
        matches!(self, Self::Return(_) | Self::Trickle(_) | Self::Look)
    }
}

pub struct Wait {
    awaited: Awaited,
    /// The follow-up can wait no longer than this.
    pub until: Offset,
}

impl Wait {
    /// For a follow-up that is `due` until its trade's last chance. An attempt ends work that is under way,
    /// so it does not wait for the node's own window.
    ///
    /// One that `is_before_its_date` cannot settle in this burst, so its allegement is needed in any case. If that waited
    /// for the burst's end, it would be sent while all of that date settle.
    pub fn of(
        follow_up: FollowUp,
        (due, is_before_its_date): (Range<Offset>, bool),
        needed: &[MemberId],
        congestion: &Congestion,
    ) -> Option<Self> {
        let mut until = due.end.minus(TIME_TO_SPARE);
        let own: &[Awaited] = match follow_up {
            FollowUp::Assemble => &[],
            FollowUp::Allege
            | FollowUp::Recall
            | FollowUp::TellTimeLimit
            | FollowUp::TellConsent => {
                let halfway = due.start.plus(due.end.since(due.start) / 2);
                until = until.max(halfway).min(due.start.plus(LONGEST_SILENCE));
                match is_before_its_date {
                    true => &[Awaited::Window],
                    false => &[Awaited::Calm, Awaited::Window],
                }
            }
            _ => &[Awaited::Window],
        };
        let readers = needed.iter().chain([&MemberId::MEDIATOR]).copied().map(Awaited::Reader);
        let awaited = own.iter().copied().chain(readers).find(|it| it.holds(congestion))?;
        Some(Self { awaited, until })
    }

    pub fn for_return(silent: MemberId, until: Offset) -> Self {
        Self { awaited: Awaited::Return(silent), until }
    }

    pub fn for_trickle(silent: MemberId, until: Offset) -> Self {
        Self { awaited: Awaited::Trickle(silent), until }
    }
}

#[derive(Default)]
pub struct Deferred {
    /// Each case is there with the time until which it can wait. Some may have ended since.
    queues: BTreeMap<Awaited, BTreeSet<(Offset, InstructionKey)>>,
    trickles_at: Offset,
}

impl Deferred {
    /// Returns whether there was room.
    pub fn insert(&mut self, case: InstructionKey, Wait { awaited, until }: Wait) -> bool {
        let alike = self.queues.iter().filter(|(it, _)| it.is_silence() == awaited.is_silence());
        let has_room = alike.map(|(_, queue)| queue.len()).sum::<usize>() < MAX_DEFERRED.get();
        self.queues.entry(awaited).or_default().extend(has_room.then_some((until, case)));
        has_room
    }

    fn returned_queue(&self, congestion: &Congestion) -> Option<Awaited> {
        let returned = self.queues.iter().find(|(awaited, queue)| {
            matches!(awaited, Awaited::Return(_)) && !queue.is_empty() && !awaited.holds(congestion)
        });
        returned.map(|(awaited, _)| *awaited)
    }

    /// Whether a member is back, and some that waited for it have yet to rejoin their waitlists.
    pub fn has_returned(&self, congestion: &Congestion) -> bool {
        self.returned_queue(congestion).is_some()
    }

    /// Returns the next of those, which from now on waits only for its look.
    pub fn next_returned(&mut self, congestion: &Congestion) -> Option<InstructionKey> {
        let awaited = self.returned_queue(congestion)?;
        let (until, case) = self.queues.get_mut(&awaited)?.pop_first()?;
        self.queues.entry(Awaited::Look).or_default().insert((until, case.clone()));
        Some(case)
    }

    fn due_queue(&self, now: Offset, congestion: &Congestion) -> Option<Awaited> {
        let due = self.queues.iter().find(|(awaited, queue)| {
            queue.first().is_some_and(|(until, _)| *until <= now || !awaited.holds(congestion))
        });
        due.map(|(awaited, _)| *awaited)
    }

    /// The queue with the earliest deadline, if the trickle has room.
    fn trickling_queue(&self, now: Offset) -> Option<Awaited> {
        let queues = self.queues.iter().filter(|(it, _)| matches!(it, Awaited::Trickle(_)));
        let (_, awaited) = queues.filter_map(|(it, queue)| Some((queue.first()?, *it))).min()?;
        (self.trickles_at <= now).then_some(awaited)
    }

    pub fn is_due(&self, now: Offset, congestion: &Congestion) -> bool {
        self.due_queue(now, congestion).or_else(|| self.trickling_queue(now)).is_some()
    }

    pub fn next(
        &mut self,
        now: Offset,
        congestion: &Congestion,
    ) -> Option<(InstructionKey, Cause)> {
        let (awaited, cause) = match self.due_queue(now, congestion) {
            Some(due) => (due, Cause::Due),
            None => (self.trickling_queue(now)?, Cause::Trickle),
        };
        if cause == Cause::Trickle {
            self.trickles_at =
                self.trickles_at.max(now.minus(TRICKLE_BURST)).plus(TRICKLE_INTERVAL);
        }
        self.queues.get_mut(&awaited)?.pop_first().map(|(_, case)| (case, cause))
    }
}
