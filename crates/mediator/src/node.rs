//! The mediator's shell: a link to the sequencer, the addresses at which to find that, and how far it has read.

use std::future::poll_fn;
use std::path::PathBuf;
use std::task::{Context, Poll};
use std::thread::available_parallelism;

use base::{Fingerprint, NodeError};
use commit::{Lost, MissingKey};
use envelope::PublicKeys;
use link::{Driver, Sender};
use serde::{Deserialize, Serialize};
use shell::{Health, TlsFiles};
use stream::{Batch, EpochHistory, Event, Premise, Start, StreamError, Submission, Timestamp};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::Mediator;
use crate::metrics::Vitals;
use crate::moves::Moves;
use crate::witness::Witness;

/// Beside `node.toml`, as for every other node. A node runs in that folder.
const DATA_DIR: &str = "data";
/// A few milliseconds of work. Larger batches would hold back the first verdicts in them.
const MAX_MERGED_DELIVERIES: usize = 4096;
/// So many threads sign over 200,000 verdicts a second. Each further one would only spin while it looks for work.
const MAX_POOL_THREADS: usize = 4;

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
    let threads = available_parallelism().map_or(1, |it| it.get().min(MAX_POOL_THREADS));
    // It fails if the process has its pool already.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads).build_global();
    let (mut lost, mut witness) = (Vec::new(), Witness::load(DATA_DIR.as_ref()));
    loop {
        let mut node = Node::start(&config, &lost, &mut witness)?;
        let turns = poll_fn(|context| match node.turn(context) {
            Ok(()) => {
                health.send_if_modified(|health| node.report(health));
                Poll::Pending
            }
            Err(stop) => Poll::Ready(stop),
        });
        match shutdown.run_until_cancelled(turns).await {
            None => return Ok(()),
            Some(Stop::StartAfresh(error)) => tracing::warn!(%error, "starting afresh"),
            Some(Stop::Stalled) => tracing::warn!("starting afresh, as its stream is stuck"),
            Some(Stop::Failed(error)) if error.code == MissingKey::CODE => {
                let mut sequencers = config.sequencers.clone();
                for (replica, address) in (0..).zip(&mut sequencers) {
                    node.moves
                        .addresses
                        .get(&replica)
                        .into_iter()
                        .for_each(|it| address.clone_from(it));
                }
                drop(node);
                health.send_modify(|health| {
                    _ = health.set_state(0, Some("the registry, as it lacks announced keys"))
                });
                let reading = link::read_lost_keys(
                    &sequencers,
                    &config.tls,
                    &config.seed,
                    &config.governance,
                );
                match shutdown.run_until_cancelled(reading).await {
                    None => return Ok(()),
                    Some(found) if found.iter().all(|it| lost.contains(it)) => return Err(error),
                    Some(found) => lost = found,
                }
            }
            Some(Stop::Failed(error)) => return Err(error),
        }
    }
}

enum Stop {
    /// The log is pruned past this replica, or lacks what it had read before. It begins again,
    /// as after a crash.
    StartAfresh(StreamError),
    /// So it does if it is far behind, and is sent nothing.
    Stalled,
    Failed(NodeError),
}

struct Node<'a> {
    config: &'a Config,
    core: Mediator,
    sender: Sender,
    driver: Driver,
    moves: Moves,
    witness: &'a mut Witness,
    /// The driver is at the witness's mark, only so that a replica judges that.
    is_showing: bool,
    epochs: EpochHistory,
    is_connected: bool,
    has_caught_up: bool,
    /// The answer of [`Self::misses_a_change`], which reads the disk, for that last change and that resumption.
    missed: Option<((Fingerprint, Timestamp), bool)>,
    vitals: Vitals,
}

impl<'a> Node<'a> {
    fn start(
        config: &'a Config,
        lost: &[Lost],
        witness: &'a mut Witness,
    ) -> Result<Self, NodeError> {
        let keys = commit::with_stand_ins(link::read_keys(&config.seed)?, lost);
        let core = Mediator::new(keys, config.governance);
        let (shown, epochs) = witness.mark.clone().unzip();
        let (sender, mut driver) = link::open(
            config.sequencers.clone(),
            config.nearest_sequencer,
            &config.tls,
            link::passes_in(&config.seed),
            shown.map_or(Mediator::START, Start::After),
        )?;
        let epochs = epochs.unwrap_or_default();
        driver.set_epochs(&epochs);
        driver.keep_changes_in(DATA_DIR.as_ref());
        let (moves, vitals) = (Moves::load(DATA_DIR.as_ref()), Vitals::new());
        sender.learn_addresses(&moves.addresses);
        Ok(Self {
            config,
            core,
            sender,
            driver,
            moves,
            witness,
            is_showing: shown.is_some(),
            epochs,
            is_connected: false,
            has_caught_up: false,
            missed: None,
            vitals,
        })
    }

