//! A party's updates, as one stream across broken connections and frozen nodes.
//!
//! No update is lost or repeated: a batch says that everything up to its offset has been sent, an
//! offset means the same on every replica, and we resume only from a batch that we have handed on.

use std::time::Duration;

use api::{try_convert_all, v1};
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Allegement, Code, InstructionChange, Offset, Party, Problem, Update};
use tokio::time::Instant;
use tonic::Streaming;

use crate::client::rpc;
use crate::retry::Backoff;
use crate::{Client, problems};

/// How often a healthy node sends a batch when it has nothing to say.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// After each silence we wait twice as long, up to here, lest a large batch never get through.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// A replica keeps history for its own streams alone. So a stream that has moved to a twin, which has
/// pruned what it needs, tries for this long to get back.
const FIND_HISTORY_WITHIN: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateBatch {
    /// In offset order. There may be none.
    pub updates: Vec<Update>,
    /// In offset order. Only [`Client::follow_with_allegements`] and [`Client::follow_instructions`] have any.
    pub allegements: Vec<Allegement>,
    /// In offset order. Only [`Client::follow_instructions`] has any.
    pub instructions: Vec<InstructionChange>,
    /// Every update up to and including here has now been delivered. Resume from this.
    pub offset: Offset,
}

impl Client {
    /// The outcomes of a party's trades after an offset, without end.
    ///
    /// The stream outlasts any outage. It ends only after a problem that no retry can cure.
    pub fn follow(
        &self,
        party: &Party,
        after: Offset,
    ) -> BoxStream<'static, Result<UpdateBatch, Problem>> {
        self.stream(party, after, Default::default())
    }

    /// [`follow`](Self::follow), and be told when another party's instruction awaits this one.
    pub fn follow_with_allegements(
        &self,
        party: &Party,
        after: Offset,
    ) -> BoxStream<'static, Result<UpdateBatch, Problem>> {
        self.stream(
            party,
            after,
            v1::FollowUpdatesRequest { allegements: true, ..Default::default() },
        )
    }

    /// The same, and be told of every change of the party's own instructions and coordinations.
    pub fn follow_instructions(
        &self,
        party: &Party,
        after: Offset,
    ) -> BoxStream<'static, Result<UpdateBatch, Problem>> {
        self.stream(
            party,
            after,
            v1::FollowUpdatesRequest {
                allegements: true,
                instructions: true,
                ..Default::default()
            },
        )
    }

    fn stream(
        &self,
        party: &Party,
        after: Offset,
        wanted: v1::FollowUpdatesRequest,
    ) -> BoxStream<'static, Result<UpdateBatch, Problem>> {
        let (silence, stalled_for) = (self.allowed_silence(), Duration::ZERO);
        let (client, request) =
            (self.clone(), v1::FollowUpdatesRequest { party: party.to_string(), ..wanted });
        let follower =
            Follower { client, request, after, open: None, silence, stalled_for, has_moved: false };
        let batches = stream::try_unfold(follower, |mut follower| async move {
            Ok(Some((follower.next().await?, follower)))
        });
        batches.boxed()
    }

    fn allowed_silence(&self) -> Duration {
        HEARTBEAT + self.shared.patience
    }
}

struct Follower {
    client: Client,
    request: v1::FollowUpdatesRequest,
    after: Offset,
    /// The current stream, and the client's turn in which it was opened.
    open: Option<(Streaming<v1::UpdateBatch>, usize)>,
    silence: Duration,
    /// How long we have waited on this stream since its offset last moved. A replica that is cut
    /// off from the log is as good as frozen, though its heartbeats still come.
    stalled_for: Duration,
    /// Whether some replica has served it.
    has_moved: bool,
}

impl Follower {
    async fn next(&mut self) -> Result<UpdateBatch, Problem> {
        let (mut backoff, mut pruned_at) = (Backoff::default(), None);
        let may_be_kept = self.has_moved && self.client.has_twins();
        let mut is_worth_a_try = |problem: &Problem| {
            problem.retryable()
                || problem.code == Code::HistoryPruned
                    && may_be_kept
                    && pruned_at.get_or_insert_with(Instant::now).elapsed() < FIND_HISTORY_WITHIN
        };
        loop {
            match self.receive().await {
                Ok(batch) => return self.accept(batch),
                Err(problem) if !is_worth_a_try(&problem) => return Err(problem),
                Err(problem) => {
                    tracing::debug!(%problem, "resuming the updates");
                    if let Some((_, turn)) = self.open.take() {
                        self.client.move_over(turn);
                    }
                    self.stalled_for = Duration::ZERO;
                    backoff.wait(problem.retry_after).await;
                }
            }
        }
    }

    async fn receive(&mut self) -> Result<v1::UpdateBatch, Problem> {
        self.open.take_if(|(_, turn)| self.client.has_found_quicker(*turn));
        let (stream, _) = match &mut self.open {
            Some(open) => open,
            closed => {
                let request =
                    v1::FollowUpdatesRequest { after: self.after.0, ..self.request.clone() };
                let stream = self.client.call(request, rpc!(follow_updates)).await?;
                closed.insert((stream, self.client.turn()))
            }
        };
        let started_at = Instant::now();
        let allowed = self.silence.saturating_sub(self.stalled_for);
        let received = tokio::time::timeout(allowed, stream.message()).await;
        self.stalled_for += started_at.elapsed();
        match received {
            Ok(Ok(Some(batch))) => Ok(batch),
            Ok(Ok(None)) => Err(problems::unreachable("it ended the stream")),
            Ok(Err(status)) => {
                Err(api::to_problem(&status).unwrap_or_else(|| problems::of_transport(&status)))
            }
            Err(_) => {
                self.silence = (self.silence * 2).min(LONGEST_SILENCE);
                Err(problems::unreachable("its offset has stopped moving"))
            }
        }
    }

    fn accept(&mut self, batch: v1::UpdateBatch) -> Result<UpdateBatch, Problem> {
        let offset = Offset(batch.offset);
        if offset > self.after {
            (self.after, self.has_moved) = (self.client.observe(batch.offset), true);
            (self.silence, self.stalled_for) = (self.client.allowed_silence(), Duration::ZERO);
        }
        let allegements = try_convert_all(batch.allegements)?;
        Ok(UpdateBatch {
            updates: try_convert_all(batch.updates)?,
            allegements,
            instructions: try_convert_all(batch.instructions)?,
            offset,
        })
    }
}
