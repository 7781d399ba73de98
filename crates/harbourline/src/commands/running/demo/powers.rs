//! What only the demo can do, because it is the parent of every node and can read every disk.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use client::Profile;
use cluster::{Node, Supervisor};
use futures::future::join_all;
use ledger::{Leg, TradeKey};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::evidence;
use super::server::refusal;
use super::story::CAST;
use super::traffic::Traffic;
use crate::calls::render::leg_json;
use crate::failure::Failure;

/// One node that is slow to answer must not hold up the picture of the others.
const PROBE_PATIENCE: Duration = Duration::from_millis(500);

pub struct Powers {
    pub nodes: Supervisor,
    pub traffic: Traffic,
    /// The trade that the demo tells of when it starts.
    pub first_trade: OnceLock<TradeKey>,
    paused: Mutex<BTreeSet<String>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Pause,
    Resume,
    Kill,
    Start,
}

impl Powers {
    pub fn new(nodes: Supervisor) -> Self {
        Self {
            nodes,
            traffic: Traffic::default(),
            first_trade: OnceLock::new(),
            paused: Mutex::default(),
        }
    }

    fn act(&self, node: &str, action: Action) -> Result<Value, Failure> {
        match action {
            Action::Pause => self.nodes.pause(node)?,
            Action::Resume => self.nodes.resume(node)?,
            Action::Kill => self.nodes.kill(node)?,
            Action::Start => self.nodes.start_node(node)?,
        }
        match action {
            Action::Pause if self.nodes.pid(node).is_some() => {
                self.paused.lock().insert(node.into())
            }
            Action::Resume | Action::Kill => self.paused.lock().remove(node),
            Action::Pause | Action::Start => false,
        };
        Ok(json!({}))
    }

    async fn describe(&self, node: &Node) -> Value {
        let is_paused = self.paused.lock().contains(&node.name);
        let probe = tokio::time::timeout(PROBE_PATIENCE, shell::health::probe(&node.health));
        let health = if is_paused { None } else { probe.await.ok().and_then(Result::ok) };
        let state = match &health {
            Some(health) if health.ready => "running",
            None if self.nodes.pid(&node.name).is_none() => "killed",
            None if is_paused => "paused",
            _ => "waiting",
        };
        let health = health.unwrap_or_default();
        json!({
            "name": node.name,
            "role": node.role,
            "party": CAST.iter().find(|(.., host)| *host == node.name).map(|(_, party, _)| party),
            "state": state,
            "leader": health.leader,
            "waiting_for": health.waiting_for,
        })
    }
}

pub fn routes(powers: Arc<Powers>) -> Router {
    Router::new()
        .route("/demo/accounts", get(accounts))
        .route("/demo/consortium", get(consortium))
        .route("/demo/evidence/{submitter}/{id}", get(evidence))
        .route("/demo/nodes/{node}/{action}", post(act))
        .with_state(powers)
}

/// Each party's own token, for its own node.
async fn accounts(State(powers): State<Arc<Powers>>) -> Response {
    let accounts = CAST.iter().map(|(_, party, node)| {
        let token = Profile::load(powers.nodes.cluster().party_profile(party))?.token;
        Ok(json!({ "party": party, "node": node, "token": token }))
    });
    let accounts = accounts.collect::<Result<Value, Failure>>();
    let (first_trade, nodes) = (powers.first_trade.get(), powers.nodes.cluster().nodes.len());
    answer(accounts.map(|it| json!({ "accounts": it, "first_trade": first_trade, "nodes": nodes })))
}

async fn consortium(State(powers): State<Arc<Powers>>) -> Response {
    let nodes = join_all(powers.nodes.cluster().nodes.iter().map(|it| powers.describe(it))).await;
    answer(Ok(json!({ "nodes": nodes, "traffic": powers.traffic.json() })))
}

async fn evidence(State(powers): State<Arc<Powers>>, Path(key): Path<TradeKey>) -> Response {
    let gather = move || evidence::gather(powers.nodes.cluster(), &key);
    let gathered = tokio::task::spawn_blocking(gather).await.expect("reading does not panic");
    // A browser would round a number above 2^53.
    let exact = |leg: &Leg| {
        let mut json = leg_json(leg);
        json["amount"] = leg.amount.to_string().into();
        json
    };
    answer(gathered.map(|evidence| {
        let parts = evidence.parts.iter().map(|part| part.json(exact));
        let legs = Value::from_iter(evidence.legs.values().map(exact));
        let places = Vec::from_iter(evidence.legs.keys());
        json!({ "legs": legs, "places": places, "parts": Value::from_iter(parts) })
    }))
}

async fn act(
    State(powers): State<Arc<Powers>>,
    Path((node, action)): Path<(String, Action)>,
) -> Response {
    answer(powers.act(&node, action))
}

fn answer(result: Result<Value, Failure>) -> Response {
    result.map_or_else(
        |failure| refusal(StatusCode::CONFLICT, failure),
        |it| Json(it).into_response(),
    )
}
