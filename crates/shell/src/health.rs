//! `GET /healthz`: whether a node is ready, and if not, what it is waiting for. And `GET /metrics`.
//!
//! Neither asks who is calling, so neither may name a party, an instrument or a trade.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use base::version::{Mismatch, Version};
use base::{Fingerprint, NodeError};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::secret::Secret;
use crate::{Disk, Reception, Usage, metrics};

const ANOTHER_BUILD: &str = "a build that reads its data";
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONNECTIONS: usize = 128;
const MAX_RESPONSE_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Health {
    pub ready: bool,
    pub waiting_for: Option<String>,
    /// How far the node has read the log, in sequencer time.
    pub offset: u64,
    /// Sequencers only.
    pub leader: bool,
    /// Sequencers only: the bytes of all submissions in the committed log.
    pub sequenced_bytes: u64,
    /// Sequencers only: the format version that governance has put in force.
    pub protocol_version: Option<u32>,
    /// Sequencers only: where each replica is, as far as it knows.
    pub sequencers: Vec<String>,
    /// Sequencers only: which of those it is.
    pub replica: Option<usize>,
    /// Participants only: its disk has every change up to here. While it is busy that is up to
    /// a backup's interval behind, and during a restore it stands still.
    pub flushed: u64,
    /// Participants only: how far the newest backup reaches. It stands still while nothing happens.
    pub backed_up: u64,
    /// Participants only: how many rotations led to the keys of that backup.
    pub backup_key_epoch: u32,
    /// Participants only: when its backup was last up to date, or else when it began to take them.
    #[serde(skip)]
    pub backed_up_at: Option<Instant>,
    /// Members only: how far `offset` is behind what the leader last said of the log.
    pub lag_ms: Option<u64>,
    /// Members only: the requests that it has read, and that are undecided.
    pub in_flight: Option<u64>,
    /// Mediators only: the participants that are not keeping up, by name.
    pub silent: Vec<String>,
    /// What is the matter, by the code of its [`Alarm`](crate::Alarm).
    pub alarms: BTreeMap<String, String>,

    // The rest is filled in as the answer goes out.
    /// All of `alarms`, in one line.
    pub warning: Option<String>,
    pub backup_age_ms: Option<u64>,
    pub usage: Option<Usage>,
    pub disk: Option<Disk>,
    /// The newest format that the node's build reads and writes.
    pub format_version: u32,
    /// The node's file listed so many sequencer replicas when it started. An object server lists none.
    pub sequencer_count: Option<usize>,
}

impl Health {
    /// What a retired sequencer waits for.
    pub const REINSTATEMENT: &str = "an operator to reinstate it, as it has been retired";

    pub fn waiting(what_for: impl Into<String>) -> Self {
        Self { waiting_for: Some(what_for.into()), ..Self::default() }
    }

    /// Of a node that has stopped at data of another version, and stays up only to say so.
    pub fn stopped_at_mismatch(error: &NodeError) -> Self {
        let alarms = [(Mismatch::CODE.to_owned(), error.message.clone())].into();
        Self { alarms, ..Self::waiting(ANOTHER_BUILD) }
    }

    /// The message of [such a node](Self::stopped_at_mismatch).
    pub fn fatal_mismatch(&self) -> Option<&String> {
        self.alarms
            .get(Mismatch::CODE)
            .filter(|_| self.waiting_for.as_deref() == Some(ANOTHER_BUILD))
    }

    /// Such a sequencer is never ready, and nothing waits for it.
    pub fn is_retired(&self) -> bool {
        self.waiting_for.as_deref() == Some(Self::REINSTATEMENT)
    }

    /// Logs a change in what the node waits for, and returns whether there was one.
    pub fn set_state(&mut self, offset: u64, waiting_for: Option<&str>) -> bool {
        (self.offset, self.ready) = (offset, waiting_for.is_none());
        let has_changed = self.waiting_for.as_deref() != waiting_for;
        if has_changed {
            tracing::info!(offset, ready = self.ready, waiting_for, "health changed");
            self.waiting_for = waiting_for.map(str::to_owned);
        }
        has_changed
    }
}

