//! A governor's own folder, and appointing governors. Each makes its keys, and shows only their public half.
//!
//! ```text
//! governance/seed, member.key       its secrets
//! governance/signing.toml           if it signs in a PKCS#11 token, the public half of that key
//! governance/member.pem             its certificate, with which it reads the log
//! governance/authority.pem          the authority's certificate, and the sequencers'
//! governance/cluster.id
//! cluster.toml                      where the sequencers are
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use base::Fingerprint;
use envelope::{PublicKeys, SecretKeys, Seed, Signature};
use seal::{Change, Nominee};
use serde::{Deserialize, Serialize};
use shell::hardware::Pkcs11Token;
use shell::secret::token_of;
use shell::{Authority, Identity, TlsFiles, TlsKey, TlsPublicKey};
use stream::{Approval, MemberId};

use super::{Governance, Motion, Paperwork};
use crate::files::{self, Readers};
use crate::layout::{CLUSTER_FILE, GOVERNANCE_FOLDER, OWNER_FILE};
use crate::{Cluster, ClusterError};

const SIGNING_FILE: &str = "signing.toml";

/// It stands in for the signing key that the seed gives, which is then never used.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyInToken {
    key: Fingerprint,
}

/// What somebody sends in order to become a governor. It is no secret, but must not be changed on its way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Candidate {
    name: String,
    tls: TlsPublicKey,
    keys: PublicKeys,
}

impl Candidate {
    /// Makes a governor's secrets in a new folder. With a `token`, the signing key is made in that,
    /// and it wraps the rest.
    pub fn make(name: &str, dir: &Path, token: Option<&Pkcs11Token>) -> Result<Self, ClusterError> {
        fs::create_dir(dir).map_err(ClusterError::io("create", dir))?;
        let folder = dir.join(GOVERNANCE_FOLDER);
        let make = || {
            let mut candidate = Self::make_in(name, &folder)?;
            if let Some(token) = token {
                crate::wrap_keys(&folder, Some(token))?;
                let key = token.make_signing_key(&format!("harbourline governor {name}"))?;
                files::create(
                    &folder.join(SIGNING_FILE),
                    &files::to_toml(&KeyInToken { key })?,
                    Readers::Anyone,
                )?;
                candidate.keys.signing = key.0;
            }
            files::sync_trees(&[dir.to_owned()]).map(|()| candidate)
        };
        make().inspect_err(|_| drop(fs::remove_dir_all(dir)))
    }

    pub(crate) fn make_in(name: &str, folder: &Path) -> Result<Self, ClusterError> {
        let (seed, tls) = (Seed::random(&mut rand::rng()), TlsKey::generate()?);
        files::create_private_folder(folder)?;
        files::create(&folder.join("seed"), &format!("{}\n", seed.to_hex()), Readers::Owner)?;
        files::create(&folder.join("member.key"), &tls.pem(), Readers::Owner)?;
        Ok(Self {
            name: name.to_owned(),
            tls: tls.public(),
            keys: SecretKeys::derive(&seed).public(),
        })
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn to_toml(&self) -> Result<String, ClusterError> {
        files::to_toml(self)
    }

    pub fn fingerprint(&self) -> String {
        super::fingerprint(&self.keys, &[self.tls.pin()])
    }

    pub(crate) fn nominee(&self) -> Nominee {
        Nominee { name: self.name.clone(), certificate: self.tls.pin(), keys: self.keys }
    }

    /// Writes all of the governor's folder but its secrets, for it to lay over those.
    pub(crate) fn equip(
        &self,
        cluster: &Cluster,
        authority: &Authority,
    ) -> Result<PathBuf, ClusterError> {
        let dir = cluster.dir().join("governors").join(&self.name);
        self.certify_in(&dir.join(GOVERNANCE_FOLDER), cluster, authority)?;
        files::replace(&dir.join(CLUSTER_FILE), &files::to_toml(cluster)?, Readers::Anyone)?;
        files::sync_trees(std::slice::from_ref(&dir)).map(|()| dir)
    }

    pub(crate) fn certify_in(
        &self,
        folder: &Path,
        cluster: &Cluster,
        authority: &Authority,
    ) -> Result<(), ClusterError> {
        let certificate = authority.certify(Identity::Member(MemberId::GOVERNANCE.0), &self.tls)?;
        files::create_private_folder(folder)?;
        let contents = [
            ("member.pem", certificate),
            ("authority.pem", authority.certificate()),
            (OWNER_FILE, cluster.id.clone()),
        ];
        contents
            .iter()
            .try_for_each(|(file, text)| files::replace(&folder.join(file), text, Readers::Anyone))
    }
}

/// What one governor signs and connects with.
pub struct Credentials {
    pub(super) folder: PathBuf,
    pub(super) keys: SecretKeys,
    pub(super) tls: TlsFiles,
    in_token: Option<KeyInToken>,
}

impl Credentials {
    /// Those in `folder`, if it is a governor's of this cluster.
    pub fn load(cluster: &Cluster, folder: &Path) -> Result<Self, ClusterError> {
        if !folder.join("seed").exists() {
            return Err(not_governance(format!(
                "there is no governor's key in {}. Name a governor's own governance/ with --key.",
                folder.display()
            )));
        }
        let id = input::read_text(folder.join(OWNER_FILE)).unwrap_or_default();
        if id.trim() != cluster.id {
            return Err(not_governance(format!(
                "{} has no certificate from this cluster's `init`. Name this cluster's own.",
                folder.display()
            )));
        }
        let keys = SecretKeys::clone(link::read_keys(&folder.join("seed"))?.first());
        let tls = TlsFiles {
            authority: folder.join("authority.pem"),
            certificate: folder.join("member.pem"),
            key: folder.join("member.key"),
        };
        let signing_file = Some(folder.join(SIGNING_FILE)).filter(|it| it.exists());
        let in_token = signing_file.map(|it| files::read_toml(&it)).transpose()?;
        Ok(Self { folder: folder.to_owned(), keys, tls, in_token })
    }

