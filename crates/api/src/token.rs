//! Bearer tokens, which name the parties that a caller may read and act for.
//!
//! A token is a JWT under HS256. Each participant has a key of its own, so a token for one node
//! means nothing at another. The crate `access` takes those of a bank's identity provider as well.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base::Fingerprint;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use ledger::{Code, Party, Problem};
use parking_lot::RwLock;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use shell::RENEWAL_NOTICE;

const ISSUER: &str = "harbourline";
const AUDIENCE: &str = "harbourline.v1.Ledger";

/// How many bytes of verified tokens a key remembers.
const REMEMBERED_BYTES: usize = 4 << 20;

/// Written `"all"`, or as a list of names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Parties {
    /// Every party that the node hosts, now or later.
    All,
    #[serde(untagged)]
    Only(BTreeSet<Party>),
}

impl Parties {
    pub const NONE: Self = Self::Only(BTreeSet::new());

    pub fn contains(&self, party: &Party) -> bool {
        match self {
            Self::All => true,
            Self::Only(parties) => parties.contains(party),
        }
    }
}

impl FromIterator<Party> for Parties {
    fn from_iter<I: IntoIterator<Item = Party>>(parties: I) -> Self {
        Self::Only(parties.into_iter().collect())
    }
}

/// What a token allows. Whether the node hosts a party is for the node to check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    pub read: Parties,
    pub act: Parties,
    /// Since the Unix epoch, by the node's own clock: no decision of the ledger depends on it.
    #[serde(rename = "exp")]
    pub expires_at_s: u64,
    #[serde(skip)]
    pub signer: Signer,
}

/// The key that signed a token, as far as a call that outlasts its check must know it. Clones are one key.
#[derive(Clone, Debug, Default)]
pub struct Signer {
    is_withdrawn: Arc<AtomicBool>,
    /// The token's id, and the list that may come to have it.
    token: Option<(Fingerprint, Revocations)>,
}

/// The ids of the tokens that the node's operator has revoked. Clones are one list.
#[derive(Clone, Debug, Default)]
pub struct Revocations(Arc<RwLock<BTreeSet<Fingerprint>>>);

/// Of what was signed, since whoever has a token may be able to make other signatures of it that hold.
pub fn id_of(token: &str) -> Fingerprint {
    Fingerprint::of("harbourline token id", &token.rsplit_once('.').map_or(token, |it| it.0))
}

/// Returns a token's expiry if its holder should be warned of that: in its last month, but only in
/// the last tenth of its life, since a brief token is meant to run out. It checks no signature.
pub fn near_expiry(token: &str, now: SystemTime) -> Option<SystemTime> {
    #[derive(Deserialize)]
    struct Life {
        #[serde(default)]
        iat: u32,
        exp: u32,
    }
    let Life { iat, exp } = jsonwebtoken::dangerous::insecure_decode(token).ok()?.claims;
    let notice = RENEWAL_NOTICE.min(Duration::from_secs(exp.saturating_sub(iat).into()) / 10);
    Some(UNIX_EPOCH + Duration::from_secs(exp.into())).filter(|expiry| *expiry <= now + notice)
}

/// A claim that is given twice is refused, since the token's issuer may have vetted only the other.
pub fn read_claims(payload: &RawValue) -> Result<serde_json::Value, Problem> {
    input::json::parse(payload.get())
        .map_err(|error| rejected(&format!("The token's claims cannot be read: {error}")))
}

#[derive(Debug, thiserror::Error)]
#[error("each line is a token's id, of 64 hexadecimal digits")]
pub struct BadTokenId;

impl Revocations {
    /// Takes every line that is an id, even if it fails for another.
    pub fn add_listed(&self, list: &str) -> Result<(), BadTokenId> {
        let mut result = Ok(());
        for line in list.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let mut id = Fingerprint::default();
            match hex::decode_to_slice(line, &mut id.0) {
                Ok(()) => drop(self.0.write().insert(id)),
                Err(_) => result = Err(BadTokenId),
            }
        }
        result
    }

    /// From now on the `claims` of that token hold only while it is not in this list.
    pub fn watch(&self, token: &str, mut claims: Claims) -> Claims {
        claims.signer.token = Some((id_of(token), self.clone()));
        claims
    }
}

impl Signer {
    pub fn withdraw(&self) {
        self.is_withdrawn.store(true, Ordering::Relaxed);
    }

    fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Ordering::Relaxed)
    }
}

impl PartialEq for Signer {
    fn eq(&self, other: &Self) -> bool {
        self.is_withdrawn() == other.is_withdrawn()
    }
}

impl Eq for Signer {}

impl Claims {
    pub fn new(read: Parties, act: Parties, valid_for: Duration) -> Self {
        let expires_at_s =
            jsonwebtoken::get_current_timestamp().saturating_add(valid_for.as_secs());
        Self { read, act, expires_at_s, signer: Signer::default() }
    }

    /// Also fails once the token has expired, so that a stream can ask again before each batch.
    pub fn may_read(&self, party: &Party) -> Result<(), Problem> {
        self.allow(&self.read, "read", party)
    }

