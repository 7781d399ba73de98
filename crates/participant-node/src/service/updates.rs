//! The streams of updates, for one party or for all that a token may read. The connection pulls each
//! batch when it has room, so the store is the only queue, a slow client costs one batch, and no task
//! stands between the core and the socket.

use std::sync::Arc;
use std::time::Duration;

use api::token::Parties;
use api::{ReadAt, convert_all, to_status, v1};
use futures::stream::{BoxStream, StreamExt, try_unfold};
use ledger::{Offset, Party, Problem};
use participant::{CallError, LedgerSnapshot, MergedStream, Subscription, UpdatePage};
use prost::Message;
use stream::Abandoned;
use tonic::Status;

use crate::cursors::Cursor;
use crate::service::Caller;
use crate::shared::Shared;
use crate::signals::Listener;

/// A batch that must look at more parties than this is read where it may take its time.
const MANY_PARTIES: usize = 256;
/// So is one for several parties that is further behind than this, since it scans the history of each.
const FAR_BEHIND: Duration = Duration::from_secs(2);
/// About what a stream holds for a party that its token names, or whose news it has yet to send.
const PARTY_BYTES: usize = 128;

pub type UpdateStream<M> = BoxStream<'static, Result<M, Status>>;

type Pages = Vec<(Party, UpdatePage)>;
/// A stream's offset, and where the log went on after it was last resumed.
type Reached = (Offset, Offset);

pub async fn follow_updates(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::FollowUpdatesRequest,
) -> Result<UpdateStream<v1::UpdateBatch>, Problem> {
    let party = caller.reading(&body.party)?;
    let after = shared.timeline()?.lower_bound("`after`", Offset(body.after))?;
    shared.ask(|snapshot| Ok(snapshot.check_hosts(&party)?))?;
    let wanted = Subscription {
        allegements: body.allegements,
        instructions: body.instructions,
        offers: body.offers,
        accounts: body.accounts,
    };
    let follower = Follower::new(shared, caller, Parties::from_iter([party]), after, wanted)?;
    Ok(follower.into_stream(|mut pages, (offset, _)| match pages.pop() {
        Some((_, page)) => batch(page),
        None => v1::UpdateBatch { offset: offset.0, ..Default::default() },
    }))
}

pub async fn follow_all_updates(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::FollowAllUpdatesRequest,
) -> Result<UpdateStream<v1::AllUpdatesBatch>, Problem> {
    let after = shared.timeline()?.lower_bound("`after`", Offset(body.after))?;
    let wanted = Subscription {
        allegements: body.allegements,
        instructions: body.instructions,
        offers: body.offers,
        accounts: body.accounts,
    };
    let parties = caller.claims.read.clone();
    Ok(Follower::new(shared, caller, parties, after, wanted)?.into_stream(
        |pages, (offset, resumed_at)| {
            let of_party = |(party, page): (Party, _)| v1::PartyBatch {
                party: party.into(),
                batch: Some(batch(page)),
            };
            let parties = pages.into_iter().map(of_party).collect();
            v1::AllUpdatesBatch { offset: offset.0, resumed_at: resumed_at.0, parties }
        },
    ))
}

fn batch(page: UpdatePage) -> v1::UpdateBatch {
    v1::UpdateBatch {
        updates: convert_all(page.updates),
        offset: page.through.0,
        allegements: convert_all(page.allegements),
        instructions: convert_all(page.instructions),
        offers: convert_all(page.offers),
        account_changes: convert_all(page.account_changes),
    }
}

struct Follower {
    shared: Arc<Shared>,
    caller: Caller,
    parties: Parties,
    wanted: Subscription,
    listener: Listener,
    merged: MergedStream,
    /// The opening of the store whose changes the listener has been told of, once there is one.
    opening: Option<u64>,
    /// It is there from the first batch on, so that a stream which is refused holds nothing.
    cursor: Option<Cursor>,
    /// The abandoned ranges as the node knew them at the last batch, if there has been one.
    abandoned: Option<Arc<[Abandoned]>>,
    is_behind: bool,
}

