//! Earliest-deadline-first queues for the follow-ups that can wait, and for which there is no room.
//!
//! A case in one of them has no appointment, and costs nothing until there is room or it can wait no
//! longer. So a burst leaves the appointments to the instructions that are short of time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ledger::Offset;
use stream::{Congestion, MemberId, TIME_TO_SPARE};

use crate::matching::FollowUp;
use crate::state::schema::InstructionKey;

/// For all queues together. Any beyond these are left to a rescan.
const MAX_DEFERRED: usize = 1 << 19;
/// In a burst, most sides wait for others that are merely behind them in some line. Telling those would
/// double the work, so allegements and recalls wait this long for the burst to end. Where time is short, they wait for half of it.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    Reader(MemberId),
    Window,
    Calm,
}

impl Awaited {
    fn holds(self, congestion: &Congestion) -> bool {
        match self {
            Self::Reader(member) => congestion.paused.contains(&member),
            Self::Window => congestion.room == Some(0),
            Self::Calm => congestion.is_deferring,
        }
    }
}

pub struct Wait {
    awaited: Awaited,
    /// The follow-up can wait no longer than this.
    pub until: Offset,
}

impl Wait {
    /// For a follow-up that is `due` until its trade's deadline. An attempt ends work that is under way,
    /// so it does not wait for the node's own window.
    pub fn of(
        follow_up: FollowUp,
        due: Range<Offset>,
        needed: &[MemberId],
        congestion: &Congestion,
    ) -> Option<Self> {
        let mut until = due.end.minus(TIME_TO_SPARE);
        let own: &[Awaited] = match follow_up {
            FollowUp::Assemble => &[],
            FollowUp::Allege | FollowUp::Recall => {
                let halfway = due.start.plus(due.end.since(due.start) / 2);
                until = until.max(halfway).min(due.start.plus(LONGEST_SILENCE));
                &[Awaited::Calm, Awaited::Window]
            }
            _ => &[Awaited::Window],
        };
        let readers = needed.iter().chain([&MemberId::MEDIATOR]).copied().map(Awaited::Reader);
        let awaited = own.iter().copied().chain(readers).find(|it| it.holds(congestion))?;
        Some(Self { awaited, until })
    }
}

#[derive(Default)]
pub struct Deferred {
    /// Each case is there with the time until which it can wait. Some may have ended since.
    queues: BTreeMap<Awaited, BTreeSet<(Offset, InstructionKey)>>,
}

impl Deferred {
    /// Returns whether there was room.
    pub fn insert(&mut self, case: InstructionKey, Wait { awaited, until }: Wait) -> bool {
        let has_room = self.queues.values().map(BTreeSet::len).sum::<usize>() < MAX_DEFERRED;
        self.queues.entry(awaited).or_default().extend(has_room.then_some((until, case)));
        has_room
    }

    fn due_queue(&self, now: Offset, congestion: &Congestion) -> Option<Awaited> {
        let due = self.queues.iter().find(|(awaited, queue)| {
            queue.first().is_some_and(|(until, _)| *until <= now || !awaited.holds(congestion))
        });
        due.map(|(awaited, _)| *awaited)
    }

    pub fn is_due(&self, now: Offset, congestion: &Congestion) -> bool {
        self.due_queue(now, congestion).is_some()
    }

    pub fn next(&mut self, now: Offset, congestion: &Congestion) -> Option<InstructionKey> {
        let queue = self.queues.get_mut(&self.due_queue(now, congestion)?)?;
        queue.pop_first().map(|(_, case)| case)
    }
}