    pub fn may_act(&self, party: &Party) -> Result<(), Problem> {
        self.allow(&self.act, "act for", party)
    }

    /// Until the token expires, rounded up to a second.
    pub fn time_left(&self) -> Duration {
        Duration::from_secs(self.expires_at_s.saturating_sub(jsonwebtoken::get_current_timestamp()))
    }

    fn allow(&self, parties: &Parties, verb: &str, party: &Party) -> Result<(), Problem> {
        self.check_live()?;
        if parties.contains(party) {
            return Ok(());
        }
        Err(Problem::new(Code::PermissionDenied, format!("This token may not {verb} {party}")))
    }

    pub fn is_withdrawn(&self) -> bool {
        self.signer.is_withdrawn()
    }

    pub fn is_revoked(&self) -> bool {
        self.signer.token.as_ref().is_some_and(|(id, revoked)| revoked.0.read().contains(id))
    }

    pub fn check_live(&self) -> Result<(), Problem> {
        if self.is_withdrawn() {
            return Err(rejected("The identity provider has withdrawn the token's key"));
        }
        if self.is_revoked() {
            return Err(rejected("The token has been revoked"));
        }
        if jsonwebtoken::get_current_timestamp() < self.expires_at_s {
            return Ok(());
        }
        Err(rejected("The token has expired"))
    }
}

#[derive(Serialize)]
struct Payload<'a> {
    iss: &'static str,
    aud: &'static str,
    /// So that two tokens with the same claims can be revoked apart.
    jti: String,
    iat: u64,
    #[serde(flatten)]
    claims: &'a Claims,
}

/// One participant's secret for issuing and verifying tokens. Clones share what they remember.
#[derive(Clone)]
pub struct TokenKey {
    secret: [u8; 32],
    remembered: Arc<RwLock<Remembered>>,
    revocations: Revocations,
}

/// Only tokens with a good signature get in, so a stranger cannot push the others out.
#[derive(Default)]
struct Remembered {
    claims: HashMap<Box<str>, Arc<Claims>>,
    bytes: usize,
}

