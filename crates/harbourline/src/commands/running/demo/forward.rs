//! Passes the console's API calls on to a participant, over TLS. It adds no authority: the node
//! judges the token that the browser sent.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use cluster::Cluster;
use ledger::{Code, Problem};

use super::server::refusal;
use super::story::CAST;
use crate::failure::Failure;

struct Upstream {
    https: reqwest::Client,
    addresses: BTreeMap<String, String>,
}

pub fn routes(cluster: &Cluster) -> Result<Router, Failure> {
    let authority = cluster.dir().join("clients/authority.pem");
    let unusable = |error: &dyn std::fmt::Display| {
        let message = format!("Cannot use {}: {error}. Start the demo again.", authority.display());
        Failure::new("BAD_TLS_FILES", message)
    };
    let pem = std::fs::read(&authority).map_err(|error| unusable(&error))?;
    let trusted = reqwest::Certificate::from_pem(&pem).map_err(|error| unusable(&error))?;
    let mut https = reqwest::Client::builder().tls_certs_only([trusted]).no_proxy();
    let mut addresses = BTreeMap::new();
    for (_, _, node) in CAST {
        let cluster::Node { participant: Some(member), address: Some(address), .. } =
            cluster.node(node)?
        else {
            continue;
        };
        // The nodes share a host, so each is called by the name that only its own certificate has.
        let address: SocketAddr = address.parse().map_err(|error| unusable(&error))?;
        let name = api::server_name::of_participant(member);
        https = https.resolve(&name, address);
        addresses.insert(node.to_owned(), format!("{name}:{}", address.port()));
    }
    let https = https.build().map_err(|error| unusable(&error))?;
    let upstream = Arc::new(Upstream { https, addresses });
    Ok(Router::new().route("/nodes/{node}/v1/{*call}", post(forward)).with_state(upstream))
}

async fn forward(
    State(upstream): State<Arc<Upstream>>,
    Path((node, call)): Path<(String, String)>,
    mut headers: HeaderMap,
    body: Bytes,
) -> Response {
    let Some(address) = upstream.addresses.get(&node) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let mut request = upstream.https.post(format!("https://{address}/v1/{call}")).body(body);
    let ticket = header::HeaderName::from_static(api::TICKET_HEADER);
    for name in [header::AUTHORIZATION, header::CONTENT_TYPE, ticket] {
        if let Some(value) = headers.remove(&name) {
            request = request.header(name, value);
        }
    }
    let Ok(answer) = request.send().await else {
        let message = format!("{node} does not answer. Start it again under Consortium.");
        return refusal(StatusCode::BAD_GATEWAY, Problem { message, ..Code::Unavailable.into() });
    };
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")];
    (answer.status(), headers, Body::from_stream(answer.bytes_stream())).into_response()
}
