//! Ed25519, verified strictly: neither the key nor the signature's point may be of small order.
//!
//! AWS-LC does the arithmetic, as it is the fastest, but it would accept both. So those two checks
//! are made here. It is a crate of its own because the sequencer checks governors' signatures, and
//! must link nothing that opens an envelope.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, ParsedPublicKey};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};

/// What a signature, tag, ciphertext or derived key is for: a constant that no other use shares.
pub type Purpose = &'static str;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature was not made with this key for this purpose")]
pub struct BadSignature;

/// The bytes that Ed25519 is given, here or in a hardware module.
pub fn digest(purpose: Purpose, message: &[u8]) -> [u8; 32] {
    blake3::derive_key(purpose, message)
}

/// No other encoding of these can pass, because verifying encodes the point and compares bytes.
static SMALL_ORDER_POINTS: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

/// A point and a scalar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([u8; 32], [u8; 32]);

impl Signature {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let ([point, scalar], []) = bytes.as_chunks() else { return None };
        Some(Self(*point, *scalar))
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [self.0, self.1].concat()
    }
}

#[derive(Clone)]
pub struct Signer(Arc<Ed25519KeyPair>);

impl Signer {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Arc::new(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes")
    }

    pub fn sign(&self, purpose: Purpose, message: &[u8]) -> Signature {
        let signature = self.0.sign(&digest(purpose, message));
        Signature::from_bytes(signature.as_ref()).expect("a signature has 64 bytes")
    }
}

pub struct Verifier {
    /// An unusable public key verifies nothing.
    key: Option<ParsedPublicKey>,
}

impl Verifier {
    pub fn new(key: [u8; 32]) -> Self {
        let point = CompressedEdwardsY(key).decompress();
        let is_sound = point.is_some_and(|it| !it.is_small_order() && it.compress().0 == key);
        Self { key: ParsedPublicKey::new(&ED25519, key).ok().filter(|_| is_sound) }
    }

    pub fn is_usable(&self) -> bool {
        self.key.is_some()
    }

    /// Every node accepts exactly the same signatures.
    pub fn verify(
        &self,
        purpose: Purpose,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), BadSignature> {
        let key = self.key.as_ref().ok_or(BadSignature)?;
        let (digest, Signature(point, scalar)) = (digest(purpose, message), *signature);
        if SMALL_ORDER_POINTS.contains(&point)
            || key.verify_sig(&digest, [point, scalar].as_flattened()).is_err()
        {
            return Err(BadSignature);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::digest::{SHA512, digest};
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ed25519_dalek::{Signer as _, SigningKey, VerifyingKey};

    use super::*;

    const PURPOSE: Purpose = "test";

    /// Signs as a dishonest member can: with any nonce, and with small-order points added.
    fn craft(
        (secret, key_torsion): (Scalar, EdwardsPoint),
        (nonce, torsion): (Scalar, EdwardsPoint),
        message: &[u8],
    ) -> ([u8; 32], Signature) {
        let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
        let point = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
        let hash = digest(&SHA512, &[point, key, blake3::derive_key(PURPOSE, message)].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap());
        (key, Signature(point, (nonce + challenge * secret).to_bytes()))
    }

    /// Whether it is accepted, on which `ed25519-dalek`'s strict verification must agree.
    fn is_accepted(key: [u8; 32], message: &[u8], signature: Signature) -> bool {
        let ours = Verifier::new(key).verify(PURPOSE, message, &signature).is_ok();
        let theirs = VerifyingKey::from_bytes(&key).unwrap().verify_strict(
            &blake3::derive_key(PURPOSE, message),
            &ed25519_dalek::Signature::from_components(signature.0, signature.1),
        );
        assert_eq!(ours, theirs.is_ok(), "{key:?} {signature:?}");
        ours
    }

    #[test]
    fn keys_and_signatures_are_those_of_another_library() {
        let (ours, theirs) = (Signer::new(&[7; 32]), SigningKey::from_bytes(&[7; 32]));
        assert_eq!(ours.public(), theirs.verifying_key().to_bytes());
        let expected = theirs.sign(&blake3::derive_key(PURPOSE, b"commit"));
        let expected = Signature(*expected.r_bytes(), *expected.s_bytes());
        assert_eq!(ours.sign(PURPOSE, b"commit"), expected);
    }

    #[test]
    fn points_of_small_or_mixed_order_are_judged_strictly() {
        let points = || {
            let scalars = [Scalar::ZERO, Scalar::from(1234_u64).invert()];
            scalars.into_iter().flat_map(|scalar| EIGHT_TORSION.map(|torsion| (scalar, torsion)))
        };
        let mut accepted = 0;
        for (secret, nonce) in points().flat_map(|it| points().map(move |nonce| (it, nonce))) {
            for message in 0..8 {
                let (key, signature) = craft(secret, nonce, &[message]);
                if is_accepted(key, &[message], signature) {
                    assert!(secret.0 != Scalar::ZERO && nonce.0 != Scalar::ZERO);
                    accepted += 1;
                }
            }
        }
        assert!(accepted >= 8, "the honest ones, at least");
    }

    #[test]
    fn a_scalar_with_the_groups_order_added_is_refused() {
        let signer = Signer::new(&[7; 32]);
        let Signature(point, mut scalar) = signer.sign(PURPOSE, b"commit");
        assert!(is_accepted(signer.public(), b"commit", Signature(point, scalar)));
        let mut carry = 1;
        for (byte, order_less_one) in scalar.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(order_less_one);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        assert!(!is_accepted(signer.public(), b"commit", Signature(point, scalar)));
    }
}
