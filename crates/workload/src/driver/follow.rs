//! Follows every party's updates at its own node, and notes the moment at which each was shown.

use std::collections::BTreeMap;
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
use crate::check::{Fingerprint, MergedRecorder, Update};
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
    streams: Vec<Followed>,
}

/// The one stream of a participant.
struct Followed {
    /// The parties that it hosts, in order. There is at least one.
    parties: Vec<PartyId>,
    reached: AtomicU64,
}

impl Followers {
    /// Those of this process's parties, from the beginning of the ledger.
    pub fn start(context: &Arc<Context>, earlier: Offset) -> Self {
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for party in context.own_parties() {
            by_host.entry(context.trace.world[party].participant).or_default().push(party);
        }
        let streams = by_host.into_values().map(|parties| Followed { parties, reached: 0.into() });
        let shared =
            Arc::new(Shared { context: context.clone(), earlier, streams: streams.collect() });
        let stop = CancellationToken::new();
        let places = 0..shared.streams.len();
        let tasks = places.map(|it| follow(shared.clone(), it, stop.child_token())).collect();
        Self { shared, tasks, stop }
    }

    /// Waits until every stream has got to `offset`, or says which one has stopped.
    pub async fn reach(&self, offset: Offset) -> Result<(), String> {
        let Shared { context, streams, .. } = &*self.shared;
        for Followed { parties, reached } in streams {
            let party = &context.trace.world[parties[0]];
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

    /// How far the stream has got that is furthest behind.
    pub fn least_reached(&self) -> Offset {
        Offset(self.shared.streams.iter().map(|it| it.reached.load(Relaxed)).min().unwrap_or(0))
    }

    pub async fn finish(self) {
        self.stop.cancel();
        self.tasks.join_all().await;
    }
}

async fn follow(shared: Arc<Shared>, place: usize, stop: CancellationToken) {
    let (context, Followed { parties, reached }) = (&shared.context, &shared.streams[place]);
    let (world, line) = (&context.trace.world, &context.host(parties[0]).any);
    let mut recorder = MergedRecorder::new(parties);
    let mut stream = line.client.follow_all_hedged(Offset::ZERO, Default::default());
    let receive = async {
        while let Some(received) = stream.next().await {
            let received_us = context.time_us(Instant::now());
            let Ok(batch) = received.inspect_err(|problem| {
                context.note_stranger(parties[0], &format!("the end of its updates: {problem}"));
            }) else {
                break;
            };
            let mut updates = Vec::new();
            for (name, own) in batch.parties {
                let known = context.ids().party(&name).ok();
                let Some(party) = known.filter(|it| parties.binary_search(it).is_ok()) else {
                    // Parties that the trace does not know may trade on the same cluster, but may see none of its trades.
                    let is_of_the_trace = |it: &ledger::Update| {
                        let submitter = context.ids().party(&it.submitter).ok();
                        submitter
                            .and_then(|by| context.find_trade(&(by, it.trade_id.as_str().into())))
                            .is_some()
                    };
                    let mut recent =
                        own.updates.into_iter().filter(|it| it.offset > shared.earlier);
                    if recent.any(|it| known.is_some() || is_of_the_trace(&it)) {
                        context.note_stranger(parties[0], &format!("the updates of {name}"));
                    }
                    continue;
                };
                for update in own.updates {
                    if update.offset > shared.earlier || update.outcome == Outcome::Committed {
                        match shared.condense(update) {
                            Ok(update) => updates.push((party, update)),
                            Err(stranger) => context.note_stranger(party, &stranger),
                        }
                    }
                }
            }
            let packed = recorder.pack(world, line.node, received_us, batch.offset.0, updates);
            context.scribe.note(Note::Batch(packed));
            context.observe(batch.offset);
            reached.store(batch.offset.0, Relaxed);
        }
    };
    stop.run_until_cancelled(receive).await;
    recorder.into_streams().for_each(|it| context.scribe.note(Note::EndOfStream(it.into())));
}

impl Shared {
    fn condense(&self, update: ledger::Update) -> Result<Update, Stranger> {
        let ids = self.context.ids();
        let key = (ids.party(&update.submitter)?, SmolStr::from(update.trade_id.as_str()));
        let by_leg = || self.context.offered.find(&ids.leg(update.legs.first()?.clone()).ok()?);
        let trade = (self.context.find_trade(&key).or_else(by_leg))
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
