//! A party's stream of updates. The connection pulls each batch when it has room, so the store is the
//! only queue, a slow client costs one batch, and no task stands between the core and the socket.

use std::sync::Arc;

use api::{convert_all, to_status, v1};
use futures::stream::{BoxStream, StreamExt, try_unfold};
use ledger::{InstructionState, Offset, Party, Problem};
use participant::{Subscription, Topic};
use prost::Message;
use stream::Abandoned;
use tonic::Status;

use crate::cursors::Cursor;
use crate::service::Caller;
use crate::shared::Shared;
use crate::signals::Listener;

pub type UpdateStream = BoxStream<'static, Result<v1::UpdateBatch, Status>>;

pub async fn follow_updates(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::FollowUpdatesRequest,
) -> Result<UpdateStream, Problem> {
    let party = caller.reading(&body.party)?;
    let after = shared.timeline()?.lower_bound("`after`", Offset(body.after))?;
    shared.ask(|snapshot| Ok(snapshot.check_hosts(&party)?))?;
    let wanted = Subscription { allegements: body.allegements, instructions: body.instructions };
    let mut topics = vec![Topic::Updates(party.clone()), Topic::Heartbeat];
    topics.extend(wanted.instructions.then(|| Topic::Instructions(party.clone())));
    let (shared, listener) = (shared.clone(), shared.signals.listen(topics));
    let (abandoned, cursor, is_behind) = (None, None, true);
    let follower =
        Follower { shared, caller, party, wanted, listener, after, cursor, abandoned, is_behind };
    let batches = try_unfold(Box::new(follower), async |mut follower| {
        Ok(Some((follower.next().await.map_err(to_status)?, follower)))
    });
    Ok(batches.boxed())
}

struct Follower {
    shared: Arc<Shared>,
    caller: Caller,
    party: Party,
    wanted: Subscription,
    listener: Listener,
    after: Offset,
    /// From the first batch on, so that a stream which is refused holds nothing.
    cursor: Option<Cursor>,
    /// As the node knew them at the last batch, if there has been one.
    abandoned: Option<Arc<[Abandoned]>>,
    is_behind: bool,
}

impl Follower {
    async fn next(&mut self) -> Result<v1::UpdateBatch, Problem> {
        if self.abandoned.is_none() {
            Box::pin(self.caller.while_live(self.shared.reach(self.after))).await?;
        } else if self.is_behind {
            // Or a long history would keep the thread to itself.
            tokio::task::yield_now().await;
        } else {
            self.listener.wait().await;
        }
        self.caller.pace().await?;
        self.caller.claims.may_read(&self.party)?;
        let (news, offset) = self.shared.ask(|snapshot| {
            // The stream of a slow client may outlast the history that it was showing.
            let known = &snapshot.context().abandoned;
            if self.abandoned.replace(known.clone()).as_ref() != Some(known) {
                snapshot.context().check_not_abandoned(self.after)?;
            }
            Ok((snapshot.news(&self.party, self.after, self.wanted)?, snapshot.offset()))
        })?;
        if news.instructions.iter().any(|it| it.state == InstructionState::Cancelled) {
            Box::pin(self.shared.keep_retractions()).await?;
        }
        (self.after, self.is_behind) = (news.through, news.through != offset);
        self.cursor.get_or_insert_with(|| self.shared.cursors.open(self.after)).advance(self.after);
        let batch = v1::UpdateBatch {
            updates: convert_all(news.updates),
            offset: news.through.0,
            allegements: convert_all(news.allegements),
            instructions: convert_all(news.instructions),
        };
        self.caller.admit_read(batch.encoded_len()).await?;
        Ok(batch)
    }
}
