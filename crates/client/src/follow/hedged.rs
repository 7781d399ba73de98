//! Hedged streams: the same updates are read from two replicas, and each is handed on from the first that has it.
//!
//! So a replica that stalls delays nothing, where one stream would first have to notice, and then move.
//!
//! **Invariant: no update is lost or repeated.** Each stream begins at or before what has been handed on, and has no gap.
//! So any of its batches that reaches further completes that. A replica checks only its own stream's offset against
//! abandoned histories, so both begin again from what has been handed on once either has heard of a resumption.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use api::v1;
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Offset, Problem};
use tokio::time::{sleep, timeout};
use tonic::Streaming;

use super::{AllUpdatesBatch, Follow, Subscription, UpdateBatch};
use crate::Client;
use crate::client::Miss;

/// The second stream's failures are nobody's business, and it is opened again after this long.
const PAUSE: Duration = Duration::from_millis(500);
/// If it is this far behind, it skips what has been handed on.
const FAR_BEHIND: Duration = Duration::from_secs(2);

type Request = v1::FollowAllUpdatesRequest;
type Messages = BoxStream<'static, Result<v1::AllUpdatesBatch, Problem>>;

impl Client {
    /// [`follow_all`](Self::follow_all) at two replicas at once, so that each update comes as soon as either has it.
    /// That costs this client and the participant a second stream. With one replica, it is just `follow_all`.
    pub fn follow_all_hedged(
        &self,
        after: Offset,
        wanted: Subscription,
    ) -> BoxStream<'static, Result<AllUpdatesBatch, Problem>> {
        if !self.has_twins() {
            return self.follow_all(after, wanted);
        }
        let (client, request) = (self.clone(), wanted.request());
        merge(after, move |handed_on| {
            let after = Offset(handed_on.load(Relaxed));
            let first_at = Arc::new(AtomicUsize::new(client.turn()));
            let first = First { request, handed_on: handed_on.clone(), turn: first_at.clone() };
            let first = client.keep_following(first, after);
            let second =
                Second { client: client.clone(), request, handed_on, first_at, open: None };
            let second = stream::unfold(Box::new(second), |mut it| async move {
                Some((Ok(it.next().await), it))
            });
            stream::select(first, second.boxed()).boxed()
        })
    }
}

/// `open` gives the batches of any streams that begin at or before what has been handed on.
fn merge(
    after: Offset,
    open: impl Fn(Arc<AtomicU64>) -> Messages + Send + 'static,
) -> BoxStream<'static, Result<AllUpdatesBatch, Problem>> {
    let handed_on = Arc::new(AtomicU64::new(after.0));
    let (messages, open) = (open(handed_on.clone()), Box::new(open));
    let merger = Merger { open, messages, handed_on, resumed_at: None };
    stream::try_unfold(merger, |mut it| async move { Ok(it.next().await?.map(|next| (next, it))) })
        .boxed()
}

struct Merger {
    open: Box<dyn Fn(Arc<AtomicU64>) -> Messages + Send>,
    messages: Messages,
    handed_on: Arc<AtomicU64>,
    resumed_at: Option<u64>,
}

