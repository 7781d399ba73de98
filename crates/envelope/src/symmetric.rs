//! Encryption under a key that both ends already have.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::{CryptoError, Purpose};

/// Encrypts deterministically: AES-GCM-SIV derives its counter from the message, so there is no
/// nonce for a restored disk or a twin process to repeat. All that an observer can tell is whether
/// two whole messages are equal, and a node that repeats a vote repeats its bytes.
#[derive(Clone)]
pub struct SymmetricKey([u8; 32]);

impl SymmetricKey {
    /// How much longer a ciphertext is than its plaintext.
    pub const OVERHEAD_BYTES: usize = 16;

    pub fn derive(purpose: Purpose, material: &[u8]) -> Self {
        Self(blake3::derive_key(purpose, material))
    }

    /// See [`Cipher::encrypt`].
    pub fn encrypt(&self, context: &[u8], plaintext: &[u8]) -> Vec<u8> {
        self.cipher().encrypt(context, plaintext)
    }

    pub fn decrypt(&self, context: &[u8], ciphertext: &[u8]) -> Result<Vec<u8>, CryptoError> {
        self.cipher().decrypt(context, ciphertext)
    }

    /// A hash that nobody without the key can compute, or use to test a guess. A key is used either
    /// for this or to encrypt, never both.
    pub fn fingerprint(&self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, bytes).into()
    }

    pub(crate) fn cipher(&self) -> Cipher {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &self.0).expect("the key has 32 bytes");
        Cipher(LessSafeKey::new(key))
    }
}

/// A [`SymmetricKey`] that has been expanded, which is a quarter of the work on a short message.
pub struct Cipher(LessSafeKey);

impl Cipher {
    /// `context` is authenticated but not sent: the reader must know it.
    pub fn encrypt(&self, context: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(plaintext.len() + SymmetricKey::OVERHEAD_BYTES);
        buffer.extend_from_slice(plaintext);
        self.0
            .seal_in_place_append_tag(fixed_nonce(), Aad::from(context), &mut buffer)
            .expect("no message comes near the cipher's limit of 64 GiB");
        buffer
    }

    pub fn decrypt(&self, context: &[u8], ciphertext: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let mut buffer = ciphertext.to_vec();
        let opened = self.0.open_in_place(fixed_nonce(), Aad::from(context), &mut buffer);
        let length = opened.map_err(|_| CryptoError::NotAuthentic)?.len();
        buffer.truncate(length);
        Ok(buffer)
    }
}

fn fixed_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
