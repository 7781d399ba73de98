//! Challenge and response, by which an object server shows that an answer is its own.
//!
//! The server has no TLS, and S3 signs only requests. So a node adds a fresh challenge to each
//! request, and the server sends a keyed hash of the challenge, the request and the whole answer.
//!
//! **Invariant.** A node takes a success, or "there is no such object", only from somebody who has
//! its secret, and only for the very request that it made. Any other answer is a failure whoever
//! sent it, and whoever is on the path can cause a failure anyway.
//!
//! **Why a deletion or a put cannot be used again.** Each proof has the server's time, and a node signs the latest
//! that it has been given into each of those. The server deletes or replaces nothing that it has stored since then.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use std::{fmt, io};

use async_trait::async_trait;
use blake3::{Hash, Hasher};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, RANGE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};

use super::key_file::KeyFile;
use super::timeouts::IdleTimeouts;

const CHALLENGE: HeaderName = HeaderName::from_static("harbourline-challenge");
/// The length of the answer's body, its hash, the server's time, and the keyed hash, with a space between each two.
const PROOF: HeaderName = HeaderName::from_static("harbourline-proof");
/// In a deletion or a put: a time that the server has given, in nanoseconds since the Unix epoch.
pub const AS_OF: HeaderName = HeaderName::from_static("harbourline-as-of");
const BODY_DIGEST: HeaderName = HeaderName::from_static("x-amz-content-sha256");
/// An object server takes any.
const REGION: &str = "local";

/// What a tenant and its object server derive from the tenant's secret.
#[derive(Clone)]
pub struct ProofKey([u8; 32]);

/// All of a request that its answer is bound to. Its signature covers its method, name and body.
pub struct Challenge(Hash);

impl Challenge {
    pub fn of(request: &HeaderMap) -> Option<Self> {
        let mut hasher = Hasher::new();
        for name in [CHALLENGE, AUTHORIZATION, RANGE] {
            hash_header(&mut hasher, request.get(name));
        }
        request.contains_key(CHALLENGE).then(|| Self(hasher.finalize()))
    }
}

fn hash_header(hasher: &mut Hasher, value: Option<&HeaderValue>) {
    // No value has a line break in it.
    hasher.update(value.map_or(&[], HeaderValue::as_bytes)).update(b"\n");
}

impl ProofKey {
    pub fn new(secret: &str) -> Self {
        Self(blake3::derive_key("harbourline object server's answers", secret.as_bytes()))
    }

    /// Adds the proof to an answer's headers.
    pub fn prove(&self, challenge: &Challenge, answer: &mut http::response::Parts, body: &[u8]) {
        let (length, digest) = (body.len() as u64, blake3::hash(body));
        let time_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let mac = self.mac(challenge, answer, &Proved { length, digest, time_ns });
        let proof = format!("{length} {digest} {time_ns} {mac}");
        answer.headers.insert(PROOF, proof.try_into().expect("it has only digits and spaces"));
    }

    fn verify(&self, challenge: &Challenge, answer: &http::response::Parts) -> Option<Proved> {
        let mut words = answer.headers.get(PROOF)?.to_str().ok()?.split(' ');
        let (length, digest) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let proved = Proved { length, digest, time_ns: words.next()?.parse().ok()? };
        // Hashes are compared in constant time.
        let is_good = words.next()?.parse::<Hash>().ok()? == self.mac(challenge, answer, &proved);
        is_good.then_some(proved)
    }

    fn mac(&self, challenge: &Challenge, answer: &http::response::Parts, proved: &Proved) -> Hash {
        let mut hasher = Hasher::new_keyed(&self.0);
        hasher.update(challenge.0.as_bytes()).update(&answer.status.as_u16().to_be_bytes());
        hash_header(&mut hasher, answer.headers.get(CONTENT_RANGE));
        hasher.update(&proved.length.to_be_bytes()).update(proved.digest.as_bytes());
        hasher.update(&proved.time_ns.to_be_bytes()).finalize()
    }
}

