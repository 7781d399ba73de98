//! Envelope encryption of secret files. Every secret is read through here, plain or wrapped.
//!
//! A wrapped file holds a data key that a [`Pkcs11Token`] has encrypted, and the secret under that data key.
//! `hardware.toml` in the same folder names the token. A process keeps each data key that it has
//! opened, and a folder's files share one. So a node calls the module once, as it starts, and can read
//! its seed file again without it, also after a rotation has added to that file.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base::{Fingerprint, NodeError};
use parking_lot::Mutex;

use crate::hardware::{Pkcs11Token, WRONG_PIN};

pub const HARDWARE_FILE: &str = "hardware.toml";
const HEADING: &str = "harbourline wrapped secret 1";

/// By their wrapped form. The refusal of a PIN is kept too, so that no process tries a wrong one twice.
static OPENED: Mutex<BTreeMap<Vec<u8>, Result<DataKey, NodeError>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, PartialEq, Eq)]
pub struct DataKey {
    plain: Vec<u8>,
    wrapped: Vec<u8>,
}

/// What a secret file says, and how it was kept.
pub struct Secret {
    pub text: String,
    /// `None` if the file is plain.
    pub key: Option<DataKey>,
}

impl Secret {
    pub fn read(path: &Path) -> Result<Self, NodeError> {
        let text =
            input::read_text(path).map_err(|error| NodeError::unreadable_key_file(path, error))?;
        let Some(lines) = text.strip_prefix(HEADING) else { return Ok(Self { text, key: None }) };
        let damaged = || NodeError::bad_key_file(path, "it is wrapped, and damaged");
        let lines: Vec<_> = lines
            .split_whitespace()
            .map(hex::decode)
            .collect::<Result<_, _>>()
            .map_err(|_| damaged())?;
        let [wrapped, ciphertext] = lines.try_into().map_err(|_| damaged())?;
        let open = || {
            let plain = token_of(&path.with_file_name(""))?.unwrap(&wrapped)?;
            Ok(DataKey { plain, wrapped: wrapped.clone() })
        };
        let mut opened = OPENED.lock();
        let key = opened.entry(wrapped.clone()).or_insert_with(open).clone();
        if key.as_ref().is_err_and(|error| error.code != WRONG_PIN) {
            opened.remove(&wrapped);
        }
        let key = key.map_err(|error: NodeError| NodeError {
            message: format!("cannot open {}: {}", path.display(), error.message),
            ..error
        })?;
        Ok(Self { text: key.decrypt(&ciphertext).ok_or_else(damaged)?, key: Some(key) })
    }

    /// For a seed file. They tell which seeds two files share, and nothing of any seed.
    pub fn line_fingerprints(&self) -> Vec<Fingerprint> {
        let lines = self.text.split_whitespace().map(str::to_lowercase);
        lines.map(|line| Fingerprint::of("harbourline seed", &line)).collect()
    }

    /// What its file should hold.
    pub fn to_file(&self) -> String {
        let Some(key) = &self.key else { return self.text.clone() };
        let (nonce, mut bytes) = (random::<NONCE_LEN>(), self.text.clone().into_bytes());
        let cipher = key.cipher().expect("it has been made here, or has opened a file");
        let sealed = cipher.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut bytes,
        );
        sealed.expect("a secret is short");
        format!(
            "{HEADING}\n{}\n{}{}\n",
            hex::encode(&key.wrapped),
            hex::encode(nonce),
            hex::encode(bytes)
        )
    }
}

impl DataKey {
    pub fn generate(token: &Pkcs11Token) -> Result<Self, NodeError> {
        let plain = random::<32>().to_vec();
        let wrapped = token.wrap(&plain, random())?;
        // Before the only plain copy of any secret is replaced.
        if token.unwrap(&wrapped)? != plain {
            return Err(NodeError::permanent(
                "PKCS11_FAILED",
                "the token does not give back what it wrapped; use another",
            ));
        }
        Ok(Self { plain, wrapped })
    }

    fn cipher(&self) -> Option<LessSafeKey> {
        UnboundKey::new(&AES_256_GCM, &self.plain).ok().map(LessSafeKey::new)
    }

    fn decrypt(&self, bytes: &[u8]) -> Option<String> {
        let (nonce, ciphertext) = bytes.split_first_chunk()?;
        let (nonce, mut ciphertext) = (Nonce::assume_unique_for_key(*nonce), ciphertext.to_vec());
        String::from_utf8(
            self.cipher()?.open_in_place(nonce, Aad::empty(), &mut ciphertext).ok()?.to_vec(),
        )
        .ok()
    }
}

/// The token that a folder of secrets names.
pub fn token_of(folder: &Path) -> Result<Pkcs11Token, NodeError> {
    let path = folder.join(HARDWARE_FILE);
    let text = input::read_text(&path).map_err(|error| NodeError::bad_key_file(&path, error))?;
    toml::from_str(&text).map_err(|error| NodeError::bad_key_file(&path, error.message()))
}

/// For a caller that has its own words for a file that is missing or unreadable. The token's errors stay as they are.
pub(crate) fn read_or(
    path: &Path,
    unusable: impl FnOnce(std::io::Error) -> NodeError,
) -> Result<String, NodeError> {
    fs::File::open(path).map_err(unusable)?;
    Secret::read(path).map(|secret| secret.text)
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_that_spent_no_try_of_the_pin_is_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secret");
        fs::write(&path, format!("{HEADING}\n{}\n00\n", hex::encode(random::<32>()))).unwrap();
        for module in ["first.so", "second.so"].map(|it| folder.path().join(it)) {
            let token = format!("module = {module:?}\ntoken = 't'\nkey_label = 'k'\n");
            fs::write(folder.path().join(HARDWARE_FILE), token).unwrap();
            let said = Secret::read(&path).err().unwrap().message;
            assert!(said.contains(module.to_str().unwrap()), "{said}");
        }
    }
}