impl Follower {
    fn new(
        shared: &Arc<Shared>,
        caller: Caller,
        parties: Parties,
        after: Offset,
        wanted: Subscription,
    ) -> Result<Self, Problem> {
        if let Parties::Only(named) = &parties {
            caller.unsent.admit_state(PARTY_BYTES * named.len())?;
        }
        Ok(Self {
            listener: shared.signals.listen_to_parties(
                &parties,
                wanted.instructions || wanted.offers || wanted.accounts,
            ),
            shared: shared.clone(),
            caller,
            parties,
            wanted,
            merged: MergedStream::new(after, wanted),
            opening: None,
            cursor: None,
            abandoned: None,
            is_behind: true,
        })
    }

    fn into_stream<M: Message + 'static>(self, frame: fn(Pages, Reached) -> M) -> UpdateStream<M> {
        let shared = self.shared.clone();
        let batches = try_unfold(Box::new(self), move |mut follower| {
            shared.workers.run(async move {
                let pages = follower.next().await;
                let pages = follower.shared.tell(pages).await.map_err(to_status)?;
                let batch = frame(pages, follower.reached());
                follower.caller.admit_read(batch.encoded_len()).await.map_err(to_status)?;
                Ok(Some((batch, follower)))
            })
        });
        batches.boxed()
    }

    fn reached(&self) -> Reached {
        let abandoned = self.abandoned.iter().flat_map(|all| all.iter());
        (self.merged.offset(), abandoned.map(|it| it.before).max().unwrap_or_default())
    }

    async fn next(&mut self) -> Result<Pages, Problem> {
        let after = self.merged.offset();
        if self.abandoned.is_none() {
            Box::pin(self.caller.while_live(self.shared.reach(after))).await?;
        } else if self.is_behind {
            // Or a long history would keep the thread to itself.
            tokio::task::yield_now().await;
        } else {
            self.listener.wait().await;
        }
        self.caller.pace().await?;
        // The limit is read first, so that every party touched up to there is among those that are taken.
        let limit = self.shared.signals.raised_through();
        if self.opening != Some(self.shared.opening()) {
            Box::pin(self.wake_all()).await?;
        }
        self.merged.wake(self.listener.take_parties());
        self.caller.claims.check_live()?;
        let pages = self.read(limit).await?;
        self.caller.unsent.admit_state(PARTY_BYTES * self.merged.unread_parties())?;
        let offset = self.merged.offset();
        self.is_behind = offset < limit;
        self.cursor.get_or_insert_with(|| self.shared.cursors.open(offset)).advance(offset);
        Ok(pages)
    }

    /// A store that has been opened again may have been restored, with changes that touched no topic here.
    async fn wake_all(&mut self) -> Result<(), Problem> {
        self.opening = Some(self.shared.opening());
        self.merged = MergedStream::new(self.merged.offset(), self.wanted);
        let hosted = match &self.parties {
            Parties::Only(named) => self.shared.ask(|snapshot| {
                Ok(named.iter().filter(|it| snapshot.context().hosts(it)).cloned().collect())
            })?,
            Parties::All => {
                let list = |snapshot: &LedgerSnapshot, _| snapshot.hosted_parties();
                self.shared.read(&self.caller.account, ReadAt::Latest, list).await?.1
            }
        };
        self.merged.wake(hosted);
        Ok(())
    }

    async fn read(&mut self, limit: Offset) -> Result<Pages, Problem> {
        let (mut merged, last_known) = (std::mem::take(&mut self.merged), self.abandoned.take());
        let (unread, lag) = (merged.unread_parties(), limit.since(merged.offset()));
        let read = move |snapshot: &LedgerSnapshot| {
            // The stream of a slow client may outlast the history that it was showing.
            let known = Some(snapshot.context().abandoned.clone());
            if known != last_known {
                snapshot.context().check_not_abandoned(merged.offset())?;
            }
            Ok::<_, CallError>((merged.next_batch(snapshot, limit)?, merged, known))
        };
        let pages;
        (pages, self.merged, self.abandoned) =
            if unread > MANY_PARTIES || (unread > 1 && lag > FAR_BEHIND) {
                let read = move |snapshot: &LedgerSnapshot, _| read(snapshot);
                Box::pin(self.shared.read(&self.caller.account, ReadAt::Latest, read)).await?.1
            } else {
                self.shared.ask(read)?
            };
        Ok(pages)
    }
}
