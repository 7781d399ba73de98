//! The calls that wait for the log. Each asks the desk, and asks again when its topic is touched.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::token::Claims;
use api::{ReadAt, convert_all, v1};
use ledger::{Code, InstructionStatus, Offset, Party, Problem, TradeKey};
use tokio::sync::mpsc;

use super::shared::Shared;
use crate::{Cancelling, Desk, DeskError, Errand, MandateChange, Progress, Topic};

/// An expiry passes without touching any topic, so a waiting call also looks this often.
const LOOK_AGAIN: Duration = Duration::from_millis(250);
/// Under overload, thousands of coordinations wait for sides that have been turned away.
const LOOK_AGAIN_WHEN_OLD: Duration = Duration::from_secs(1);
/// A call that has waited this long on an offset that stands still is sent to try elsewhere.
const MAX_STANDSTILL: Duration = Duration::from_secs(3);
/// How often a party without updates is told how far its node has read.
const QUIET_STREAM_PERIOD: Duration = Duration::from_millis(500);

/// How far to see an errand before answering.
#[derive(Clone, Copy)]
pub enum Until {
    /// The node has done what it can for now.
    Taken,
    Sequenced,
    Final,
}

/// For how long a waiting call has seen its node at one offset.
struct Standstill {
    offset: Offset,
    since: Instant,
}

impl Standstill {
    fn since(since: Instant) -> Self {
        Self { offset: Offset::ZERO, since }
    }

    fn check(&mut self, offset: Offset) -> Result<(), Problem> {
        if offset > self.offset {
            *self = Self { offset, since: Instant::now() };
        } else if self.since.elapsed() > MAX_STANDSTILL {
            return Err(Problem::new(Code::Unavailable, "The node is not hearing from the log"));
        }
        Ok(())
    }
}

/// `NOT_READY` promises that the send did not go out, but a node can stop serving after it has.
fn after_send(problem: Problem) -> Problem {
    if problem.code != Code::NotReady {
        return problem;
    }
    Problem::new(Code::Unavailable, "The node stopped serving after this send had gone out")
}

impl Shared {
    pub async fn run_errand(&self, errand: &mut Errand, until: Until) -> Result<Progress, Problem> {
        let mut listener = self.signals.listen(Topic::Trade(errand.key().clone()));
        let began = Instant::now();
        let mut standstill = Standstill::since(began);
        loop {
            let was_sent = errand.was_sent();
            let progress = self.ask(|desk| desk.advance(errand, &mut rand::rng()));
            let mut progress = progress.map_err(|it| if was_sent { after_send(it) } else { it })?;
            if let Some(submission) = progress.send.take() {
                errand.admit(|work| self.admit(&submission, work), &mut rand::rng())?;
                self.send(submission).inspect_err(|_| errand.was_not_sent())?;
            } else if !progress.awaited.is_empty() {
                errand.admit(|_| self.hears(&progress.awaited), &mut rand::rng())?;
            }
            let is_far_enough = match until {
                Until::Taken => true,
                Until::Sequenced => progress.is_sequenced,
                Until::Final => false,
            };
            if is_far_enough || progress.status.state.is_final() {
                return Ok(progress);
            }
            standstill.check(progress.status.offset)?;
            listener.wait((began.elapsed() / 4).clamp(LOOK_AGAIN, LOOK_AGAIN_WHEN_OLD)).await;
        }
    }

    /// For a client that has already been answered, and so cannot be asked to retry.
    pub async fn see_through(&self, mut errand: Errand) {
        while let Err(problem) = self.run_errand(&mut errand, Until::Sequenced).await
            && problem.retryable()
        {
            tokio::time::sleep(problem.retry_after.unwrap_or(LOOK_AGAIN)).await;
        }
    }

