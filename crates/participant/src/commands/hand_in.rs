//! Handing in a trade, a side of one, or a coordination.

use std::time::Duration;

use ledger::{Problem, TradeStatus};
use rand::CryptoRng;

use super::{Command, Node, PendingCommand, Step};
use crate::{Errand, Topic};

pub struct HandIn {
    errand: Errand,
    until: Until,
}

/// How far the call goes before it answers, unless the outcome is final sooner.
#[derive(Clone, Copy)]
enum Until {
    /// The node has done what it can for now.
    Taken,
    Sequenced,
    Final,
}

pub struct HandedIn {
    pub status: TradeStatus,
    /// Whether it is in the log or has ended, so that handing it in again could add nothing.
    pub is_complete: bool,
}

impl HandIn {
    /// A client that `waits` is answered with the outcome. Any other is answered once its request has
    /// been taken, or its notice is in the log.
    pub fn new(errand: Errand, waits: bool) -> Self {
        let until = match waits {
            true => Until::Final,
            false if errand.sends_notice() => Until::Sequenced,
            false => Until::Taken,
        };
        Self { errand, until }
    }
}

impl Command for HandIn {
    type Answer = HandedIn;

    fn topic(&self) -> Topic {
        Topic::Trade(self.errand.key().clone())
    }

    fn was_sent(&self) -> bool {
        self.errand.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<HandedIn>, Problem> {
        let errand = &mut self.errand;
        let progress = node.ask(|desk| desk.advance(errand, rng))?;
        if let Some(submission) = progress.send {
            errand.admit(|work| node.admit(&submission, work), rng)?;
            node.send(submission).inspect_err(|_| errand.was_not_sent())?;
        } else if !progress.awaited.is_empty() {
            errand.admit(|_| node.hears(&progress.awaited), rng)?;
        }
        let is_final = progress.status.state.is_final();
        let is_complete = is_final || progress.is_sequenced;
        let is_far_enough = match self.until {
            Until::Taken => true,
            Until::Sequenced => is_complete,
            Until::Final => is_final,
        };
        Ok(match is_far_enough {
            true => Step::Done(HandedIn { status: progress.status, is_complete }),
            false => Step::WaitingAt(progress.status.offset),
        })
    }
}

impl PendingCommand<HandIn> {
    /// What the node must still do after this answer. A coordination is answered before its sides
    /// have instructed, so the node sees it into the log, and retries in its client's place.
    pub fn remainder(self, answer: &HandedIn, now: Duration) -> Option<Self> {
        let errand = self.command.errand;
        (errand.is_coordination() && !answer.is_complete).then(|| Self {
            retry_at: Some(now),
            ..Self::new(HandIn { errand, until: Until::Sequenced }, now)
        })
    }
}
