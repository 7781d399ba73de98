//! Tokens from a bank's own identity provider, whose keys a real HTTPS server publishes.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{self, EcdsaKeyPair, KeyPair};
use aws_lc_rs::{hmac, rsa};
use axum::http::StatusCode;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use client::{Client, Profile};
use cluster::RoleConfig;
use futures::StreamExt;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use serde_json::{Value, json};

use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{consortium, failure, harbourline};

const NODE: &str = "custodian";
const ISSUER: &str = "https://login.custodian.example";
const READ: &str = "/v1/balances?party=bank-b";

/// It signs by hand, and so shares no code with what it tests.
struct Key {
    id: &'static str,
    pair: rsa::KeyPair,
}

impl Key {
    fn new(id: &'static str) -> Self {
        Self { id, pair: rsa::KeyPair::generate(rsa::KeySize::Rsa2048).unwrap() }
    }

    fn jwk(&self) -> Value {
        let public = self.pair.public_key();
        let n = BASE64.encode(public.modulus().big_endian_without_leading_zero());
        json!({ "kty": "RSA", "kid": self.id, "n": n, "e": "AQAB" })
    }

    fn sign(&self, claims: &Value) -> String {
        self.sign_as("RS256", &signature::RSA_PKCS1_SHA256, claims)
    }

    fn sign_as(
        &self,
        name: &str,
        how: &'static dyn signature::RsaEncoding,
        claims: &Value,
    ) -> String {
        token(&json!({ "alg": name, "kid": self.id }), claims, |message| {
            let mut signature = vec![0; self.pair.public_modulus_len()];
            self.pair.sign(how, &SystemRandom::new(), message, &mut signature).unwrap();
            signature
        })
    }
}

