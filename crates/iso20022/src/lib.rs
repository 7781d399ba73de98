//! The ISO 20022 gateway: an ordinary client of one participant's API, with an inbox and an outbox.
//!
//! **Invariant: a kill at any moment loses no message.** A message that comes in is a task in the state before its
//! file is deleted or its call is answered. One that goes out is queued in the same transaction that ends its task or
//! moves the gateway's offset, and stays queued until its file is on the disk.
//!
//! `inbox` and `https` accept messages, which `read` parses and `requests` carries out. `reports` and
//! `statements` follow the ledger. `write` makes the messages, and `outbox` publishes them.

mod branch;
mod directory;
mod folder;
mod https;
mod inbox;
mod origin;
mod outbox;
mod postings;
pub mod read;
mod reports;
mod requests;
mod session;
mod state;
mod statements;
mod write;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use client::Profile;
use ledger::{Bic, Code, Offset, Party, Problem};
use tokio::sync::watch;

pub use crate::https::Https;
use crate::session::{RETRY_AFTER, Session};
use crate::state::State;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("{0}")]
    Node(#[from] Problem),
    /// An operator must see to the folder or its disk.
    #[error("{0}")]
    Folder(String),
    #[error("{0}")]
    Setup(#[from] base::NodeError),
    /// The gateway goes on by itself, on a new connection.
    #[error("the stream goes on from offset {0}")]
    Moved(Offset),
}

impl From<std::io::Error> for GatewayError {
    fn from(error: std::io::Error) -> Self {
        Self::Folder(error.to_string())
    }
}

pub struct Gateway {
    /// It is read again after every failure, so that a renewed token needs no restart.
    pub profile_file: PathBuf,
    /// `None` stands for all of the node's parties that the token may read.
    pub party: Option<Party>,
    /// It holds `inbox`, `outbox` and `state`.
    pub folder: PathBuf,
    /// The BIC by which the banks know this ledger as a depository.
    pub bic: Option<Bic>,
    /// The number of each account that does not go by its party's name.
    pub accounts: BTreeMap<Party, String>,
    /// Whether an instruction's `CmonId` and `TradDt` are terms that both sides must give alike.
    pub matches_particulars: bool,
    /// For how long after its settlement date an instruction may settle.
    pub keep_open: Duration,
    /// For how long a file that is not whole may stay unchanged before it is refused.
    pub patience: Duration,
    /// Whether to go on if the node has pruned history that was not reported, or has given up some that was.
    pub accepts_gaps: bool,
    /// With this, a file of the inbox may have many messages, and one of the outbox has up to so many.
    pub messages_per_file: Option<NonZeroU16>,
    pub https: Option<Https>,
}

impl Gateway {
    /// Outlasts any outage of the node, and ends only with what no retry can cure.
    pub async fn run(self) -> Result<Infallible, GatewayError> {
        std::fs::create_dir_all(self.folder.join("inbox"))?;
        folder::make_private(&self.folder.join("outbox"))?;
        let lock = shell::DataDir::lock(self.folder.join("state"))?;
        let file = lock.path().join("gateway.redb");
        let (state, writer) = State::open(&file)?;
        shell::sync_folders_above(&file)?;
        let (gateway, (current, sessions)) = (Arc::new(self), watch::channel(None));
        let serve = async {
            match &gateway.https {
                Some(https) => https.serve(sessions).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            error = writer => Err(error),
            error = outbox::keep_publishing(&gateway, &state) => error,
            error = serve => error,
            error = gateway.keep_connected(&state, current) => error,
        }
    }

    async fn keep_connected(
        self: &Arc<Self>,
        state: &State,
        current: watch::Sender<Option<Arc<Session>>>,
    ) -> Result<Infallible, GatewayError> {
        let (mut profile, mut last_complaint) = (Profile::load(&self.profile_file)?, String::new());
        let inbox = Arc::new(tokio::sync::Mutex::new(inbox::Inbox::of(self)));
        loop {
            let Err(error) = async {
                let session = Arc::new(Session::open(self, state, &profile).await?);
                current.send_replace(Some(session.clone()));
                session.run(inbox.clone().lock_owned().await).await
            }
            .await;
            // A file that is being replaced may be unreadable for a moment.
            let renewed = Profile::load(&self.profile_file).ok().filter(|it| *it != profile);
            match &error {
                GatewayError::Node(problem) if problem.retryable() || renewed.is_some() => {}
                GatewayError::Moved(_) => {}
                _ => return Err(error),
            }
            profile = renewed.unwrap_or(profile);
            if error.to_string() != last_complaint {
                last_complaint = error.to_string();
                tracing::warn!(
                    why = last_complaint,
                    "the gateway is interrupted, and keeps trying"
                );
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    fn serves(&self, party: &Party) -> bool {
        self.party.as_ref().is_none_or(|own| own == party)
    }
}

/// Such a problem says nothing about the request that met it, which waits until it has been mended.
fn is_own_trouble(problem: &Problem) -> bool {
    use Code::{InvalidProfile, OffsetAbandoned, Unauthenticated, VersionMismatch};
    matches!(problem.code, Unauthenticated | InvalidProfile | VersionMismatch | OffsetAbandoned)
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("work on files does not panic")
}