    fn turn(&mut self, context: &mut Context) -> Result<(), Stop> {
        let mut batch = None;
        let event = self.driver.poll_into(context, &mut batch, MAX_MERGED_DELIVERIES);
        batch.map_or(Ok(()), |batch| self.on_batch(&batch, context)).map_err(Stop::Failed)?;
        event.map_or(Ok(()), |event| self.on_event(event, context))?;
        self.driver.flush(context);
        if self.is_connected && self.core.is_stalled(self.sender.log_time()) {
            return Err(Stop::Stalled);
        }
        self.sender.take_previews().iter().for_each(|preview| self.core.on_preview(preview));
        for (premise, verdict) in self.core.early_verdicts() {
            // This asks for another turn, whose flush sends it.
            self.send(Some(premise), verdict);
        }
        Ok(())
    }

    fn send(&mut self, premise: Option<Premise>, verdict: Submission) {
        if self.misses_a_change() || self.sender.send_if(premise, verdict).is_err() {
            self.core.on_lost_verdict();
        }
    }

    /// Whether it has read a change of governance that the log has lost since, and has neither got back nor replaced. Keys that
    /// it retired would count again, so nothing is decided until the governors have made a change. One that leaves nothing to
    /// repeat is passed over, as is an upgrade that the resumption has put in force.
    fn misses_a_change(&mut self) -> bool {
        let roster = self.core.roster();
        let Some(resumption) = roster.last_resumption else { return false };
        let asked = (roster.charter.last, resumption.at);
        self.missed.take_if(|(of, _)| *of != asked);
        let (_, misses) = self.missed.get_or_insert_with(|| {
            let mut previous = roster.charter.last;
            while self.driver.offset_of_change_after(previous).is_some_and(|it| it < resumption.at)
            {
                match self.driver.change_after(previous).filter(|it| roster.is_unchanged_by(it)) {
                    Some(change) => previous = change.digest(),
                    None => return (asked, true),
                }
            }
            (asked, false)
        });
        *misses
    }

    fn on_batch(&mut self, batch: &Batch, context: &mut Context) -> Result<(), NodeError> {
        self.core.on_log_time(self.sender.log_time());
        self.core.set_role(self.sender.congestion().role);
        if batch.is_governed()
            && let Some(keys) = link::reread_keys(&self.config.seed)
        {
            self.core.on_keys(keys)?;
        }
        for verdict in
            self.core.on_batch_with(batch, &mut Some(&mut || self.driver.flush(context)))?
        {
            self.send(None, verdict);
        }
        self.core.note().into_iter().for_each(|note| _ = self.sender.send(note));
        self.sender.has_read(batch);
        // Until then it reads the registry from the beginning, far behind its mark.
        if self.core.is_caught_up() {
            self.witness.has_read(batch.through, &self.epochs);
        }
        if batch.is_governed() {
            self.moves.learn(&self.core.roster().moved_sequencers);
            self.sender.learn_addresses(&self.moves.addresses);
        }
        Ok(())
    }

    fn on_event(&mut self, event: Event, context: &mut Context) -> Result<(), Stop> {
        match event {
            // A replica names its head only to a reader whose position the log has.
            Event::Head(_) if self.is_showing => {
                self.is_showing = false;
                self.driver.subscribe(Mediator::START);
                context.waker().wake_by_ref();
            }
            // The replicas have halted if the mark proves a loss. Otherwise it is another ledger's.
            Event::Broken(error @ StreamError::Fork { .. }) if self.is_showing => {
                self.witness.mark = None;
                return Err(Stop::StartAfresh(error));
            }
            Event::Head(head) => {
                self.is_connected = true;
                self.core.on_head(head);
            }
            Event::Batch(_) => unreachable!("batches are merged"),
            Event::Disconnected => self.is_connected = false,
            Event::Abandoned(_) => {}
            Event::Epochs(epochs) => self.epochs = epochs,
            Event::Broken(error @ StreamError::Abandoned(_)) => {
                self.witness.mark = None;
                return Err(Stop::StartAfresh(error));
            }
            Event::Broken(error @ StreamError::Pruned { .. }) => {
                return Err(Stop::StartAfresh(error));
            }
            Event::Broken(error) => return Err(Stop::Failed(error.into())),
        }
        Ok(())
    }

    /// Returns whether `health` has changed.
    fn report(&mut self, health: &mut Health) -> bool {
        // A move to another replica brings a new head, which it reaches with the next batch.
        self.has_caught_up = self.is_connected && (self.has_caught_up || self.core.is_caught_up());
        let waiting_for = match (self.is_connected, self.has_caught_up) {
            (false, _) => Some("a sequencer"),
            (true, false) => Some("the head of the log"),
            (true, true) if self.misses_a_change() => Some(
                "the governors to repeat a change that the resumed log has lost, or to make another",
            ),
            (true, true) if !self.sender.reaches_leader() => Some("the sequencer's leader"),
            (true, true) => None,
        };
        self.vitals.take_if_due(&mut self.core, &self.sender, health);
        health.set_state(self.core.offset().0, waiting_for)
    }
}
