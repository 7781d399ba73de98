//! Announcing or cancelling an event. The core judges either when it is sequenced, and the call reads what came of it.

use std::time::Duration;

use ledger::{EventStatus, Offset, Problem};
use rand::CryptoRng;
use stream::{MemberId, Submission};

use super::barrier::SEND_AGAIN_AFTER;
use super::{Command, Node, Step};
use crate::{CallError, EventChange, LedgerSnapshot, Topic};

/// A call waits so long at most for the other participants to be told, which is no condition of its effect.
const TELL_WITHIN: Duration = Duration::from_secs(1);

pub struct ChangeEvent {
    change: EventChange,
    history: Duration,
    /// The nonce of its send, and how far the node had read when that last went out.
    sent: Option<(u64, Offset)>,
}

enum Standing {
    Unjudged(Option<Submission>),
    /// With the members that have yet to be told.
    Made(Box<EventStatus>, Vec<MemberId>),
}

impl ChangeEvent {
    /// `history` is how much of that this replica keeps.
    pub fn new(change: EventChange, history: Duration) -> Self {
        Self { change, history, sent: None }
    }

    fn standing(&self, snapshot: &LedgerSnapshot, nonce: u64) -> Result<Standing, CallError> {
        let (key, offset) = (self.change.key(), snapshot.offset());
        // An error says that nothing has changed, so none is given while a send may yet be taken.
        let is_on_its_way = self.sent.is_some() && !snapshot.has_passed_barrier(nonce)?;
        let is_due = self.sent.is_none_or(|(_, at)| at.plus(SEND_AGAIN_AFTER) <= offset);
        match snapshot.is_event_changed(&self.change, self.history) {
            Ok(true) => {
                let status = snapshot.event(&key.issuer, key)?;
                let changed_at = status.cancelled_at.unwrap_or(status.announced_at);
                let is_recent = offset < changed_at.plus(TELL_WITHIN);
                let untold =
                    if is_recent { snapshot.untold_of_events(changed_at)? } else { Vec::new() };
                Ok(Standing::Made(status.into(), untold.into_iter().map(|it| it.0).collect()))
            }
            Err(error) if !is_on_its_way || matches!(error, CallError::Store(_)) => Err(error),
            _ if is_due => Ok(Standing::Unjudged(Some(snapshot.event_change(
                &self.change,
                self.history,
                nonce,
            )?))),
            _ => Ok(Standing::Unjudged(None)),
        }
    }
}

impl Command for ChangeEvent {
    type Answer = EventStatus;

    fn topic(&self) -> Topic {
        Topic::Events(self.change.key().issuer.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent.is_some()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<EventStatus>, Problem> {
        let nonce = self.sent.map_or_else(|| rng.next_u64(), |it| it.0);
        let (standing, offset) = node.ask(|it| Ok((self.standing(it, nonce)?, it.offset())))?;
        match standing {
            Standing::Made(status, untold)
                if untold.iter().all(|it| node.hears(&[*it]).is_err()) =>
            {
                return Ok(Step::Done(*status));
            }
            Standing::Unjudged(Some(submission)) => {
                node.send(submission)?;
                self.sent = Some((nonce, offset));
            }
            Standing::Made(..) | Standing::Unjudged(None) => {}
        }
        Ok(Step::WaitingAt(offset))
    }
}
