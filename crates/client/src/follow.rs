//! The updates of one party or of many, as one stream across broken connections and frozen nodes.
//!
//! No update is lost or repeated: a batch says that everything up to its offset has been sent, an
//! offset means the same on every replica, and we resume only from a batch that we have handed on.

mod hedged;

use std::time::Duration;

use api::{try_convert_all, v1};
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Allegement, Code, InstructionChange, OfferStatus, Offset, Party, Problem, Update};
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
    /// In offset order. Only [`Client::follow_offers`] and [`Client::follow_everything`] have any.
    pub offers: Vec<OfferStatus>,
    /// In offset order. Only [`Client::follow_everything`] has any.
    pub account_changes: Vec<ledger::AccountChange>,
    /// Every update up to and including here has now been delivered. Resume from this.
    pub offset: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AllUpdatesBatch {
    /// The parties that have news, by name, each with what its own stream would show.
    pub parties: Vec<(Party, UpdateBatch)>,
    /// Everything up to and including here has now been delivered, for every party. Resume from this.
    pub offset: Offset,
}

/// What [`Client::follow_all`] shows beside the outcomes of trades.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Subscription {
    /// Other parties' instructions that await one of these.
    pub allegements: bool,
    /// Every change of these parties' own instructions and coordinations.
    pub instructions: bool,
    /// Every change of their offers, and of those alleged against them.
    pub offers: bool,
    /// Every change of their accounts' states, and the freezes that they make as issuers.
    pub accounts: bool,
}

impl Subscription {
    fn request(self) -> v1::FollowAllUpdatesRequest {
        let Self { allegements, instructions, offers, accounts } = self;
        v1::FollowAllUpdatesRequest { after: 0, allegements, instructions, offers, accounts }
    }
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

    /// [`follow`](Self::follow), and be told of every change of the party's offers and of those alleged against it.
    pub fn follow_offers(
        &self,
        party: &Party,
        after: Offset,
    ) -> BoxStream<'static, Result<UpdateBatch, Problem>> {
        self.stream(party, after, v1::FollowUpdatesRequest { offers: true, ..Default::default() })
    }

    /// All that [`follow_instructions`](Self::follow_instructions) and [`follow_offers`](Self::follow_offers) give,
    /// and the [changes of accounts](Self::account_changes).
    pub fn follow_everything(
        &self,
        party: &Party,
        after: Offset,
    ) -> BoxStream<'static, Result<UpdateBatch, Problem>> {
        let [allegements, instructions, offers, accounts] = [true; 4];
        self.stream(
            party,
            after,
            v1::FollowUpdatesRequest {
                allegements,
                instructions,
                offers,
                accounts,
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
        let request = v1::FollowUpdatesRequest { party: party.to_string(), ..wanted };
        self.keep_following(request, after)
    }

    /// [`follow`](Self::follow) for all of the node's parties that the token may read, on one stream.
    /// Parties that are added later are included, and an idle one costs nothing.
    pub fn follow_all(
        &self,
        after: Offset,
        wanted: Subscription,
    ) -> BoxStream<'static, Result<AllUpdatesBatch, Problem>> {
        self.keep_following(wanted.request(), after)
    }

    fn keep_following<R: Follow>(
        &self,
        request: R,
        after: Offset,
    ) -> BoxStream<'static, Result<R::Batch, Problem>> {
        let (client, silence, stalled_for) = (self.clone(), self.allowed_silence(), Duration::ZERO);
        let follower =
            Follower { client, request, after, open: None, silence, stalled_for, has_moved: false };
        let batches = stream::try_unfold(Box::new(follower), |mut follower| async move {
            Ok(Some((follower.next().await?, follower)))
        });
        batches.boxed()
    }

    pub(crate) fn allowed_silence(&self) -> Duration {
        HEARTBEAT + self.shared.patience
    }
}

/// The request for one kind of stream.
trait Follow: Send + Sync + 'static {
    type Message: Send;
    type Batch: Send;

    fn open(
        &self,
        client: &Client,
        after: Offset,
    ) -> impl Future<Output = Result<Streaming<Self::Message>, Problem>> + Send;

    fn parse(message: Self::Message) -> Result<(Offset, Self::Batch), Problem>;
}

impl Follow for v1::FollowUpdatesRequest {
    type Message = v1::UpdateBatch;
    type Batch = UpdateBatch;

    async fn open(
        &self,
        client: &Client,
        after: Offset,
    ) -> Result<Streaming<Self::Message>, Problem> {
        client.call(Self { after: after.0, ..self.clone() }, rpc!(follow_updates)).await
    }

