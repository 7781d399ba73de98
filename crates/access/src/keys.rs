//! A provider's public keys, and what a token that one of them has signed allows.

use std::fmt::Display;

use api::token::{Claims, Parties, Signer, read_claims};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Header, Validation};
use ledger::{Code, Problem};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::{ProviderConfig, rejected};

/// How far the provider's clock may be ahead of the node's. A token's expiry gets no such grace.
const CLOCK_SKEW_S: u64 = 60;

#[derive(Default)]
pub struct KeySet(Vec<Key>);

struct Key {
    id: Option<String>,
    /// The only one that it may be used with, if the provider says.
    algorithm: Option<Algorithm>,
    public: DecodingKey,
    material: AlgorithmParameters,
    signer: Signer,
}

impl KeySet {
    /// Skips keys that are of an unknown kind or not for signing, as RFC 7517 asks.
    pub fn parse(jwks: &[u8]) -> Result<Self, String> {
        let unfit = |why: &dyn Display| format!("it is not a JSON Web Key Set: {why}");
        let text = input::decode(jwks).map_err(|error| unfit(&error))?;
        let document = input::json::parse(&text).map_err(|error| unfit(&error))?;
        let keys = document["keys"].as_array().ok_or_else(|| unfit(&"it has no list of `keys`"))?;
        Ok(Self(keys.iter().filter_map(Key::parse).collect()))
    }

    /// Ends the streams and the waiting calls under each key that `older` had, and this does not.
    pub(crate) fn succeeding(mut self, older: &Self) -> Self {
        for old in &older.0 {
            match self.0.iter_mut().find(|it| (&it.id, &it.material) == (&old.id, &old.material)) {
                Some(same) => same.signer = old.signer.clone(),
                None => old.signer.withdraw(),
            }
        }
        self
    }

    /// `None` if the token's key is not in the set. A token that names no key is tried with each.
    pub fn verify(
        &self,
        config: &ProviderConfig,
        token: &str,
        header: &Header,
    ) -> Option<Result<Claims, Problem>> {
        let mut validation = Validation::new(header.alg);
        validation.set_issuer(&[&config.issuer]);
        validation.set_audience(&[&config.audience]);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        (validation.validate_nbf, validation.leeway) = (true, CLOCK_SKEW_S);
        self.0.iter().filter(|key| key.suits(header)).find_map(|key| {
            match jsonwebtoken::decode::<Box<RawValue>>(token, &key.public, &validation) {
                Err(error)
                    if header.kid.is_none() && *error.kind() == ErrorKind::InvalidSignature =>
                {
                    None
                }
                Err(error) => Some(Err(explain(error.kind()))),
                Ok(it) => {
                    Some(read_claims(&it.claims).and_then(|it| allow(config, &it, &key.signer)))
                }
            }
        })
    }
}

impl Key {
    fn parse(entry: &Value) -> Option<Self> {
        let jwk = Jwk::deserialize(entry).ok()?;
        if jwk.common.public_key_use.as_ref().is_some_and(|it| *it != PublicKeyUse::Signature) {
            return None;
        }
        let algorithm = entry.get("alg").map(Algorithm::deserialize).transpose().ok()?;
        let (public, signer) = (DecodingKey::from_jwk(&jwk).ok()?, Signer::default());
        Some(Self { algorithm, public, id: jwk.common.key_id, material: jwk.algorithm, signer })
    }

    fn suits(&self, header: &Header) -> bool {
        (header.kid.is_none() || header.kid == self.id)
            && self.public.family() == header.alg.family()
            && self.algorithm.is_none_or(|algorithm| algorithm == header.alg)
    }
}

fn allow(config: &ProviderConfig, payload: &Value, signer: &Signer) -> Result<Claims, Problem> {
    let claims = Claims {
        read: granted(payload, &config.read_claim).unwrap_or(Parties::NONE),
        act: granted(payload, &config.act_claim).unwrap_or(Parties::NONE),
        expires_at_s: payload["exp"].as_f64().unwrap_or_default() as u64,
        signer: signer.clone(),
    };
    claims.check_live()?;
    if claims.read == Parties::NONE && claims.act == Parties::NONE {
        let ProviderConfig { read_claim, act_claim, .. } = config;
        let what = format!("The token names no party in `{read_claim}` or `{act_claim}`");
        return Err(Problem::new(Code::PermissionDenied, what));
    }
    Ok(claims)
}

/// Finds the claim at `path`, in which a dot is either part of a name or a step into an object.
fn granted(object: &Value, path: &str) -> Option<Parties> {
    match object.get(path) {
        // Only scopes are split, or a group named "former bank-a staff" would grant that party.
        Some(Value::String(scopes)) if ["scope", "scp"].contains(&path) => {
            Some(parties(&scopes.split(' ').collect()))
        }
        Some(claim) => Some(parties(claim)),
        None => (path.match_indices('.'))
            .find_map(|(dot, _)| granted(object.get(&path[..dot])?, &path[dot + 1..])),
    }
}

/// Providers write a list of one as a plain string, so here `"all"` is a name like any other.
/// Whatever cannot be a party's name, such as another of the user's groups, grants nothing.
fn parties(claim: &Value) -> Parties {
    let names = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
    names.iter().filter_map(|name| name.as_str()?.parse().ok()).collect()
}

