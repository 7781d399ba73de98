//! A state machine for each call that waits for the log: when it sends, when it answers, and what
//! its errors may claim.
//!
//! **Invariant: `NOT_READY`, `OVERLOADED`, `QUOTA_EXCEEDED` and `NODE_SILENT` mean that nothing which
//! the call sent can still be sequenced.** A client that is told so may take a new id. It holds because a command
//! sends a trade again only once its node has read past the expiry of its last send, and because a
//! node that cannot go on after a send says `UNAVAILABLE`, which promises nothing.
//!
//! The shell and the simulator both drive these. Each polls a command at first, whenever its topic
//! is touched, and when the time that the last poll gave has passed.

mod accounts;
mod amendment;
mod announce;
mod barrier;
mod cancellation;
mod closing;
mod events;
mod mandates;
mod offers;
mod revising;
mod submit;
mod touch;

use std::time::Duration;

use ledger::{Code, Offset, Problem};
use rand::CryptoRng;
use stream::{AdmissionError, Class, DedupKey, MemberId, Submission, Touch, Work};

pub use self::accounts::SetAccount;
pub use self::amendment::Amend;
pub use self::announce::Announce;
pub use self::barrier::ReadBarrier;
pub use self::cancellation::Cancellation;
pub use self::events::ChangeEvent;
pub use self::mandates::ChangeMandates;
pub use self::offers::{ChangeOffer, MakeOffer};
pub use self::submit::SubmitCommand;
pub use self::touch::{out_of_touch, sayable};
use crate::{CallError, LedgerSnapshot, Topic};

/// An expiry passes without touching any topic, so a waiting call also looks this often.
const LOOK_AGAIN: Duration = Duration::from_millis(250);
/// Old calls look less often, since under overload thousands of coordinations wait for sides that
/// have been turned away.
const LOOK_AGAIN_WHEN_OLD: Duration = Duration::from_secs(1);
/// A call that has waited this long on an offset that stands still is sent to try elsewhere.
pub const MAX_STANDSTILL: Duration = Duration::from_secs(3);
/// A longer gap between two steps means that the node itself stood still, which says nothing of the log.
const MAX_GAP: Duration = Duration::from_secs(2);

/// What a command needs of the node at which it runs.
pub trait Node {
    /// Asks a ledger snapshot that reflects everything the node has read so far.
    fn ask<T>(
        &mut self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem>;

    /// A node that has no link of its own is always in touch.
    fn touch(&mut self) -> Touch {
        Touch::Close
    }

    /// Whether admission control lets this submission go out now.
    fn admit(&mut self, submission: &Submission, work: Work) -> Result<(), AdmissionError>;

    /// Whether none of these members is silent or overloaded.
    fn hears(&mut self, members: &[MemberId]) -> Result<(), AdmissionError>;

    /// Whether the node has sent something with this tag that may yet be sequenced after what it sends next.
    fn is_sending(&mut self, tag: DedupKey) -> bool;

    /// Whether a read barrier has passed that was sent after this call first asked. The node polls the call when
    /// one has. It is `None` if the node shares no barriers among its calls, so that each must send its own.
    fn shared_barrier(&mut self, _: Class) -> Option<bool> {
        None
    }

    /// After an error, the submission has not gone out.
    fn send(&mut self, submission: Submission) -> Result<(), Problem>;
}

/// One kind of call.
pub trait Command {
    type Answer;

    /// What the core touches when the call may be able to go on.
    fn topic(&self) -> Topic;

    /// Whether something that it has sent is in the log, or may yet get there.
    fn was_sent(&self) -> bool;

    /// Only a call that changes nothing is taken while the ledger awaits its upgrade.
    fn is_change(&self) -> bool {
        true
    }

    /// Whether the core is sure to touch the topic when the call can end, even by the passing of time.
    fn is_watched(&self) -> bool {
        false
    }

    /// `age` is how long ago the call began, by the node's own clock.
    fn step(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<Self::Answer>, Problem>;
}

pub enum Step<T> {
    Done(T),
    /// The node has read this far, and the command must wait for more.
    WaitingAt(Offset),
    /// Admission control has stopped it, but will probably soon let it go. It asks again after this long.
    Held(Duration),
}

pub enum Poll<T> {
    Ready(T),
    /// Poll again after this long at the latest.
    Pending(Duration),
}

impl<T> Poll<T> {
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Poll<U> {
        match self {
            Self::Ready(answer) => Poll::Ready(change(answer)),
            Self::Pending(patience) => Poll::Pending(patience),
        }
    }
}

/// A command in progress. Its times are those of any one monotonic clock.
pub struct PendingCommand<C> {
    command: C,
    began: Duration,
    /// The highest offset that it has seen, and when it first saw that, but for the node's own pauses since.
    reached: (Offset, Duration),
    stepped_at: Duration,
    may_begin: bool,
}

impl<C: Command> PendingCommand<C> {
    pub fn new(command: C, now: Duration) -> Self {
        let (reached, may_begin) = ((Offset::ZERO, now), !command.is_change());
        Self { command, began: now, reached, stepped_at: now, may_begin }
    }