    /// Returns the offset at which the change took effect, in this call or an earlier one.
    pub async fn change_mandates(
        &self,
        prepare: impl Fn(&Desk) -> Result<MandateChange, DeskError>,
    ) -> Result<Offset, Problem> {
        let (change, earlier, now) = self.ask(|desk| {
            let change = prepare(desk)?;
            let earlier = desk.mandates_changed_at(change.tag)?;
            Ok((change, earlier, desk.offset()))
        })?;
        let sent_until = change.submission.expires_at;
        if let Some(offset) = earlier {
            return Ok(offset);
        } else if now >= sent_until {
            let message = "The change was not sequenced before its expiry. Make it afresh.".into();
            return Err(Problem { message, ..Code::Expired.into() });
        }
        let mut listener = self.signals.listen(Topic::Mandates(change.tag));
        self.send(change.submission)?;
        loop {
            match self
                .ask(|desk| Ok((desk.mandates_changed_at(change.tag)?, desk.offset())))
                .map_err(after_send)?
            {
                (Some(offset), _) => return Ok(offset),
                (None, now) if now < sent_until => listener.wait(LOOK_AGAIN).await,
                (None, _) => {
                    let what = "The change did not come back in time";
                    return Err(Problem::new(Code::Unavailable, what));
                }
            }
        }
    }

    pub async fn cancel_instruction(
        &self,
        party: &Party,
        key: &TradeKey,
    ) -> Result<InstructionStatus, Problem> {
        let mut listener = self.signals.listen(Topic::Trade(key.clone()));
        let (mut sent_until, mut standstill) = (None, Standstill::since(Instant::now()));
        loop {
            let asked = self.ask(|desk| Ok((desk.cancel(party, key)?, desk.offset())));
            let (step, now) =
                asked.map_err(|it| if sent_until.is_some() { after_send(it) } else { it })?;
            match step {
                Cancelling::Done(status) => return Ok(*status),
                Cancelling::Send(submission) if sent_until.is_none_or(|until| until <= now) => {
                    sent_until = Some(submission.expires_at);
                    self.send(submission)?;
                }
                Cancelling::Send(_) | Cancelling::AwaitsOutcome => {}
            }
            standstill.check(now)?;
            listener.wait(LOOK_AGAIN).await;
        }
    }

    /// Waits for the moment that a read names, and does the read where it may take its time.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        at: ReadAt,
        read: impl FnOnce(&Desk, Offset) -> Result<T, DeskError> + Send + 'static,
    ) -> Result<(Offset, T), Problem> {
        let earliest = match at {
            ReadAt::Latest => Offset::ZERO,
            ReadAt::AtLeast(offset) | ReadAt::Exactly(offset) => offset,
        };
        self.reach(earliest).await?;
        let shared = self.clone();
        let reading = tokio::task::spawn_blocking(move || {
            shared.ask_at_length(|desk| {
                let at = if at == ReadAt::Exactly(earliest) { earliest } else { desk.offset() };
                Ok((at, read(desk, at)?))
            })
        });
        reading.await.map_err(|_| Problem::new(Code::Unavailable, "The node is stopping"))?
    }

    /// Sends a party's updates until the receiver goes away. The store is the only queue, so a slow
    /// client costs no memory.
    pub async fn follow(
        &self,
        claims: &Claims,
        party: &Party,
        mut after: Offset,
        with_allegements: bool,
        batches: &mpsc::Sender<Result<v1::UpdateBatch, tonic::Status>>,
    ) -> Result<(), Problem> {
        let mut listener = self.signals.listen(Topic::Updates(party.clone()));
        self.reach(after).await?;
        loop {
            claims.may_read(party)?;
            let (updates, (allegements, through), offset) = self.ask(|desk| {
                let (mut updates, through) = desk.updates(party, after)?;
                let alleged = match with_allegements {
                    true => desk.allegements(party, after, through)?,
                    false => (Vec::new(), through),
                };
                updates.retain(|update| update.offset <= alleged.1);
                Ok((updates, alleged, desk.offset()))
            })?;
            let (updates, allegements) = (convert_all(updates), convert_all(allegements));
            let batch = v1::UpdateBatch { updates, offset: through.0, allegements };
            if batches.send(Ok(batch)).await.is_err() {
                return Ok(());
            }
            after = through;
            if through == offset {
                listener.wait(QUIET_STREAM_PERIOD).await;
            }
        }
    }
}