impl TokenKey {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut secret = [0; 32];
        rng.fill_bytes(&mut secret);
        Self::new(secret)
    }

    fn new(secret: [u8; 32]) -> Self {
        Self { secret, remembered: Arc::default(), revocations: Revocations::default() }
    }

    /// The same key, under which no token holds that is in the list or comes to be.
    pub fn heeding(&self, revocations: Revocations) -> Self {
        Self { revocations, ..Self::new(self.secret) }
    }

    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub fn to_hex(&self) -> String {
        hex::encode(self.secret)
    }

    pub fn issue(&self, claims: &Claims) -> String {
        let jti = hex::encode(rand::random::<[u8; 8]>());
        let payload = Payload {
            iss: ISSUER,
            aud: AUDIENCE,
            jti,
            iat: jsonwebtoken::get_current_timestamp(),
            claims,
        };
        EncodingKey::from_secret(&self.secret)
            .and_then(|key| jsonwebtoken::encode(&Header::new(Algorithm::HS256), &payload, &key))
            .expect("claims are plain JSON, and the key suits the algorithm")
    }

    /// A token that has been verified before costs one look-up, however many parties it names.
    pub fn verify(&self, token: &str) -> Result<Arc<Claims>, Problem> {
        let known = self.remembered.read().claims.get(token).cloned();
        let claims = match known {
            Some(claims) => claims,
            None => self.remember(token, self.decode(token)?),
        };
        claims.check_live()?;
        Ok(claims)
    }

    fn decode(&self, token: &str) -> Result<Claims, Problem> {
        const FOREIGN: &str = "The token is not one for this API";
        let mut validation = Validation::new(Algorithm::HS256);
        validation.set_issuer(&[ISSUER]);
        validation.set_audience(&[AUDIENCE]);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        validation.validate_nbf = true;
        validation.leeway = 0;
        let key = DecodingKey::from_secret(&self.secret);
        match key.and_then(|key| jsonwebtoken::decode::<Box<RawValue>>(token, &key, &validation)) {
            Ok(decoded) => {
                Claims::deserialize(read_claims(&decoded.claims)?).map_err(|_| rejected(FOREIGN))
            }
            Err(error) => Err(rejected(match error.kind() {
                ErrorKind::ExpiredSignature => "The token has expired",
                ErrorKind::InvalidSignature => "The token was not signed with this node's key",
                _ => FOREIGN,
            })),
        }
    }

    fn remember(&self, token: &str, claims: Claims) -> Arc<Claims> {
        let claims = Arc::new(self.revocations.watch(token, claims));
        let mut remembered = self.remembered.write();
        if remembered.bytes + token.len() > REMEMBERED_BYTES {
            *remembered = Remembered::default();
        }
        remembered.bytes += token.len();
        remembered.claims.insert(token.into(), claims.clone());
        claims
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a token key is 64 hexadecimal digits")]
pub struct BadTokenKey;

impl FromStr for TokenKey {
    type Err = BadTokenKey;

    fn from_str(text: &str) -> Result<Self, BadTokenKey> {
        let mut secret = [0; 32];
        hex::decode_to_slice(text.trim(), &mut secret).map_err(|_| BadTokenKey)?;
        Ok(Self::new(secret))
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("TokenKey").finish_non_exhaustive()
    }
}

fn rejected(why: &str) -> Problem {
    Problem::new(Code::Unauthenticated, why)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn key() -> TokenKey {
        TokenKey::random(&mut rand::rng())
    }

    fn party(name: &str) -> Party {
        name.parse().unwrap()
    }

    fn signed(key: &TokenKey, algorithm: Algorithm, payload: &Value) -> String {
        let key = EncodingKey::from_secret(&key.secret).unwrap();
        jsonwebtoken::encode(&Header::new(algorithm), payload, &key).unwrap()
    }

    fn payload() -> Value {
        let exp = jsonwebtoken::get_current_timestamp() + 3600;
        json!({ "iss": ISSUER, "aud": AUDIENCE, "exp": exp, "read": "all", "act": ["bank-a"] })
    }

    #[test]
    fn a_token_allows_only_what_it_names() {
        let key = key();
        let claims = key.verify(&signed(&key, Algorithm::HS256, &payload())).unwrap();
        claims.may_read(&party("bank-b")).unwrap();
        claims.may_act(&party("bank-a")).unwrap();
        assert_eq!(claims.may_act(&party("bank-b")).unwrap_err().code, Code::PermissionDenied);
    }

    #[test]
    fn a_party_that_is_named_all_is_only_that_party() {
        let key = key();
        let claims = Claims::new(Parties::from_iter([party("all")]), Parties::NONE, HOUR);
        key.verify(&key.issue(&claims)).unwrap().may_read(&party("bank-a")).unwrap_err();
    }

    #[test]
    fn a_token_holds_under_the_key_that_issued_it_and_no_other() {
        let key = key();
        let parties = (0..5000).map(|number| party(&format!("party-{number}"))).collect();
        let claims = Claims::new(parties, Parties::All, HOUR);
        let token = key.issue(&claims);
        assert!(token.len() < crate::MAX_TOKEN_BYTES);
        let reloaded: TokenKey = key.to_hex().parse().unwrap();
        assert_eq!(*reloaded.verify(&token).unwrap(), claims);
        assert_eq!(self::key().verify(&token).unwrap_err().code, Code::Unauthenticated);
    }

    #[test]
    fn algorithm_issuer_audience_and_expiry_are_pinned() {
        let key = key();
        let good = signed(&key, Algorithm::HS256, &payload());
        // The header is {"alg":"none"}.
        let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", good.split('.').nth(1).unwrap());
        let mut tokens = vec![unsigned, signed(&key, Algorithm::HS512, &payload())];
        for (claim, wrong) in [("iss", json!("other")), ("aud", json!("other")), ("exp", json!(1))]
        {
            let mut payload = payload();
            payload[claim] = wrong;
            tokens.push(signed(&key, Algorithm::HS256, &payload));
            payload.as_object_mut().unwrap().remove(claim);
            tokens.push(signed(&key, Algorithm::HS256, &payload));
        }
        for token in tokens {
            assert_eq!(key.verify(&token).unwrap_err().code, Code::Unauthenticated, "{token}");
        }
    }

    #[test]
    fn a_token_with_a_claim_given_twice_is_refused() {
        let (key, sound) = (key(), payload().to_string());
        let signer = EncodingKey::from_secret(&key.secret).unwrap();
        for more in [r#""act": []"#, r#""exp": 1"#, r#""aud": "x""#, r#""jti": "a", "jti": "b""#] {
            let payload = RawValue::from_string(format!("{{{more}, {}", &sound[1..])).unwrap();
            let token = jsonwebtoken::encode(&Header::new(Algorithm::HS256), &payload, &signer);
            assert_eq!(key.verify(&token.unwrap()).unwrap_err().code, Code::Unauthenticated);
        }
    }

    #[test]
    fn a_holder_is_warned_a_month_ahead_or_in_the_last_tenth_of_a_brief_life() {
        for (life, quiet_at, warned_at) in [(365 * 24, 334 * 24, 336 * 24), (24, 21, 22)] {
            let token = key().issue(&Claims::new(Parties::All, Parties::All, life * HOUR));
            let after = |hours: u32| near_expiry(&token, SystemTime::now() + hours * HOUR);
            assert!(after(quiet_at).is_none() && after(warned_at).is_some(), "{life}");
        }
    }

    #[test]
    fn a_remembered_token_still_expires() {
        let key = key();
        let claims = Claims {
            read: Parties::All,
            act: Parties::All,
            expires_at_s: 1,
            signer: Default::default(),
        };
        let token = key.issue(&claims);
        key.remember(&token, claims);
        assert_eq!(key.verify(&token).unwrap_err().code, Code::Unauthenticated);
    }
}
