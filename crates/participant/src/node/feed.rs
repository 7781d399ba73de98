//! Gives the core each batch of the stream, and carries out its effects: votes go to the link, and
//! waiting calls are woken.

use std::sync::Arc;

use backup::Need;
use ledger::Offset;
use shell::Alarm;
use store::Store;
use stream::{Batch, Delivery, Event, Shut, Start, StreamError};
use tokio::runtime::Handle;

use super::Config;
use super::metrics::{METRICS, Vitals};
use super::reader::Stop;
use super::shared::{Serving, Shared};
use crate::{CommitOffsets, Fault, OwnVotes, Participant, Theft, VotesUnread};

/// Batches that are waiting are applied as one, up to about this many deliveries.
const MAX_MERGED_DELIVERIES: usize = 64;

pub async fn feed(
    config: &Config,
    mut core: Participant,
    mut events: stream::Receiver,
    serving: &Arc<Serving>,
    shared: &Shared,
    elsewhere: &Handle,
) -> Result<(), Stop> {
    let own_votes = |after, through| read_own_votes(after, through, serving, elsewhere);
    let (mut is_connected, mut next, mut vitals) = (false, None, Vitals::default());
    loop {
        let legs = core.missing_legs().map(|CommitOffsets { requested_at, .. }| {
            format!("other nodes to give it its legs of the request at {requested_at}")
        });
        let waiting_for = match (is_connected, core.has_caught_up()) {
            (false, _) => Some("a sequencer"),
            (true, _) if legs.is_some() => legs.as_deref(),
            (true, false) => Some("the head of the log"),
            (true, true) if !serving.link.reaches_leader() => Some("the sequencer's leader"),
            (true, true) => None,
        };
        shared.report(core.position().offset, waiting_for);
        let (position, head) = (core.position().offset, serving.link.log_time());
        shared.set_need(Need::of_reader(&serving.store, core.has_caught_up(), position, head));
        vitals.take_if_due(&core, &serving.link, shared)?;
        if next.is_some() || !events.is_empty() {
            // Or the last batch's votes would wait for the whole backlog.
            tokio::task::yield_now().await;
        }
        let event = match next.take() {
            None => serving.stop.run_until_cancelled(events.recv()).await.flatten(),
            event => event,
        };
        match event {
            None => return serving.failure.get().map_or(Ok(()), |error| Err(error.clone().into())),
            Some(Event::Head(head)) => {
                is_connected = true;
                core.on_head(head);
            }
            Some(Event::Abandoned(ranges)) => {
                core.on_abandoned(ranges);
                *serving.context.write() = core.context().clone();
            }
            Some(Event::Batch(mut batch)) => {
                next = merge_waiting(&mut batch, &mut events);
                let is_governed = batch.is_governed();
                let key_epoch = is_governed.then(|| core.context().keyring.key_epoch());
                if is_governed {
                    core.on_keys(commit::read_keys(&config.seed)?)?;
                }
                if apply(&mut core, &batch, &own_votes, serving, shared)? {
                    (events, next) = (serving.link.subscribe(Start::After(core.position())), None);
                }
                if is_governed {
                    serving.link.learn_addresses(&core.context().keyring.roster().moved_sequencers);
                    if key_epoch != Some(core.context().keyring.key_epoch()) {
                        serving.has_rotated.notify_one();
                    }
                }
            }
            Some(Event::Disconnected) => is_connected = false,
            Some(Event::Broken(StreamError::Pruned { through })) => {
                return Err(Stop::Pruned(through));
            }
            Some(Event::Broken(StreamError::Abandoned(range))) => {
                return Err(Stop::Abandoned(range));
            }
            Some(Event::Broken(error)) => return Err(Stop::Node(error.into())),
        }
    }
}

/// The core waits for this as it would for its disk, so the asking is done on another thread.
fn read_own_votes(
    after: Offset,
    through: Offset,
    serving: &Serving,
    elsewhere: &Handle,
) -> Result<Vec<Delivery>, VotesUnread> {
    let (link, stop) = (serving.link.clone(), serving.stop.clone());
    let (answer, answered) = std::sync::mpsc::channel();
    elsewhere.spawn(async move {
        answer.send(stop.run_until_cancelled(link.read_sent(after, through)).await)
    });
    match answered.recv().ok().flatten() {
        Some(Ok(sent)) => Ok(sent),
        Some(Err(StreamError::Pruned { .. })) => Err(VotesUnread::Pruned(through)),
        _ => Err(VotesUnread::Interrupted),
    }
}

/// Returns the event that ended the run of batches, if one did.
fn merge_waiting(batch: &mut Batch, events: &mut stream::Receiver) -> Option<Event> {
    while batch.deliveries.len() < MAX_MERGED_DELIVERIES {
        match events.try_recv().ok()? {
            Event::Batch(more) => {
                batch.deliveries.extend(more.deliveries);
                batch.through = more.through;
            }
            other => return Some(other),
        }
    }
    None
}

/// Returns whether the stream must begin again at the core's position.
fn apply(
    core: &mut Participant,
    batch: &Batch,
    own_votes: OwnVotes,
    serving: &Arc<Serving>,
    shared: &Shared,
) -> Result<bool, Fault> {
    let had_caught_up = core.has_caught_up();
    if !core.is_pruning()
        && let Some(pruning) = serving.sweeper.take()
    {
        core.prune(pruning);
    }
    let effects = core.on_batch(batch, own_votes)?;
    for Theft { requested_at, committed_at, is_whole } in effects.thefts {
        let code = Alarm::KeysStolen.code();
        tracing::error!(code, %requested_at, %committed_at, is_whole, "somebody else approved a trade");
    }
    for notice in effects.notices {
        // A question is repeated until it has been answered.
        let _ = serving.send(notice);
    }
    // It has only read ahead, so it reports no progress, and others find it silent.
    if effects.rewinds || core.missing_legs().is_some() {
        shared.set_serving(None);
        return Ok(effects.rewinds);
    }
    for vote in effects.votes {
        // A vote that cannot be sent costs its trade a timeout, and nothing more.
        let _ = serving.link.send(vote);
    }
    core.on_pacing(serving.link.is_pacing());
    core.follow_up(&mut rand::rng(), |submission, work| {
        serving.link.admit(&submission, work)?;
        serving.send(submission).map_err(|busy| Shut::Overloaded(busy.retry_after))
    })?;
    for (sender, statement) in effects.statements {
        serving.reconciliation.deliver(sender, statement);
    }
    serving.link.has_read(batch);
    *serving.context.write() = core.context().clone();
    if core.has_caught_up() && !had_caught_up {
        // So a node whose disk is full does not serve for a moment after each attempt.
        serving.state.flush()?;
        serving.store.sync()?;
        shared.set_serving(Some(serving.clone()));
        shared.set_alarm(Alarm::ArchiveGap, None);
    }
    shared.signals.raise(&effects.touched);
    // What it reads again after a start has been counted before.
    if had_caught_up {
        METRICS.count_outcomes(&effects.outcomes);
    }
    serving.flusher.keep_up(&serving.state, &serving.link)?;
    Ok(false)
}