#[derive(Clone)]
struct Source {
    health: watch::Receiver<Health>,
    data_dir: Option<PathBuf>,
    seed_file: Option<PathBuf>,
    sequencer_count: Option<usize>,
}

impl Source {
    fn read(&self) -> Health {
        let mut health = self.health.borrow().clone();
        if let Some(refusals) = crate::version_alarm::text() {
            health.alarms.entry(Mismatch::CODE.to_owned()).or_insert(refusals);
        }
        Health {
            format_version: Version::newest().0,
            sequencer_count: self.sequencer_count,
            warning: health.alarms.values().cloned().reduce(|all, next| format!("{all}; {next}")),
            backup_age_ms: health.backed_up_at.map(|at| at.elapsed().as_millis() as u64),
            usage: Usage::of(std::process::id()),
            disk: self.data_dir.as_deref().and_then(Disk::under),
            ..health
        }
    }
}

/// `/healthz` answers with the latest [`Health`] as JSON, with status 503 unless it is ready.
/// `/seeds` answers with the fingerprint of each seed that a member's seed file has now.
pub async fn serve(
    listener: TcpListener,
    health: watch::Receiver<Health>,
    data_dir: Option<PathBuf>,
    seed_file: Option<PathBuf>,
    sequencer_count: Option<usize>,
) -> io::Result<()> {
    let routes = Router::new()
        .route("/healthz", get(report))
        .route("/metrics", get(export))
        .route("/seeds", get(list_seeds));
    axum::serve(
        Reception::new(listener, MAX_CONNECTIONS).paced(Duration::from_micros(50)),
        routes.with_state(Source { health, data_dir, seed_file, sequencer_count }),
    )
    .await
}

async fn report(State(source): State<Source>) -> (StatusCode, Json<Health>) {
    let health = source.read();
    (if health.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(health))
}

async fn export(State(source): State<Source>) -> impl IntoResponse {
    let format = [(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")];
    (format, metrics::render(&source.read()))
}

/// A file that the node cannot read has no seeds for it.
async fn list_seeds(State(source): State<Source>) -> Json<Vec<Fingerprint>> {
    let secret = source.seed_file.and_then(|path| Secret::read(&path).ok());
    Json(secret.map(|it| it.line_fingerprints()).unwrap_or_default())
}

/// As [`probe`], for the fingerprints of a member's seeds.
pub async fn seeds(address: &str) -> io::Result<Vec<Fingerprint>> {
    Ok(serde_json::from_str(&fetch(address, "/seeds").await?)?)
}

/// Asks the node at `host:port`. A frozen node is an error after two seconds.
pub async fn probe(address: &str) -> io::Result<Health> {
    Ok(serde_json::from_str(&fetch(address, "/healthz").await?)?)
}

/// As [`probe`], for the text of its metrics.
pub async fn scrape(address: &str) -> io::Result<String> {
    fetch(address, "/metrics").await
}

async fn fetch(address: &str, path: &str) -> io::Result<String> {
    let exchange = async {
        let mut socket = dial::connect(address).await?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        socket.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
        let (_, body) = response.split_once("\r\n\r\n").ok_or(io::ErrorKind::InvalidData)?;
        Ok(body.to_owned())
    };
    tokio::time::timeout(PROBE_TIMEOUT, exchange).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_probe_sees_what_the_node_last_said() {
        let listener = crate::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (node, health) = watch::channel(Health::waiting("a leader"));
        tokio::spawn(serve(listener, health, None, None, None));
        let answer = probe(&address).await.unwrap();
        assert!(answer.usage.is_some_and(|usage| usage.rss_kib > 0));
        assert_eq!(answer.format_version, Version::CURRENT.0);
        let answer = Health { usage: None, format_version: 0, ..answer };
        assert_eq!(answer, Health::waiting("a leader"));
        node.send_replace(Health { ready: true, ..Health::default() });
        assert!(probe(&address).await.unwrap().ready);
    }
}