    pub(super) fn signing_key(&self) -> Fingerprint {
        self.in_token.as_ref().map_or(Fingerprint(self.keys.public().signing), |it| it.key)
    }

    pub(super) fn sign(
        &self,
        approval: &mut Approval,
        subject: Fingerprint,
    ) -> Result<(), ClusterError> {
        let Some(KeyInToken { key }) = self.in_token else {
            seal::sign(approval, subject, &self.keys);
            return Ok(());
        };
        let digest = signing::digest(Approval::PURPOSE, &approval.statement(subject));
        let signature = Signature::from_bytes(&token_of(&self.folder)?.sign(key, &digest)?);
        approval.signatures.extend(signature.map(|it| (key, it)));
        if !approval.is_signed_by(key, subject) {
            return Err(ClusterError::new(
                "PKCS11_FAILED",
                "the token's signature does not verify. Use another token.",
            ));
        }
        Ok(())
    }
}

pub(super) fn not_governance(message: String) -> ClusterError {
    ClusterError::new("NOT_GOVERNANCE", message)
}

impl Governance {
    /// Without a `threshold`, as many must sign as before.
    pub fn set_governors(
        &self,
        add: Vec<Candidate>,
        remove: Vec<String>,
        threshold: Option<usize>,
    ) -> Result<Motion, ClusterError> {
        let council = self.governor.council();
        // One who has left is no mistake, since a command that was cut short is run again.
        let is_known = |name: &String| {
            council.governors.contains_key(name) || self.governor.has_ever_seated(name)
        };
        if let Some(name) = remove.iter().find(|name| !is_known(name)) {
            let message = format!("there is no governor `{name}`. `govern governors` lists them.");
            return Err(ClusterError::config(message));
        }
        let (nominees, threshold) =
            (add.iter().map(Candidate::nominee).collect(), threshold.unwrap_or(council.threshold));
        let change = Change::SetGovernors { add: nominees, remove, threshold };
        Ok(Motion { change, paperwork: Some(Paperwork::Candidates(add)) })
    }

    /// Before the log has the change, since a certificate opens nothing until then, and nobody could
    /// govern if the new governors were needed and had none.
    pub(super) fn equip_governors(
        &self,
        change: &Change,
        candidates: &[Candidate],
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let next = change.applied_to(&self.governor.registry_for(change))?.roster.charter.council;
        let own = self.credentials.signing_key();
        if next.is_none_or(|council| council.name_of(own).is_none()) {
            return Err(ClusterError::config(
                "a governor could not read of its own removal. Have one who stays submit it, and \
                 appoint that one first if need be.",
            ));
        }
        candidates.iter().map(|it| it.equip(&self.cluster, &self.authority()?)).collect()
    }
}