    fn parse(batch: v1::UpdateBatch) -> Result<(Offset, UpdateBatch), Problem> {
        let batch = UpdateBatch {
            updates: try_convert_all(batch.updates)?,
            allegements: try_convert_all(batch.allegements)?,
            instructions: try_convert_all(batch.instructions)?,
            offers: try_convert_all(batch.offers)?,
            account_changes: try_convert_all(batch.account_changes)?,
            offset: Offset(batch.offset),
        };
        Ok((batch.offset, batch))
    }
}

impl Follow for v1::FollowAllUpdatesRequest {
    type Message = v1::AllUpdatesBatch;
    type Batch = AllUpdatesBatch;

    async fn open(
        &self,
        client: &Client,
        after: Offset,
    ) -> Result<Streaming<Self::Message>, Problem> {
        client.call(Self { after: after.0, ..*self }, rpc!(follow_all_updates)).await
    }

    fn parse(all: v1::AllUpdatesBatch) -> Result<(Offset, AllUpdatesBatch), Problem> {
        let parties = all.parties.into_iter().map(|v1::PartyBatch { party, batch }| {
            Ok((party.parse()?, v1::FollowUpdatesRequest::parse(batch.unwrap_or_default())?.1))
        });
        let (parties, offset) = (parties.collect::<Result<_, Problem>>()?, Offset(all.offset));
        Ok((offset, AllUpdatesBatch { parties, offset }))
    }
}

struct Follower<R: Follow> {
    client: Client,
    request: R,
    after: Offset,
    /// The current stream, and the client's turn in which it was opened.
    open: Option<(Streaming<R::Message>, usize)>,
    silence: Duration,
    /// How long we have waited on this stream since its offset last moved. A replica that is cut
    /// off from the log is as good as frozen, though its heartbeats still come.
    stalled_for: Duration,
    /// Whether some replica has served it.
    has_moved: bool,
}

impl<R: Follow> Follower<R> {
    async fn next(&mut self) -> Result<R::Batch, Problem> {
        let (mut backoff, mut pruned_at) = (Backoff::default(), None);
        let may_be_kept = self.has_moved && self.client.has_twins();
        let (twins, mut beginnings) = (self.client.shared.replicas.len(), Vec::new());
        let mut is_worth_a_try = |problem: &Problem| {
            if problem.code != Code::HistoryPruned {
                return problem.retryable();
            }
            // Every twin is asked, and the one with the longest history has the last word.
            beginnings.push(problem.earliest_offset);
            let is_longest =
                beginnings.iter().rev().take(twins).all(|it| problem.earliest_offset <= *it);
            beginnings.len() < if is_longest { twins } else { 2 * twins }
                || may_be_kept
                    && pruned_at.get_or_insert_with(Instant::now).elapsed() < FIND_HISTORY_WITHIN
        };
        loop {
            match self.receive().await {
                Ok(Some(batch)) => return self.accept(batch),
                Ok(None) => (self.open, self.stalled_for) = (None, Duration::ZERO),
                Err(problem) if !is_worth_a_try(&problem) => return Err(problem),
                Err(problem) => {
                    tracing::debug!(%problem, "resuming the updates");
                    if let Some((_, turn)) = self.open.take() {
                        self.client.move_over(turn);
                    } else if problem.code == Code::HistoryPruned {
                        self.client.move_over(self.client.turn());
                    }
                    self.stalled_for = Duration::ZERO;
                    backoff.wait(problem.retry_after).await;
                }
            }
        }
    }

    /// Returns `None` as soon as the client has found a quicker replica.
    async fn receive(&mut self) -> Result<Option<R::Message>, Problem> {
        let (stream, turn) = match &mut self.open {
            Some(open) => open,
            closed => {
                let stream = Box::pin(self.request.open(&self.client, self.after)).await?;
                closed.insert((stream, self.client.turn()))
            }
        };
        let started_at = Instant::now();
        let allowed = self.silence.saturating_sub(self.stalled_for);
        let received = tokio::select! {
            biased;
            () = self.client.finds_quicker(*turn), if self.client.has_twins() => return Ok(None),
            received = tokio::time::timeout(allowed, stream.message()) => received,
        };
        self.stalled_for += started_at.elapsed();
        match received {
            Ok(Ok(Some(batch))) => Ok(Some(batch)),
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

    fn accept(&mut self, batch: R::Message) -> Result<R::Batch, Problem> {
        let (offset, batch) = R::parse(batch)?;
        if offset > self.after {
            (self.after, self.has_moved) = (self.client.observe(offset.0), true);
            (self.silence, self.stalled_for) = (self.client.allowed_silence(), Duration::ZERO);
        }
        Ok(batch)
    }
}
