//! Keys, encryption and signatures. Every primitive is a library's; this crate only chooses them.
//!
//! | need | primitive |
//! | --- | --- |
//! | agree on a key with a member, as anyone | HPKE (RFC 9180), export only: X25519, HKDF-SHA256 |
//! | encrypt under a shared key | AES-256-GCM-SIV (RFC 8452) |
//! | authenticate to one member | keyed BLAKE3, 128 bits |
//! | sign | Ed25519, verified strictly |
//! | derive keys | BLAKE3 |
//!
//! Each use names its [`Purpose`], so that bytes made for one cannot be replayed as another.

mod channel;
mod keychain;
mod keys;
mod symmetric;
mod tag;

pub use channel::{Channels, Encapsulation, Multicast};
pub use keychain::Keychain;
pub use keys::{PairKeys, PublicKeys, SecretKeys, Seed};
pub use signing::{BadSignature, Purpose, Signature, Verifier};
pub use symmetric::{Cipher, SymmetricKey};
pub use tag::{Tag, TagKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error("the bytes were not made with this key for this purpose")]
    NotAuthentic,
    #[error("the public key is not usable")]
    BadPublicKey,
    #[error("a seed is 64 hexadecimal digits")]
    BadSeed,
}