    pub fn topic(&self) -> Topic {
        self.command.topic()
    }

    pub fn poll(
        &mut self,
        node: &mut impl Node,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Poll<C::Answer>, Problem> {
        if !self.may_begin {
            node.ask(|it| Ok(it.context().check_takes_changes()?))?;
            self.may_begin = true;
        }
        let age = now - self.began;
        let gap = now.saturating_sub(std::mem::replace(&mut self.stepped_at, now));
        if gap > MAX_GAP {
            self.reached.1 += gap - LOOK_AGAIN;
        }
        let offset = match self.command.step(node, age, rng) {
            Ok(Step::Done(answer)) => return Ok(Poll::Ready(answer)),
            Ok(Step::WaitingAt(offset)) => offset,
            // A barrier that has passed holds it for no time, and it then has its answer.
            Ok(Step::Held(wait)) if !wait.is_zero() && node.touch() == Touch::Lost => {
                return Err(not_hearing());
            }
            Ok(Step::Held(wait)) => return Ok(Poll::Pending(wait)),
            Err(problem)
                if matches!(problem.code, Code::NotReady | Code::Overloaded)
                    && self.command.was_sent() =>
            {
                let what = "The node could not go on after this send had gone out";
                return Err(Problem::new(Code::Unavailable, what));
            }
            Err(problem) => return Err(problem),
        };
        if offset > self.reached.0 {
            self.reached = (offset, now);
        }
        let touch = node.touch();
        if touch == Touch::Lost || now - self.reached.1 > MAX_STANDSTILL {
            return Err(not_hearing());
        } else if touch == Touch::Doubtful {
            return Ok(Poll::Pending(LOOK_AGAIN));
        }
        let least = if self.command.is_watched() { LOOK_AGAIN_WHEN_OLD } else { LOOK_AGAIN };
        Ok(Poll::Pending((age / 4).clamp(least, LOOK_AGAIN_WHEN_OLD)))
    }
}

fn not_hearing() -> Problem {
    Problem::new(Code::Unavailable, "The node is not hearing from the log")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stands for a node whose offset does not move, and for a call that waits there.
    struct Stuck(Touch);

    impl Node for Stuck {
        fn ask<T>(
            &mut self,
            _: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
        ) -> Result<T, Problem> {
            unreachable!()
        }

        fn touch(&mut self) -> Touch {
            self.0
        }

        fn admit(&mut self, _: &Submission, _: Work) -> Result<(), AdmissionError> {
            unreachable!()
        }

        fn hears(&mut self, _: &[MemberId]) -> Result<(), AdmissionError> {
            unreachable!()
        }

        fn is_sending(&mut self, _: DedupKey) -> bool {
            unreachable!()
        }

        fn send(&mut self, _: Submission) -> Result<(), Problem> {
            unreachable!()
        }
    }

    impl Command for Stuck {
        type Answer = ();

        fn topic(&self) -> Topic {
            unreachable!()
        }

        fn was_sent(&self) -> bool {
            true
        }

        fn is_change(&self) -> bool {
            false
        }

        fn step(
            &mut self,
            _: &mut impl Node,
            _: Duration,
            _: &mut impl CryptoRng,
        ) -> Result<Step<()>, Problem> {
            Ok(Step::WaitingAt(Offset::ZERO))
        }
    }

    fn polls_until_it_gives_up(gap: Duration, touch: Touch) -> Option<u32> {
        let mut call = PendingCommand::new(Stuck(touch), Duration::ZERO);
        (1..100).find(|polls| call.poll(&mut Stuck(touch), gap * *polls, &mut rand::rng()).is_err())
    }

    #[test]
    fn a_call_does_not_blame_the_log_for_its_own_nodes_pause() {
        assert_eq!(polls_until_it_gives_up(LOOK_AGAIN_WHEN_OLD, Touch::Close), Some(4));
        assert_eq!(polls_until_it_gives_up(Duration::from_secs(60), Touch::Close), Some(13));
    }

    #[test]
    fn a_call_waits_out_an_election_but_ends_as_soon_as_its_node_has_lost_touch() {
        assert_eq!(polls_until_it_gives_up(LOOK_AGAIN, Touch::Doubtful), Some(13));
        assert_eq!(polls_until_it_gives_up(LOOK_AGAIN, Touch::Lost), Some(1));
    }
}
