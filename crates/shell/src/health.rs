//! `GET /healthz`: whether a node is ready, and if not, what it is waiting for.

use std::io;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::Usage;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: u64 = 64 << 10;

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
    /// Participants only: how far its store on disk reaches, which is up to a second behind.
    pub flushed: u64,
    /// Participants only: how far the newest backup reaches. It stands still while nothing happens.
    pub backed_up: u64,
    /// Something that an operator should see to, though the node can work meanwhile.
    pub warning: Option<String>,
    /// Filled in as the answer goes out.
    pub usage: Option<Usage>,
}

impl Health {
    pub fn waiting(what_for: impl Into<String>) -> Self {
        Self { waiting_for: Some(what_for.into()), ..Self::default() }
    }
}

/// Answers with the latest [`Health`] as JSON, with status 503 unless it is ready.
pub async fn serve(listener: TcpListener, health: watch::Receiver<Health>) -> io::Result<()> {
    axum::serve(listener, Router::new().route("/healthz", get(report)).with_state(health)).await
}

async fn report(State(health): State<watch::Receiver<Health>>) -> (StatusCode, Json<Health>) {
    let usage = Usage::of(std::process::id());
    let health = Health { usage, ..health.borrow().clone() };
    (if health.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(health))
}

/// Asks the node at `host:port`. A frozen node is an error after two seconds.
pub async fn probe(address: &str) -> io::Result<Health> {
    let exchange = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await?;
        let mut response = String::new();
        socket.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
        let (_, body) = response.split_once("\r\n\r\n").ok_or(io::ErrorKind::InvalidData)?;
        Ok(serde_json::from_str(body)?)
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
        tokio::spawn(serve(listener, health));
        let answer = probe(&address).await.unwrap();
        assert!(answer.usage.is_some_and(|usage| usage.rss_kib > 0));
        assert_eq!(Health { usage: None, ..answer }, Health::waiting("a leader"));
        node.send_replace(Health { ready: true, ..Health::default() });
        assert!(probe(&address).await.unwrap().ready);
    }
}
