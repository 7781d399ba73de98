//! The participant's shell.
//!
//! | thread | what it does | start at |
//! | --- | --- | --- |
//! | `core` | has the link and the core: reads, votes and applies. While the node is quiet, the API's thread does that too, and this one sleeps | `reader.rs`, `feed.rs`, `placement.rs` |
//! | the API's | takes clients' calls to the ledger snapshot, and waits for the log | `server.rs`, `service.rs`, `calls.rs`, `exchange.rs` |
//! | `decider` | applies large batches, while the `core` thread keeps the link going | `feed/loan.rs` |
//! | `bookkeeper` | writes those batches' contracts and updates while the next is decided, and wakes the calls | `feed/applier.rs` |
//! | `helper`, several | on a busy node, open the envelopes of a batch and speculate on them ahead of the core, assemble attempts after it, and merge the store's layers | `helpers.rs` |
//! | `api-worker` | these run exchanges and streams while the API's thread is busy | `workers.rs` |
//! | `flusher` | sorts the latest changes into the store's write buffers | `flusher.rs` |
//! | `told` | syncs the position up to which clients have been told of changes | `told.rs` |
//! | `merger` | merges the store's files | `merger.rs` |
//! | `backups` | syncs the store, and takes its files to the object store or back | `backups.rs` |
//! | `fetcher` | reads blocks from the backup, until a restore has ended | `fetcher.rs` |
//! | `scout` | until then, reads the open instructions ahead of the scheduler | `reader.rs` |
//! | `sweeper` | finds old history, and compares contracts with peers | `sweeper.rs`, `reconciliation.rs` |
//!
//! They meet in `shared.rs`.

mod backups;
mod call_ages;
mod calls;
mod certificates;
mod cursors;
mod deadlines;
mod deferred_calls;
mod earlier_stores;
mod exchange;
mod feed;
mod fetcher;
mod flusher;
mod frozen_parties;
mod helpers;
mod inspect;
mod large_answers;
mod lost_settings;
mod merger;
mod metrics;
mod placement;
mod places;
mod reader;
mod reconciliation;
mod recovery;
mod reserve;
mod retractions;
mod saturation;
mod server;
mod service;
mod shared;
mod shared_barriers;
mod signals;
pub(crate) mod store_version;
mod sweeper;
mod threads;
mod told;
mod unbuffered;
mod upgrade;
mod workers;

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use base::NodeError;
use envelope::PublicKeys;
use serde::{Deserialize, Serialize};
use shell::{DataDir, Health, TlsFiles};
use stream::MemberId;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::backups::{BackupConfig, VOUCHERS_FILE, voucher_for_last_backup};
pub use self::certificates::api_authority;
pub use self::inspect::inspect;
use self::shared::Shared;
pub use self::told::BOARDS_VARIABLE;
pub use self::upgrade::until_format_is_in_force;
pub use access::{REVOKED_TOKENS_FILE, TokenQuota};

pub(crate) const STORE_DIRECTORY: &str = "store";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub member: MemberId,
    pub sequencers: Vec<String>,
    /// The replica to read from at first. Without one, it is drawn at random.
    pub nearest_sequencer: Option<u8>,
    /// No longer has any effect. It is read so that a file which names it still loads.
    #[serde(default, skip_serializing)]
    pub relay: bool,
    pub seed: PathBuf,
    pub data_dir: PathBuf,
    pub tls: TlsFiles,
    pub governance: PublicKeys,
    /// For how long updates, and holdings as of past offsets, can be read. Outcomes stay for ever.
    #[serde(default = "Config::default_history_seconds")]
    pub history_seconds: NonZero<u32>,
    /// How often it sends its peers the digests of the contracts that they share.
    #[serde(default = "Config::default_reconcile_interval_ms")]
    pub reconcile_interval_ms: NonZero<u32>,
    pub api: ApiConfig,
    pub backup: BackupConfig,
}

impl Config {
    fn history(&self) -> Duration {
        Duration::from_secs(self.history_seconds.get().into())
    }

    /// An hour, so that every contract is read from the disk three times a day.
    pub fn default_reconcile_interval_ms() -> NonZero<u32> {
        NonZero::new(3_600_000).expect("it is not zero")
    }

    /// A week, so that an application that fails before a long weekend can still catch up.
    pub fn default_history_seconds() -> NonZero<u32> {
        NonZero::new(7 * 24 * 3600).expect("it is not zero")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: String,
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub token_key: PathBuf,
    /// Its tokens hold as well as those under `token_key`.
    pub identity_provider: Option<Box<access::ProviderConfig>>,
    /// For each token that names the parties which it acts for.
    #[serde(default)]
    pub quota: access::TokenQuota,
    /// For a token that acts for all of the node's parties. By default only its memory is bounded.
    pub all_parties_quota: Option<access::TokenQuota>,
}

pub async fn run(
    config: Config,
    health: watch::Sender<Health>,
    shutdown: CancellationToken,
) -> Result<(), NodeError> {
    let _lock = DataDir::lock(&config.data_dir)?;
    let listener = shell::listen(&config.api.listen)?;
    config.backup.store.remove_unfinished_uploads(&config.member.to_string());
    LazyLock::force(&metrics::METRICS);
    let shared = Arc::new(Shared::new(health, config.history()));
    tokio::spawn(shared.signals.clone().keep_beating());
    tokio::select! {
        // A node whose API is badly configured ends before it has touched its store.
        biased;
        result = server::serve(&config.api, &config.seed, listener, shared.clone()) => result,
        result = reader::keep_reading(&config, &shared, &shutdown) => result,
        never = backups::keep_holding(&config, &shared) => match never {},
        never = sweeper::keep_comparing_periods(&config, &shared) => match never {},
    }
}
