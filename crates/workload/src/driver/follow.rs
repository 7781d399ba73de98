//! Follows every party's updates at its own node, and notes the moment at which each was shown.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::StreamExt;
use ledger::{Offset, Outcome};
use smol_str::SmolStr;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::context::Context;
use super::names::{self, Stranger};
use super::scribe::Note;
use super::testbed::STALL_PATIENCE;
use crate::check::{Batch, Fingerprint, StreamId, StreamRecorder, Update};
use crate::trace::PartyId;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Followers {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
    stop: CancellationToken,
}

struct Shared {
    context: Arc<Context>,
    /// Aborts up to here are somebody else's, and have left nothing to explain.
    earlier: Offset,
    /// How far each party's stream has got.
    reached: Vec<AtomicU64>,
}

impl Followers {
    /// Those of this process's parties, from the beginning of the ledger.
    pub fn start(context: &Arc<Context>, earlier: Offset) -> Self {
        let shared = Arc::new(Shared {
            context: context.clone(),
            earlier,
            reached: context.trace.world.party_ids().map(|_| AtomicU64::new(0)).collect(),
        });
        let stop = CancellationToken::new();
        let tasks =
            context.own_parties().map(|it| follow(shared.clone(), it, stop.clone())).collect();
        Self { shared, tasks, stop }
    }

    /// Waits until every stream has got to `offset`, or says which one has stopped.
    pub async fn reach(&self, offset: Offset) -> Result<(), String> {
        let Shared { context, reached, .. } = &*self.shared;
        for party in context.own_parties() {
            let (party, reached) = (&context.trace.world[party], &reached[party.index()]);
            let (mut last, mut moved_at) = (reached.load(Relaxed), Instant::now());
            while last < offset.0 {
                if moved_at.elapsed() > STALL_PATIENCE {
                    return Err(format!("{}'s updates have stopped at {last}.", party.name));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
                if reached.load(Relaxed) > last {
                    (last, moved_at) = (reached.load(Relaxed), Instant::now());
                }
            }
        }
        Ok(())
    }

    pub async fn finish(self) {
        self.stop.cancel();
        self.tasks.join_all().await;
    }
}

async fn follow(shared: Arc<Shared>, party: PartyId, stop: CancellationToken) {
    let context = &shared.context;
    let mut recorder = StreamRecorder::new(StreamId { party, number: 0 });
    let line = &context.host(party).any;
    let mut stream = line.client.follow(&context.names.party(party), Offset::ZERO);
    let receive = async {
        while let Some(received) = stream.next().await {
            let received_us = context.time_us(Instant::now());
            let Ok(batch) = received.inspect_err(|problem| {
                context.note_stranger(party, &format!("the end of its updates: {problem}"));
            }) else {
                break;
            };
            let mut updates = Vec::with_capacity(batch.updates.len());
            for update in batch.updates {
                if update.offset > shared.earlier || update.outcome == Outcome::Committed {
                    match shared.condense(update) {
                        Ok(update) => updates.push(update),
                        Err(stranger) => context.note_stranger(party, &stranger),
                    }
                }
            }
            let (offset, updates) = (batch.offset.0, updates.into());
            let condensed = Batch { node: line.node, received_us, offset, updates };
            context.scribe.note(Note::Batch(recorder.pack(&context.trace.world, condensed)));
            context.observe(batch.offset);
            shared.reached[party.index()].store(offset, Relaxed);
        }
    };
    stop.run_until_cancelled(receive).await;
    context.scribe.note(Note::EndOfStream(recorder.into()));
}

impl Shared {
    fn condense(&self, update: ledger::Update) -> Result<Update, Stranger> {
        let ids = self.context.ids();
        let key = (ids.party(&update.submitter)?, SmolStr::from(update.trade_id.as_str()));
        let trade = self
            .context
            .find_trade(&key)
            .ok_or_else(|| format!("{}'s trade {}", update.submitter, update.trade_id))?;
        if let Outcome::Aborted(code) = update.outcome {
            self.context.note_reason(trade, code);
        }
        Ok(Update {
            trade,
            submitter: key.0,
            outcome: names::outcome(update.outcome),
            requested_at: update.requested_at.0,
            offset: update.offset.0,
            legs: names::each(update.legs, |leg| Ok(Fingerprint::of(&ids.leg(leg)?)))?,
            consumed: names::each(update.consumed, |run| ids.run(run))?.into(),
            created: names::each(update.created, |run| ids.run(run))?.into(),
        })
    }
}
