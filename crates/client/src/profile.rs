//! All that a client needs to reach its node.

use std::fmt;
use std::path::{Path, PathBuf};

use ledger::{Party, Problem, Ticket};
use seal::SealingKey;
use serde::{Deserialize, Serialize};

use crate::problems::bad_profile;

/// Kept as a TOML file. It holds two secrets, so only its owner should be able to read it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// `HOST:PORT` of each replica of one participant, in order of preference.
    pub endpoints: Vec<String>,
    /// The certificate of the authority that vouches for the API, relative to the profile's file.
    pub authority: PathBuf,
    /// The participant whose certificate each endpoint must show. It may be left out if the
    /// participant has the name of `party`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub participant: Option<String>,
    /// After a rotation: the name of the certificate that comes from the new seed, which `authority`
    /// must then be for. It is checked in place of the participant's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server_name: Option<String>,
    pub token: String,
    /// A retry must be sealed with the same key as the first send. The node must never have it.
    /// Without a `party`, each submitter's key derives from it, and is the one in that party's profile.
    /// A client that seals no trade needs none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealing_key: Option<SealingKey>,
    /// The party that the command line speaks for, unless told otherwise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub party: Option<Party>,
    /// See [`Client::with_ticket`](crate::Client::with_ticket).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<Ticket>,
}

impl Profile {
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Problem> {
        let path = path.as_ref();
        let broken = |why: &dyn fmt::Display| bad_profile(format!("{}: {why}", path.display()));
        let text = input::read_text(path).map_err(|error| broken(&error))?;
        // The whole error would quote the offending line, which may hold a secret.
        let mut profile: Self = toml::from_str(&text).map_err(|error| broken(&error.message()))?;
        profile.authority = path.with_file_name("").join(&profile.authority);
        Ok(profile)
    }

    /// What an endpoint's certificate must name before the token may be sent to it.
    pub fn server_name(&self) -> Result<String, Problem> {
        if let Some(name) = &self.server_name {
            return Ok(name.clone());
        }
        match (&self.participant, &self.party) {
            (Some(participant), _) => Ok(api::server_name::of_participant(participant)),
            (None, Some(party)) => Ok(api::server_name::of_party(party.as_str())),
            (None, None) => Err(bad_profile("it names no `participant`")),
        }
    }

    pub fn to_toml(&self) -> Result<String, Problem> {
        toml::to_string(self).map_err(bad_profile)
    }
}

impl fmt::Debug for Profile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { endpoints, party, .. } = self;
        f.debug_struct("Profile")
            .field("endpoints", endpoints)
            .field("party", party)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use ledger::Code;

    use super::*;

    #[test]
    fn the_authority_is_found_beside_the_file_and_errors_quote_no_secret() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("buyer.toml");
        let profile = Profile {
            endpoints: vec!["localhost:1".into()],
            authority: "ca.pem".into(),
            participant: None,
            server_name: None,
            token: "secret".into(),
            sealing_key: Some(SealingKey::random(&mut rand::rng())),
            party: None,
            ticket: None,
        };
        let text = profile.to_toml().unwrap();
        fs::write(&path, &text).unwrap();
        assert_eq!(Profile::load(&path).unwrap().authority, folder.path().join("ca.pem"));

        fs::write(&path, text.replace("secret\"", "secret")).unwrap();
        let problem = Profile::load(&path).unwrap_err();
        assert_eq!(problem.code, Code::InvalidProfile);
        assert!(!format!("{problem} {profile:?}").contains("secret"));
    }
}
