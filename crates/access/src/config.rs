//! The `identity_provider` table of a participant's `node.toml`.

use std::fmt::Display;
use std::num::NonZero;
use std::path::PathBuf;

use base::NodeError;
use jsonwebtoken::{Algorithm, AlgorithmFamily};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderConfig {
    /// A token's `iss` must be exactly this.
    pub issuer: String,
    /// A token's `aud` must be, or include, this.
    pub audience: String,
    /// Those that a token may be signed with. Each must be one with a public key.
    pub algorithms: Vec<Algorithm>,
    /// The provider's public keys: an `https://` address, or a file.
    pub jwks: String,
    /// The PEM certificates to trust at that address, in place of the machine's.
    pub authority: Option<PathBuf>,
    /// The claim that names the parties that a token may read.
    #[serde(default = "default_read_claim")]
    pub read_claim: String,
    /// The claim that names those that it may act for. It can be the same one.
    #[serde(default = "default_act_claim")]
    pub act_claim: String,
    /// How often the keys are fetched, and so for how long a withdrawn key is still trusted.
    #[serde(default = "default_refresh_seconds")]
    pub refresh_seconds: NonZero<u32>,
    /// For how long the last keys are trusted while no newer can be fetched.
    #[serde(default = "default_trust_seconds")]
    pub trust_seconds: NonZero<u32>,
}

fn default_read_claim() -> String {
    "read".to_owned()
}

fn default_act_claim() -> String {
    "act".to_owned()
}

fn default_refresh_seconds() -> NonZero<u32> {
    NonZero::new(300).expect("it is not zero")
}

fn default_trust_seconds() -> NonZero<u32> {
    NonZero::new(24 * 3600).expect("it is not zero")
}

impl ProviderConfig {
    pub(crate) fn check(&self) -> Result<(), NodeError> {
        let has_secret_key = |algorithm: &Algorithm| algorithm.family() == AlgorithmFamily::Hmac;
        if self.algorithms.is_empty() || self.algorithms.iter().any(has_secret_key) {
            return Err(bad_config(
                "`algorithms` must list only ones with a public key, like RS256",
            ));
        }
        if self.issuer.is_empty() || self.audience.is_empty() {
            return Err(bad_config("neither `issuer` nor `audience` may be empty"));
        }
        if self.trust_seconds <= self.refresh_seconds {
            return Err(bad_config("`trust_seconds` must be more than `refresh_seconds`"));
        }
        Ok(())
    }
}

pub fn bad_config(why: impl Display) -> NodeError {
    NodeError::permanent("BAD_CONFIG", format!("in `identity_provider`, {why}; correct node.toml"))
}
