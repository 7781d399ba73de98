//! Telling one member who wrote something, with no public-key work.
//!
//! Either holder of the key can make any tag, so a tag convinces its reader and nobody else.

use aws_lc_rs::constant_time::verify_slices_are_equal;

use crate::{CryptoError, Purpose};

/// BLAKE3 in keyed mode, cut to 128 bits. A forger gets one guess for each envelope that it sends.
pub type Tag = [u8; 16];

/// Never a key that also encrypts.
pub struct TagKey([u8; 32]);

impl TagKey {
    pub(crate) fn derive(purpose: Purpose, material: &[u8]) -> Self {
        Self(blake3::derive_key(purpose, material))
    }

    /// `context` must say who tags for whom, or a tag could be sent back to its maker as the other's.
    pub fn tag(&self, purpose: Purpose, context: [u8; 4], digest: &[u8; 32]) -> Tag {
        // Only the purpose varies in length, so it comes last. All of it fits one block of the hash.
        let (mut block, length) = ([0; 64], 36 + purpose.len());
        block[..32].copy_from_slice(digest);
        block[32..36].copy_from_slice(&context);
        block[36..length].copy_from_slice(purpose.as_bytes());
        let hash = blake3::keyed_hash(&self.0, &block[..length]);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    pub fn check(
        &self,
        purpose: Purpose,
        context: [u8; 4],
        digest: &[u8; 32],
        tag: &[u8],
    ) -> Result<(), CryptoError> {
        verify_slices_are_equal(&self.tag(purpose, context, digest), tag)
            .map_err(|_| CryptoError::NotAuthentic)
    }
}