/// The length and the hash that an answer's body must have, and the server's time.
struct Proved {
    length: u64,
    digest: Hash,
    time_ns: u64,
}

/// `None` if the request is from a plain client of S3.
pub fn made_as_of(request: &HeaderMap) -> Option<SystemTime> {
    let time_ns = request.get(AS_OF)?.to_str().ok()?.parse().ok()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_nanos(time_ns))
}

/// A node's end.
#[derive(Clone)]
pub(super) struct Tenant {
    key_file: Arc<KeyFile>,
    server_time_ns: Arc<AtomicU64>,
}

impl Tenant {
    pub(super) fn new(key_file: Arc<KeyFile>) -> Self {
        Self { key_file, server_time_ns: Arc::default() }
    }

    /// It signs the request again, so that nobody can take the time out.
    fn date(&self, request: &mut HttpRequest, credential: &AwsCredential) -> Result<(), HttpError> {
        request.headers_mut().insert(AS_OF, self.server_time_ns.load(Relaxed).into());
        let digest = request.headers().get(BODY_DIGEST).and_then(|it| hex::decode(it).ok());
        let signer = AwsAuthorizer::new(credential, "s3", REGION);
        let signed = signer.try_authorize(request, digest.as_deref());
        signed.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))
    }
}

impl fmt::Debug for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Tenant")
    }
}

impl HttpConnector for Tenant {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = IdleTimeouts.connect(options)?;
        Ok(HttpClient::new(Challenger { tenant: self.clone(), client }))
    }
}

#[derive(Debug)]
struct Challenger {
    tenant: Tenant,
    client: HttpClient,
}

#[async_trait]
impl HttpService for Challenger {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let credential = self.tenant.key_file.current();
        if [Method::POST, Method::PUT].contains(request.method()) {
            self.tenant.date(&mut request, &credential)?;
        }
        let mut nonce = [0; 16];
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has random numbers");
        request.headers_mut().insert(CHALLENGE, hex::encode(nonce).try_into().expect("it is hex"));
        let challenge = Challenge::of(request.headers()).expect("it has just been given one");
        let (mut answer, body) = self.client.execute(request).await?.into_parts();
        let proved = ProofKey::new(&credential.secret_key).verify(&challenge, &answer);
        self.tenant.server_time_ns.fetch_max(proved.as_ref().map_or(0, |it| it.time_ns), Relaxed);
        // These say why wrong credentials were refused, for which there can be no proof.
        let is_failure = answer.status.is_server_error()
            || [StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN].contains(&answer.status);
        if is_failure {
            return Ok(HttpResponse::from_parts(answer, body));
        }
        let Proved { length, digest, .. } = proved.ok_or_else(forged)?;
        answer.headers.insert(CONTENT_LENGTH, length.into());
        Ok(HttpResponse::from_parts(answer, checked(body, length, digest)))
    }
}

/// Passes bytes on as they come, so that a slow download is seen to move. In place of the last of
/// them comes an error, unless the whole is what was proved.
fn checked(body: HttpResponseBody, length: u64, digest: Hash) -> HttpResponseBody {
    let mut hasher = Hasher::new();
    let chunks = body.into_data_stream().map_ok(Some).chain(stream::iter([Ok(None)]));
    let frames = chunks.map(move |chunk| {
        let chunk: Option<Bytes> = chunk?;
        hasher.update(chunk.as_deref().unwrap_or_default());
        if (chunk.is_none() || hasher.count() >= length) && hasher.finalize() != digest {
            return Err(forged());
        }
        Ok(Frame::data(chunk.unwrap_or_default()))
    });
    HttpResponseBody::new(StreamBody::new(frames))
}

fn forged() -> HttpError {
    let why = "the answer is not the object server's own; check its address, and the way to it";
    HttpError::new(HttpErrorKind::Unknown, io::Error::other(why))
}
