//! Challenge and response, by which an object server shows that an answer is its own.
//!
//! The server has no TLS, and S3 signs only requests. So a node adds a fresh challenge to each
//! request, and the server sends a keyed hash of the challenge, the request and the whole answer.
//!
//! **Invariant.** A node takes a success, or "there is no such object", only from somebody who has
//! its secret, and only for the very request that it made. Any other answer is a failure whoever
//! sent it, and whoever is on the path can cause a failure anyway.

use std::{fmt, io};

use async_trait::async_trait;
use blake3::{Hash, Hasher};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, RANGE};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};

use super::timeouts::IdleTimeouts;

const CHALLENGE: HeaderName = HeaderName::from_static("harbourline-challenge");
/// The length of the answer's body, its hash, and the keyed hash, with a space between each two.
const PROOF: HeaderName = HeaderName::from_static("harbourline-proof");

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
        let proof = format!("{length} {digest} {}", self.mac(challenge, answer, length, digest));
        answer.headers.insert(PROOF, proof.try_into().expect("it has only digits and spaces"));
    }

    /// The length and the hash that the body must have, if the proof is good.
    fn verify(&self, challenge: &Challenge, answer: &http::response::Parts) -> Option<(u64, Hash)> {
        let mut words = answer.headers.get(PROOF)?.to_str().ok()?.split(' ');
        let (length, digest) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        // Hashes are compared in constant time.
        let is_good =
            words.next()?.parse::<Hash>().ok()? == self.mac(challenge, answer, length, digest);
        is_good.then_some((length, digest))
    }

    fn mac(
        &self,
        challenge: &Challenge,
        answer: &http::response::Parts,
        length: u64,
        digest: Hash,
    ) -> Hash {
        let mut hasher = Hasher::new_keyed(&self.0);
        hasher.update(challenge.0.as_bytes()).update(&answer.status.as_u16().to_be_bytes());
        hash_header(&mut hasher, answer.headers.get(CONTENT_RANGE));
        hasher.update(&length.to_be_bytes()).update(digest.as_bytes()).finalize()
    }
}

impl fmt::Debug for ProofKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ProofKey")
    }
}

impl HttpConnector for ProofKey {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = IdleTimeouts.connect(options)?;
        Ok(HttpClient::new(Challenger { key: self.clone(), client }))
    }
}

#[derive(Debug)]
struct Challenger {
    key: ProofKey,
    client: HttpClient,
}

#[async_trait]
impl HttpService for Challenger {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut nonce = [0; 16];
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has random numbers");
        request.headers_mut().insert(CHALLENGE, hex::encode(nonce).try_into().expect("it is hex"));
        let challenge = Challenge::of(request.headers()).expect("it has just been given one");
        let (mut answer, body) = self.client.execute(request).await?.into_parts();
        // These say why wrong credentials were refused, for which there can be no proof.
        let is_failure = answer.status.is_server_error()
            || [StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN].contains(&answer.status);
        if is_failure {
            return Ok(HttpResponse::from_parts(answer, body));
        }
        let (length, digest) = self.key.verify(&challenge, &answer).ok_or_else(forged)?;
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
