//! A statement's fails: what aborted or ended unsettled on its date, and what was due and still open at its close.
//!
//! **Invariant:** they depend only on what had happened by the close, and on the end of what was out of time by then.
//! So they are the same whenever they are asked for, and at either twin.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use client::Show;
use futures::TryStreamExt;
use ledger::{
    Code, InstructionState, InstructionStatus, Offset, Outcome, Problem, TradeKey,
    last_word_of_expiry,
};

use super::Statement;
use super::printer::{Printer, Section};
use crate::failure::Failure;

const POLL_EVERY: Duration = Duration::from_millis(100);

impl Statement<'_> {
    pub(super) async fn fails(
        &self,
        present: Offset,
        printer: &mut Printer<'_>,
    ) -> Result<(), Failure> {
        // An instruction that was open at the close is either open still, or has ended since.
        let (mut open_at_close, listed_at) = self.late_and_open(present).await?;
        let mut batches = std::pin::pin!(self.batches(listed_at));
        while let Some(batch) = batches.try_next().await? {
            for it in batch.updates.iter().filter(|it| it.offset <= self.closing) {
                let key = TradeKey { submitter: it.submitter.clone(), id: it.trade_id.clone() };
                // An aborted attempt of an instruction is no fail by itself.
                let is_attempt = |status: InstructionStatus| {
                    !status.legs.is_empty() && status.filed_at <= Some(it.offset)
                };
                if let Outcome::Aborted(code) = it.outcome
                    && !self.instruction(&key).await?.is_some_and(is_attempt)
                {
                    let entries =
                        self.entries(it.offset, (&key, None), &it.legs, Some(code.as_str()));
                    printer.add(Section::Fails, entries).await?;
                }
            }
            for change in batch.instructions.iter().filter(|it| it.state.is_final()) {
                let ending = failure(change.state).filter(|_| change.offset <= self.closing);
                if ending.is_none() && change.offset <= self.closing {
                    continue;
                }
                let Some(status) = self.instruction(&change.key).await? else { continue };
                let is_of_this_date = status.fails_after(self.day_before);
                match ending {
                    Some(reason) if is_of_this_date && status.was_owed(change.offset) => {
                        self.add_fail(change.offset, &status, reason, printer).await?;
                    }
                    None if self.was_late(&status) => _ = open_at_close.insert(status.key),
                    _ => {}
                }
            }
        }
        for key in open_at_close {
            let status = self.once_decided(&key).await?;
            let ending = failure(status.state).filter(|_| self.was_out_of_time(&status));
            if let Some(reason) = ending.or(status.was_due(self.closing).then_some("UNSETTLED")) {
                self.add_fail(self.closing, &status, reason, printer).await?;
            }
        }
        Ok(())
    }

    /// With the offset of the listing. It waits while any instruction may yet be told that it was out of time at the close.
    async fn late_and_open(
        &self,
        present: Offset,
    ) -> Result<(BTreeSet<TradeKey>, Offset), Problem> {
        let (began, close) = (Instant::now(), self.last_deadline);
        'listing: while began.elapsed() < self.connection.timeout {
            let mut pages = self.client().instruction_pages(self.party, Show::OpenOrEnding);
            let (mut late, mut listed_at) = (BTreeSet::new(), present);
            while let Some(page) = pages.try_next().await? {
                listed_at = page.offset;
                let is_in_doubt = |it: &InstructionStatus| {
                    it.was_owed(self.closing)
                        && listed_at < last_word_of_expiry(close, &it.attempts)
                };
                if self.closing < close && page.value.iter().any(is_in_doubt) {
                    tokio::time::sleep(POLL_EVERY).await;
                    continue 'listing;
                }
                late.extend(page.value.into_iter().filter(|it| self.was_late(it)).map(|it| it.key));
            }
            return Ok((late, listed_at));
        }
        Err(Problem::new(
            Code::Unavailable,
            "The day has only just closed, and its fails are not yet final",
        ))
    }

    async fn add_fail(
        &self,
        at: Offset,
        status: &InstructionStatus,
        reason: &'static str,
        printer: &mut Printer<'_>,
    ) -> Result<(), Failure> {
        // Once it has settled, its legs come in the trade's order.
        let mut legs = status.instructed_legs().to_vec();
        legs.sort();
        let names = (&status.key, status.obligation.offer_reference.as_ref());
        let entries = self.entries(at, names, &legs, Some(reason));
        printer.add(Section::Fails, entries).await
    }

    /// For one that was open at the close.
    fn was_late(&self, status: &InstructionStatus) -> bool {
        status.was_owed(self.closing)
            && (status.was_due(self.closing) || self.was_out_of_time(status))
    }

    fn was_out_of_time(&self, status: &InstructionStatus) -> bool {
        status.deadline() <= self.last_deadline
    }

    /// One that was out of time may still have had its last attempt in flight. This waits for that.
    async fn once_decided(&self, key: &TradeKey) -> Result<InstructionStatus, Problem> {
        let decided = async {
            loop {
                let status = self.client().instruction(self.party, key).await?;
                if status.state.is_final() || !self.was_out_of_time(&status) {
                    return Ok(status);
                }
                tokio::time::sleep(POLL_EVERY).await;
            }
        };
        tokio::time::timeout(self.connection.timeout, decided).await.map_err(|_| {
            Problem::new(Code::Unavailable, format!("The last attempt at {} is undecided", key.id))
        })?
    }

    async fn instruction(&self, key: &TradeKey) -> Result<Option<InstructionStatus>, Problem> {
        match self.client().instruction(self.party, key).await {
            Err(Problem { code: Code::UnknownInstruction, .. }) => Ok(None),
            answer => answer.map(Some),
        }
    }
}

fn failure(state: InstructionState) -> Option<&'static str> {
    match state {
        InstructionState::Failed(code) => Some(code.as_str()),
        InstructionState::Expired => Some(Code::Expired.as_str()),
        _ => None,
    }
}