fn explain(error: &ErrorKind) -> Problem {
    rejected(match error {
        ErrorKind::ExpiredSignature => "The token has expired",
        ErrorKind::ImmatureSignature => "The token is not valid yet",
        ErrorKind::InvalidSignature => "The token was not signed with the key that it names",
        ErrorKind::InvalidIssuer => "The token is not from this node's identity provider",
        ErrorKind::InvalidAudience => "The token is for another audience",
        _ => "The token is malformed, or lacks its issuer, audience or expiry",
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_claim_grants_only_the_parties_that_it_names() {
        let only = |name: &str| Parties::from_iter([name.parse().unwrap()]);
        assert_eq!(parties(&json!(["bank-a", "CN=Traders, DC=bank", 7])), only("bank-a"));
        assert_eq!(parties(&json!("bank-a")), only("bank-a"));
        assert_eq!(parties(&json!("all")), only("all"));
        assert_eq!(parties(&json!({ "sub": "bank-a" })), Parties::NONE);
    }

    /// A node takes no such keys from a provider, but they make for the shortest tokens.
    const SECRETS: [&str; 2] =
        ["aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb"];

    fn verify(secret: &str, claims: &str) -> Option<Result<Claims, Problem>> {
        let keys = ["YWFh", "YmJi"].map(|it| json!({ "kty": "oct", "k": it.repeat(11) }));
        let keys = KeySet::parse(json!({ "keys": keys }).to_string().as_bytes()).unwrap();
        let config = json!({ "issuer": "i", "audience": "a", "algorithms": [], "jwks": "" });
        let claims = format!(r#"{{"iss": "i", "aud": "a", "exp": 9999999999, {claims}}}"#);
        let (header, claims) = (Header::new(Algorithm::HS256), RawValue::from_string(claims));
        let signer = jsonwebtoken::EncodingKey::from_secret(secret.as_bytes()).unwrap();
        let token = jsonwebtoken::encode(&header, &claims.unwrap(), &signer).unwrap();
        keys.verify(&ProviderConfig::deserialize(config).unwrap(), &token, &header)
    }

    #[test]
    fn a_token_or_a_key_set_with_a_repeated_key_is_refused() {
        verify(SECRETS[0], r#""act": "bank-a""#).unwrap().unwrap();
        let twice = verify(SECRETS[0], r#""act": "bank-a", "act": "bank-b""#).unwrap();
        assert_eq!(twice.unwrap_err().code, Code::Unauthenticated);
        let why = KeySet::parse(br#"{"keys": [{"use": "enc", "use": "sig"}]}"#).err().unwrap();
        assert!(why.contains("`use` is given twice"), "{why}");
        assert!(KeySet::parse("\u{feff}{\"keys\": []}".as_bytes()).is_ok());
    }

    #[test]
    fn a_token_that_names_no_key_holds_under_any_key_of_the_set_and_no_other() {
        for secret in SECRETS {
            verify(secret, r#""act": "bank-a""#).unwrap().unwrap();
        }
        assert_eq!(verify(&"c".repeat(33), r#""act": "bank-a""#), None);
    }

    #[test]
    fn parties_are_found_in_scopes_and_in_nested_claims() {
        let payload = json!({
            "scp": "User.Read bank-a",
            "realm_access": { "roles": ["bank-a"] },
            "resource_access": { "ledger.api": { "roles": "bank-a" } },
            "https://bank.example/parties": ["bank-a"],
            "groups": "Former bank-a Staff",
        });
        let expected = Some(Parties::from_iter(["bank-a".parse().unwrap()]));
        for path in [
            "scp",
            "realm_access.roles",
            "resource_access.ledger.api.roles",
            "https://bank.example/parties",
        ] {
            assert_eq!(granted(&payload, path), expected, "{path}");
        }
        assert_eq!(granted(&payload, "groups"), Some(Parties::NONE));
        assert_eq!(granted(&payload, "roles"), None);
    }

    #[test]
    fn a_key_is_used_only_for_signing_and_with_its_own_algorithm() {
        let rsa = |id: &str, field: &str, value: &str| json!({ "kty": "RSA", "n": "AQAB", "e": "AQAB", "kid": id, field: value });
        let jwks = json!({ "keys": [
            { "kty": "newer" },
            rsa("encrypts", "use", "enc"),
            rsa("wraps", "alg", "RSA-OAEP"),
            rsa("pinned", "alg", "PS256"),
            rsa("signs", "use", "sig"),
        ] });
        let keys = KeySet::parse(jwks.to_string().as_bytes()).unwrap();
        let has = |id: &str, algorithm| {
            let mut header = Header::new(algorithm);
            header.kid = Some(id.to_owned());
            keys.0.iter().any(|key| key.suits(&header))
        };
        assert!(has("signs", Algorithm::RS256) && has("pinned", Algorithm::PS256));
        assert!(!has("signs", Algorithm::ES256) && !has("pinned", Algorithm::RS256));
        assert!(!has("encrypts", Algorithm::RS256) && !has("wraps", Algorithm::RS256));
    }
}
