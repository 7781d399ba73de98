//! The mediator's shell: a link to the sequencer, and nothing else.

use std::path::PathBuf;

use envelope::PublicKeys;
use serde::{Deserialize, Serialize};
use shell::{Health, NodeError, TlsFiles};
use stream::{Event, StreamError};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::Mediator;
use crate::metrics::Vitals;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub sequencers: Vec<String>,
    /// The replica to read from at first. Without one, it is drawn at random.
    pub nearest_sequencer: Option<u8>,
    pub seed: PathBuf,
    pub tls: TlsFiles,
    pub governance: PublicKeys,
}

pub async fn run(
    config: Config,
    health: watch::Sender<Health>,
    shutdown: CancellationToken,
) -> Result<(), NodeError> {
    while !shutdown.is_cancelled() {
        mediate(&config, &health, &shutdown).await?;
    }
    Ok(())
}

/// Also returns if the log is pruned past this replica, or what it has read has been abandoned. It then
/// begins again, as after a crash.
async fn mediate(
    config: &Config,
    health: &watch::Sender<Health>,
    shutdown: &CancellationToken,
) -> Result<(), NodeError> {
    let mut mediator = Mediator::new(commit::read_keys(&config.seed)?, config.governance);
    let (sender, mut events) = stream::connect_near(
        config.sequencers.clone(),
        config.nearest_sequencer,
        &config.tls,
        commit::passes_in(&config.seed),
        Mediator::START,
    )?;
    let (mut is_connected, mut has_caught_up, mut vitals) = (false, false, Vitals::new());
    loop {
        // A move to another replica brings a new head, which it reaches with the next batch.
        has_caught_up = is_connected && (has_caught_up || mediator.is_caught_up());
        let waiting_for = match (is_connected, has_caught_up) {
            (false, _) => Some("a sequencer"),
            (true, false) => Some("the head of the log"),
            (true, true) if !sender.reaches_leader() => Some("the sequencer's leader"),
            (true, true) => None,
        };
        health.send_if_modified(|health| {
            vitals.take_if_due(&mut mediator, &sender, health);
            health.set_state(mediator.offset().0, waiting_for)
        });
        let Some(Some(event)) = shutdown.run_until_cancelled(events.recv()).await else {
            return Ok(());
        };
        match event {
            Event::Head(head) => {
                is_connected = true;
                mediator.on_head(head);
            }
            Event::Batch(batch) => {
                mediator.on_log_time(sender.log_time());
                if batch.is_governed() {
                    mediator.on_keys(commit::read_keys(&config.seed)?)?;
                }
                for verdict in mediator.on_batch(&batch)? {
                    // A verdict that cannot be sent costs its trade a timeout, and nothing more.
                    let _ = sender.send(verdict);
                }
                sender.has_read(&batch);
                if batch.is_governed() {
                    sender.learn_addresses(&mediator.roster().moved_sequencers);
                }
                if !events.is_empty() {
                    // The link may share this thread, and these must not wait for the backlog.
                    tokio::task::yield_now().await;
                }
            }
            Event::Disconnected => is_connected = false,
            Event::Abandoned(_) => {}
            Event::Broken(error @ (StreamError::Pruned { .. } | StreamError::Abandoned(_))) => {
                tracing::warn!(%error, "starting afresh");
                return Ok(());
            }
            Event::Broken(error) => return Err(error.into()),
        }
    }
}