fn token(header: &Value, claims: &Value, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> String {
    let message = [header, claims].map(|part| BASE64.encode(part.to_string())).join(".");
    format!("{message}.{}", BASE64.encode(sign(message.as_bytes())))
}

fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

fn claims() -> Value {
    let (audience, parties) = (["mail", "ledger"], ["bank-b"]);
    json!({ "iss": ISSUER, "aud": audience, "exp": now_s() + 3600, "read": parties, "act": parties })
}

/// Good claims but for one, which `null` takes away.
fn claims_with(name: &str, value: Value) -> Value {
    let mut claims = claims();
    claims[name] = value;
    claims.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    claims
}

#[derive(Default)]
struct Published {
    /// `None` while the server is down.
    keys: Option<Vec<Value>>,
    fetches: u64,
}

struct Server {
    url: String,
    published: Arc<Mutex<Published>>,
}

impl Server {
    /// Writes the certificate of its authority to `provider.pem` in `folder`.
    fn start(folder: &Path) -> Self {
        let authority = shell::Authority::generate().unwrap();
        std::fs::write(folder.join("provider.pem"), authority.certificate()).unwrap();
        let (certificate, key) = (folder.join("server.pem"), folder.join("server.key"));
        let secret = shell::TlsKey::generate().unwrap();
        let issued = authority.certify_for_api("127.0.0.1", &[], &secret.public()).unwrap();
        std::fs::write(&certificate, issued).unwrap();
        std::fs::write(&key, secret.pem()).unwrap();
        let listener = shell::listen("127.0.0.1:0").unwrap();
        let url = format!("https://{}/keys", listener.local_addr().unwrap());

        let published = Arc::new(Mutex::new(Published::default()));
        let state = published.clone();
        let answer = async move || {
            let mut state = state.lock().unwrap();
            state.fetches += 1;
            let keys = state.keys.as_ref().ok_or(StatusCode::BAD_GATEWAY)?;
            Ok::<_, StatusCode>(json!({ "keys": keys }).to_string())
        };
        let routes = axum::Router::new().route("/keys", axum::routing::get(answer));
        let connections = shell::ApiTls::load(&certificate, &key).unwrap().connections(listener);
        tokio::spawn(connections.for_each_concurrent(None, move |Ok(connection)| {
            let service = TowerToHyperService::new(routes.clone());
            async {
                let http = Builder::new(TokioExecutor::new());
                let _ = http.serve_connection(TokioIo::new(connection), service).await;
            }
        }));
        Self { url, published }
    }

    fn publish(&self, keys: &[&Key]) {
        self.published.lock().unwrap().keys = Some(keys.iter().map(|key| key.jwk()).collect());
    }

    fn fail(&self) {
        self.published.lock().unwrap().keys = None;
    }

    fn fetches(&self) -> u64 {
        self.published.lock().unwrap().fetches
    }
}

fn configure(test: &TestCluster, table: &str) {
    let table = format!("issuer = '{ISSUER}'\naudience = 'ledger'\n{table}");
    let change = |file: &mut cluster::NodeFile| {
        let RoleConfig::Participant(config) = &mut file.role else { unreachable!() };
        config.api.identity_provider = Some(toml::from_str(&table).unwrap());
    };
    test.cluster().configure(NODE, change).unwrap();
}

/// The server is down until it is given keys.
async fn start(settings: &str) -> (TestCluster, Server, Curl) {
    let test = TestCluster::init(&consortium(3));
    let server = Server::start(test.cluster().node_file(NODE).parent().unwrap());
    let keys = format!("jwks = '{}'\nauthority = 'provider.pem'", server.url);
    configure(&test, &format!("algorithms = ['RS256']\n{keys}\n{settings}"));
    test.nodes.start_all().await.unwrap();
    let curl = Curl::of(&test, "bank-b");
    (test, server, curl)
}

async fn alarm_comes_to(test: &TestCluster, is_raised: bool) {
    eventually("the alarm follows the provider", async || {
        let health = shell::health::probe(&test.cluster().node(NODE).unwrap().health).await.ok()?;
        (health.alarms.contains_key("IDENTITY_PROVIDER_FAILING") == is_raised).then_some(())
    })
    .await;
}

async fn comes_to(curl: &Curl, expected: (u16, &str)) {
    let check = async || (curl.get(READ).await.error() == expected).then_some(());
    eventually(&format!("a read gets {expected:?}"), check).await;
}

#[tokio::test]
async fn a_providers_token_settles_a_trade_for_its_own_party_alone() {
    let ((test, server, curl), key) = (start("").await, Key::new("k1"));
    server.publish(&[&key]);
    fund(test.cluster(), "bank-b", "EUR", 10).await;
    trust(test.cluster(), "bank-a", "bank-b", &["EUR"]).await;

    let holder = Profile { token: key.sign(&claims()), ..test.profile("bank-b") };
    let payment = trade("bank-b", "t1", vec![leg("bank-b", "bank-a", "EUR", 3)]);
    committed(settle(&Client::connect(&holder).await.unwrap(), payment).await);
    let curl = curl.with_token(&holder.token);
    assert_eq!(curl.get(READ).await.ok()["balances"][0]["amount"], "7");

    let reader = curl.with_token(key.sign(&claims_with("act", Value::Null)));
    reader.get(READ).await.ok();
    let nobody = json!({ "iss": ISSUER, "aud": "ledger", "exp": now_s() + 3600 });
    for answer in [
        curl.get("/v1/balances?party=pension-fund").await,
        curl.post("/v1/set-mandates", &json!({ "grantor": "pension-fund" })).await,
        reader.post("/v1/set-mandates", &json!({ "grantor": "bank-b" })).await,
        curl.with_token(key.sign(&claims_with("read", "all".into()))).get(READ).await,
        curl.with_token(key.sign(&nobody)).get("/v1/registry").await,
    ] {
        assert_eq!(answer.error(), (403, "PERMISSION_DENIED"));
    }

    // One bank's provider has no say over another's parties, at either node.
    let (token, path) =
        (key.sign(&claims_with("read", "bank-a".into())), "/v1/balances?party=bank-a");
    assert_eq!(curl.with_token(&token).get(path).await.error(), (422, "WRONG_NODE"));
    let elsewhere = Curl::of(&test, "bank-a").with_token(token).get(path).await;
    assert_eq!(elsewhere.error(), (401, "UNAUTHENTICATED"));
}

#[tokio::test]
async fn a_wrong_issuer_audience_time_algorithm_or_key_is_refused() {
    let ((_test, server, curl), key) = (start("").await, Key::new("k1"));
    server.publish(&[&key]);
    curl.with_token(key.sign(&claims())).get(READ).await.ok();

    let public_key = hmac::Key::new(hmac::HMAC_SHA256, key.pair.public_key().as_ref());
    let under_public_key = |message: &[u8]| hmac::sign(&public_key, message).as_ref().to_vec();
    for (wrong, token) in [
        ("issuer", key.sign(&claims_with("iss", "https://login.other.example".into()))),
        ("no issuer", key.sign(&claims_with("iss", Value::Null))),
        ("audience", key.sign(&claims_with("aud", "mail".into()))),
        ("no audience", key.sign(&claims_with("aud", Value::Null))),
        ("expired", key.sign(&claims_with("exp", (now_s() - 1).into()))),
        ("no expiry", key.sign(&claims_with("exp", Value::Null))),
        ("early", key.sign(&claims_with("nbf", (now_s() + 1800).into()))),
        ("algorithm", key.sign_as("RS512", &signature::RSA_PKCS1_SHA512, &claims())),
        ("unsigned", token(&json!({ "alg": "none", "kid": "k1" }), &claims(), |_| Vec::new())),
        ("confused", token(&json!({ "alg": "HS256", "kid": "k1" }), &claims(), under_public_key)),
        ("forged key", Key::new("k1").sign(&claims())),
        ("unknown key", Key::new("k2").sign(&claims())),
    ] {
        assert_eq!(
            curl.with_token(token).get(READ).await.error(),
            (401, "UNAUTHENTICATED"),
            "{wrong}"
        );
    }

    let last = eventually("a stream opens before its token expires", async || {
        let brief = curl.with_token(key.sign(&claims_with("exp", (now_s() + 3).into())));
        let mut stream = brief.follow("/v1/updates/stream?party=bank-b", &[]);
        stream.line().await?.get("offset")?;
        Some(stream.last_line().await)
    });
    assert_eq!(last.await["error"]["code"], "UNAUTHENTICATED");
}

#[tokio::test]
async fn a_new_key_holds_at_once_and_a_flood_of_unknown_ones_does_not_reach_the_provider() {
    let (_test, server, curl) = start("").await;
    let [old, new, unknown] = ["old", "new", "unknown"].map(Key::new);
    server.publish(&[&old]);
    curl.with_token(old.sign(&claims())).get(READ).await.ok();
    server.publish(&[&old, &new]);
    curl.with_token(new.sign(&claims())).get(READ).await.ok();

    let stranger = curl.with_token(unknown.sign(&claims()));
    let (began, before) = (Instant::now(), server.fetches());
    for answer in futures::future::join_all((0..40).map(|_| stranger.get(READ))).await {
        assert_eq!(answer.error(), (401, "UNAUTHENTICATED"));
    }
    assert!(server.fetches() - before <= 1 + began.elapsed().as_secs() / 2);
}

#[tokio::test]
async fn known_keys_outlast_an_outage_and_a_withdrawn_one_stops_holding() {
    let (test, server, own) = start("refresh_seconds = 1").await;
    let [old, new] = ["old", "new"].map(Key::new);
    let [with_old, with_new] = [&old, &new].map(|key| own.with_token(key.sign(&claims())));
    // The node has started without its provider.
    own.get(READ).await.ok();
    assert_eq!(with_old.get(READ).await.error(), (503, "NOT_READY"));
    server.publish(&[&old]);
    with_old.get(READ).await.ok();

    server.fail();
    assert_eq!(with_new.get(READ).await.error(), (503, "NOT_READY"));
    with_old.get(READ).await.ok();
    alarm_comes_to(&test, true).await;

    server.publish(&[&new]);
    comes_to(&with_old, (401, "UNAUTHENTICATED")).await;
    with_new.get(READ).await.ok();
    alarm_comes_to(&test, false).await;
}

/// Bug 417.
#[tokio::test]
async fn an_open_stream_ends_when_its_key_is_withdrawn_and_not_before() {
    let (test, server, own) = start("refresh_seconds = 1").await;
    let [old, new] = ["old", "new"].map(Key::new);
    server.publish(&[&old]);
    let token = old.sign(&claims());
    let client = Client::connect(&Profile { token, ..test.profile("bank-b") }).await.unwrap();
    let mut batches = client.follow(&party("bank-b"), ledger::Offset::ZERO);
    in_time(batches.next()).await.unwrap().unwrap();

    server.publish(&[&old, &new]);
    own.with_token(new.sign(&claims())).get(READ).await.ok();
    client.offset().await.unwrap();
    server.publish(&[&new]);
    let problem = in_time(async {
        loop {
            if let Err(problem) = batches.next().await.unwrap() {
                return problem;
            }
        }
    });
    assert_eq!(problem.await.code, ledger::Code::Unauthenticated);
}

/// Bug 420. Its calls were refused, but each still counted against the tokens that allow the same.
#[tokio::test]
async fn an_exchange_ends_when_its_key_is_withdrawn() {
    let (test, server, _) = start("refresh_seconds = 1").await;
    let [old, new] = ["old", "new"].map(Key::new);
    server.publish(&[&old]);
    let raw = Raw::connect(Profile { token: old.sign(&claims()), ..test.profile("bank-b") }).await;
    let open = async || raw.stub().exchange(raw.request(futures::stream::pending())).await.ok();
    let mut exchange = eventually("the node has the key", open).await;
    server.publish(&[&new]);
    in_time(exchange.get_mut().message()).await.unwrap_err();
}

#[tokio::test]
async fn keys_that_cannot_be_fetched_again_are_not_trusted_for_ever() {
    let (_test, server, curl) = start("refresh_seconds = 1\ntrust_seconds = 4").await;
    let key = Key::new("k1");
    let curl = curl.with_token(key.sign(&claims()));
    server.publish(&[&key]);
    comes_to(&curl, (200, "")).await;
    server.fail();
    comes_to(&curl, (503, "NOT_READY")).await;
}

#[tokio::test]
async fn keys_are_not_taken_from_a_server_that_cannot_prove_its_name() {
    let ((test, server, curl), key) = (start("").await, Key::new("k1"));
    test.nodes.kill(NODE).unwrap();
    let trusted = test.cluster().node_file(NODE).with_file_name("provider.pem");
    std::fs::write(trusted, shell::Authority::generate().unwrap().certificate()).unwrap();
    server.publish(&[&key]);
    test.nodes.start_all().await.unwrap();
    assert_eq!(curl.with_token(key.sign(&claims())).get(READ).await.error(), (503, "NOT_READY"));
}

#[tokio::test]
async fn keys_can_come_from_a_file_and_parties_from_any_claim() {
    let test = TestCluster::init(&consortium(3));
    let pair = EcdsaKeyPair::generate(&signature::ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
    let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
    let jwk = json!({ "kty": "EC", "crv": "P-256", "x": BASE64.encode(x), "y": BASE64.encode(y) });
    let file = test.cluster().node_file(NODE).with_file_name("jwks.json");
    std::fs::write(file, json!({ "keys": [jwk] }).to_string()).unwrap();
    configure(&test, "algorithms = ['RS256', 'ES256']\njwks = 'jwks.json'\nread_claim = 'groups'");
    test.nodes.start_all().await.unwrap();

    let claims = claims_with("groups", json!(["Back Office", "pension-fund"]));
    let sign = |message: &[u8]| pair.sign(&SystemRandom::new(), message).unwrap().as_ref().to_vec();
    let curl =
        Curl::of(&test, "bank-b").with_token(token(&json!({ "alg": "ES256" }), &claims, sign));
    curl.get("/v1/balances?party=pension-fund").await.ok();
    assert_eq!(curl.get(READ).await.error(), (403, "PERMISSION_DENIED"));
}

#[test]
fn a_node_does_not_start_with_a_provider_that_could_be_forged() {
    let test = TestCluster::init(&consortium(3));
    for (table, named) in [
        ("algorithms = ['RS256', 'HS256']\njwks = 'jwks.json'", "`algorithms`"),
        ("algorithms = ['RS256']\njwks = 'http://127.0.0.1/keys'", "`jwks`"),
    ] {
        configure(&test, table);
        let (code, message) =
            failure(harbourline().arg("node").arg(test.cluster().node_file(NODE)));
        assert!(code == "BAD_CONFIG" && message.contains(named), "{code}: {message}");
    }
}
