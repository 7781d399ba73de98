//! A read barrier: a notice that a replica sends to itself through the log.
//!
//! A replica cannot tell from its own stream how far it lags. Once it has read its barrier back, it
//! has read all that was sequenced before it sent that, and so may say that something is not there.

use std::time::Duration;

use ledger::{Offset, Problem, TradeKey};
use rand::CryptoRng;
use stream::Class;

use super::{Command, Node, Step};
use crate::{CallError, LedgerSnapshot, Topic};

/// A barrier may be lost, or be forgotten among many, so it is sent again after this much of the log.
pub(super) const SEND_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// As a command by itself, it answers with an offset that the node has reached.
#[derive(Default)]
pub struct ReadBarrier {
    /// The trade whose call it wakes.
    key: Option<TradeKey>,
    nonce: Option<u64>,
    /// How far the node had read when it last sent the nonce.
    sent_at: Option<Offset>,
    is_urgent: bool,
    /// One that the node shares among its calls has done instead.
    is_served: bool,
}

impl ReadBarrier {
    pub(super) fn for_trade(key: &TradeKey) -> Self {
        Self { key: Some(key.clone()), ..Self::default() }
    }

    /// No quota holds an urgent one back.
    pub fn of_class(self, class: Class) -> Self {
        Self { is_urgent: class == Class::Urgent, ..self }
    }

    fn nonce(&mut self, rng: &mut impl CryptoRng) -> u64 {
        *self.nonce.get_or_insert_with(|| rng.next_u64())
    }

    pub(super) fn has_passed(&self, snapshot: &LedgerSnapshot) -> Result<bool, CallError> {
        self.nonce.map_or(Ok(self.is_served), |nonce| snapshot.has_passed_barrier(nonce))
    }

    /// The step of a call that cannot answer until this has passed. The store remembers so few barriers that
    /// thousands of calls would push out each other's, so they share one where they can.
    pub(super) fn wait<T>(
        &mut self,
        offset: Offset,
        node: &mut impl Node,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<T>, Problem> {
        match node.shared_barrier(if self.is_urgent { Class::Urgent } else { Class::NewWork }) {
            Some(has_passed) => self.is_served = has_passed,
            None => self.send_if_due(offset, node, rng)?,
        }
        Ok(if self.is_served { Step::Held(Duration::ZERO) } else { Step::WaitingAt(offset) })
    }

    fn send_if_due(
        &mut self,
        offset: Offset,
        node: &mut impl Node,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Problem> {
        if self.sent_at.is_none_or(|sent_at| sent_at.plus(SEND_AGAIN_AFTER) <= offset) {
            let nonce = self.nonce(rng);
            let barrier = node.ask(|snapshot| snapshot.barrier(nonce, self.key.clone()))?;
            node.send(if self.is_urgent { barrier.urgent() } else { barrier })?;
            self.sent_at = Some(offset);
        }
        Ok(())
    }
}

impl Command for ReadBarrier {
    type Answer = Offset;

    fn topic(&self) -> Topic {
        self.key.clone().map_or(Topic::Barrier, Topic::Trade)
    }

    fn was_sent(&self) -> bool {
        self.sent_at.is_some()
    }

    fn is_change(&self) -> bool {
        false
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<Offset>, Problem> {
        let (has_passed, offset) =
            node.ask(|snapshot| Ok((self.has_passed(snapshot)?, snapshot.offset())))?;
        if has_passed {
            return Ok(Step::Done(offset));
        }
        self.send_if_due(offset, node, rng)?;
        Ok(Step::WaitingAt(offset))
    }
}