impl Merger {
    async fn next(&mut self) -> Result<Option<AllUpdatesBatch>, Problem> {
        while let Some(message) = self.messages.next().await.transpose()? {
            let after = self.handed_on.load(Relaxed);
            let known = *self.resumed_at.get_or_insert(message.resumed_at);
            if known < message.resumed_at {
                self.resumed_at = Some(message.resumed_at);
                self.messages = (self.open)(self.handed_on.clone());
            } else if known == message.resumed_at && after <= message.offset {
                let (offset, mut batch) = Request::parse(message)?;
                batch.parties.retain_mut(|(_, it)| cut(it, Offset(after)));
                self.handed_on.store(offset.0, Relaxed);
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }
}

/// Leaves only what comes after that offset, and returns whether there is any.
fn cut(batch: &mut UpdateBatch, after: Offset) -> bool {
    let UpdateBatch { updates, allegements, instructions, offers, account_changes, offset: _ } =
        batch;
    updates.retain(|it| after < it.offset);
    allegements.retain(|it| after < it.offset);
    instructions.retain(|it| after < it.offset);
    offers.retain(|it| after < it.offset);
    account_changes.retain(|it| after < it.offset);
    updates.len() + allegements.len() + instructions.len() + offers.len() + account_changes.len()
        > 0
}

/// The stream that moves and fails as any other does. A batch that the second has overtaken is never parsed.
struct First {
    request: Request,
    handed_on: Arc<AtomicU64>,
    /// The client's turn in which it was last opened.
    turn: Arc<AtomicUsize>,
}

impl Follow for First {
    type Message = v1::AllUpdatesBatch;
    type Batch = v1::AllUpdatesBatch;

    /// It skips whatever the second has brought while it stalled.
    async fn open(&self, client: &Client, _: Offset) -> Result<Streaming<Self::Message>, Problem> {
        let stream = self.request.open(client, Offset(self.handed_on.load(Relaxed))).await?;
        self.turn.store(client.turn(), Relaxed);
        Ok(stream)
    }

    fn parse(all: Self::Message) -> Result<(Offset, Self::Batch), Problem> {
        Ok((Offset(all.offset), all))
    }
}

/// The stream from a replica where the first is not. It keeps to that one until the first has been opened there.
struct Second {
    client: Client,
    request: Request,
    handed_on: Arc<AtomicU64>,
    first_at: Arc<AtomicUsize>,
    /// With its replica.
    open: Option<(Streaming<v1::AllUpdatesBatch>, usize)>,
}

impl Second {
    async fn next(&mut self) -> v1::AllUpdatesBatch {
        loop {
            match timeout(self.client.allowed_silence(), self.receive()).await {
                Ok(Some(message)) => return message,
                _ => self.open = None,
            }
            sleep(PAUSE).await;
        }
    }

    async fn receive(&mut self) -> Option<v1::AllUpdatesBatch> {
        let count = self.client.shared.replicas.len();
        let first = self.first_at.load(Relaxed) % count;
        let (mut stream, replica) = match self.open.take() {
            Some((stream, replica)) if replica != first => (stream, replica),
            _ => {
                let replica = (first + 1) % count;
                (Box::pin(Self::open(&self.client, replica, self.request())).await?, replica)
            }
        };
        let message = stream.message().await.ok()??;
        let lag = Offset(self.handed_on.load(Relaxed)).since(self.client.observe(message.offset));
        self.open = (lag < FAR_BEHIND).then_some((stream, replica));
        Some(message)
    }

    fn request(&self) -> Request {
        Request { after: self.handed_on.load(Relaxed), ..self.request }
    }

    async fn open(
        client: &Client,
        replica: usize,
        request: Request,
    ) -> Option<Streaming<v1::AllUpdatesBatch>> {
        let replica = client.replica_in(replica);
        let connection = replica.spare_connection().await.ok()?;
        let opened = connection.stub().follow_all_updates(client.authorized(request)).await;
        let opened = opened.map_err(|status| {
            if let Miss::Broken(_) = status.into() {
                replica.discard(&connection);
            }
        });
        Some(opened.ok()?.into_inner())
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use ledger::{Code, Outcome, Update};
    use parking_lot::Mutex;

    use super::*;

    /// The log has an update at every offset.
    fn message(after: u64, offset: u64, resumed_at: u64) -> Result<v1::AllUpdatesBatch, Problem> {
        let update = |offset| Update {
            offset: Offset(offset),
            requested_at: Offset(offset),
            submitter: "a".parse().unwrap(),
            trade_id: "t".parse().unwrap(),
            outcome: Outcome::Committed,
            legs: Vec::new(),
            consumed: Vec::new(),
            created: Vec::new(),
            is_pruned: false,
        };
        let updates = (after + 1..=offset).map(|it| update(it).into()).collect();
        let batch = Some(v1::UpdateBatch { updates, offset, ..Default::default() });
        let parties = vec![v1::PartyBatch { party: "a".into(), batch }];
        Ok(v1::AllUpdatesBatch { parties, offset, resumed_at })
    }

    fn offsets(batch: AllUpdatesBatch) -> Vec<u64> {
        batch.parties.iter().flat_map(|(_, it)| &it.updates).map(|it| it.offset.0).collect()
    }

    #[tokio::test]
    async fn each_update_is_handed_on_once_from_the_first_stream_that_has_it() {
        let spans = [(0, 2), (0, 1), (1, 4), (2, 4), (4, 5), (4, 7)];
        let open = move |_| stream::iter(spans).map(|it| message(it.0, it.1, 0)).boxed();
        let batches: Vec<_> =
            merge(Offset::ZERO, open).map_ok(offsets).try_collect().await.unwrap();
        assert_eq!(batches, [&[1, 2][..], &[3, 4], &[], &[5], &[6, 7]]);
    }

    /// One replica has shown offsets 3 to 5, which are then given up. The other had not, so its stream goes on.
    #[tokio::test]
    async fn a_stream_that_never_saw_an_abandoned_history_does_not_hide_that_it_was_handed_on() {
        let starts = Arc::new(Mutex::new(Vec::new()));
        let noted = starts.clone();
        let open = move |handed_on: Arc<AtomicU64>| {
            noted.lock().push(handed_on.load(Relaxed));
            stream::iter(match handed_on.load(Relaxed) {
                0 => vec![message(0, 2, 0), message(0, 5, 0), message(8, 9, 9)],
                _ => vec![message(5, 6, 0), Err(Code::OffsetAbandoned.into())],
            })
            .boxed()
        };
        let all = merge(Offset::ZERO, open).map(|it| it.map(offsets).map_err(|it| it.code));
        let expected = [Ok(vec![1, 2]), Ok(vec![3, 4, 5]), Err(Code::OffsetAbandoned)];
        assert_eq!(all.collect::<Vec<_>>().await, expected);
        assert_eq!(*starts.lock(), [0, 5]);
    }
}
