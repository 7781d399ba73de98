//! Announcing an entry. A second copy in the log does no harm.

use std::time::Duration;

use ledger::{Offset, Party, Problem};
use rand::CryptoRng;
use stream::Work;

use super::barrier::SEND_AGAIN_AFTER;
use super::{Command, Node, Step};
use crate::snapshot::submissions::admission;
use crate::{Announcement, Notice, Topic};

/// It answers with the party's recent announcements, once its own is among them.
pub struct Announce {
    party: Party,
    announcement: Announcement,
    /// How far the node had read when it first sent it, and when it last did.
    sent_at: Option<(Offset, Offset)>,
}

impl Announce {
    pub fn new(party: Party, announcement: Announcement) -> Self {
        Self { party, announcement, sent_at: None }
    }
}

impl Command for Announce {
    type Answer = Vec<Announcement>;

    fn topic(&self) -> Topic {
        Topic::Barrier
    }

    fn was_sent(&self) -> bool {
        self.sent_at.is_some()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<Self::Answer>, Problem> {
        let (recent, offset) = node.ask(|it| Ok((it.announcements(&self.party)?, it.offset())))?;
        let first = self.sent_at.map_or(offset, |it| it.0);
        if recent.iter().any(|(at, it)| first < *at && *it == self.announcement) {
            return Ok(Step::Done(recent.into_iter().map(|it| it.1).collect()));
        }
        if self.sent_at.is_none_or(|(_, last)| last.plus(SEND_AGAIN_AFTER) <= offset) {
            let notice = Notice::Announcement(self.party.clone(), self.announcement.clone().into());
            let subject = ("announcement", rng.next_u64());
            let submission =
                node.ask(|it| Ok(it.note_to_self(notice, &subject, Offset::MAX)?))?;
            node.admit(&submission, Work::Unpaced).map_err(|it| admission::refusal(it, rng))?;
            node.send(submission)?;
            self.sent_at = Some((first, offset));
        }
        Ok(Step::WaitingAt(offset))
    }
}
