//! Encrypting to a member with no public-key work for each envelope.
//!
//! A sealing process runs HPKE once for each recipient and period, and exports a key from it. Every
//! envelope under that key carries the same 32-byte encapsulation in front, so it stands alone: a
//! reader that has never seen the channel, or has forgotten it, pays one decapsulation. Both ends
//! only remember what they could work out again, and so neither keeps anything on disk.
//!
//! A [`Multicast`] uses one ephemeral key for all of its recipients (randomness reuse), so a message
//! with a part for each carries the encapsulation once. Each recipient still has a key of its own,
//! since HPKE derives it from the Diffie-Hellman secret and both public keys.

use std::collections::HashMap;
use std::sync::Arc;

use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, HpkeError, OpModeR, OpModeS, Serializable};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{CryptoRng, RngExt, SeedableRng};

use crate::{CryptoError, PublicKeys, Purpose, SymmetricKey};

const CHANNEL: Purpose = "harbourline channel";
/// How many envelopes share a key. It bounds what a look into a sealer's memory reveals of the past.
const PERIOD: u32 = 1 << 16;
/// A reader remembers at least this many of the channels in recent use, and at most twice as many.
const REMEMBERED: usize = 4096;

/// The public half of a sealer's ephemeral key.
pub type Encapsulation = [u8; 32];

/// One process's channels, by recipient. Each starts from fresh randomness, so neither a restored
/// disk nor a twin can share one.
#[derive(Default)]
pub struct Channels {
    single: Mutex<HashMap<[u8; 32], Channel>>,
    /// The number of the current period, and its multicast if that has been used.
    multicast: Mutex<(u64, Option<Arc<Multicast>>)>,
}

#[derive(Clone)]
struct Channel {
    encapsulation: Encapsulation,
    key: SymmetricKey,
    uses: u32,
}

impl Channels {
    /// Equal plaintexts can give equal envelopes, so each must hold something random, such as a salt.
    pub fn seal(
        &self,
        recipient: &PublicKeys,
        purpose: Purpose,
        plaintext: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, CryptoError> {
        let channel = match self.reuse(recipient) {
            Some(channel) => channel,
            None => {
                let channel =
                    Channel::new(recipient, rng).map_err(|_| CryptoError::BadPublicKey)?;
                self.single.lock().insert(recipient.sealing, channel.clone());
                channel
            }
        };
        Ok([&channel.encapsulation[..], &channel.key.encrypt(purpose.as_bytes(), plaintext)]
            .concat())
    }

    pub fn multicast(&self, rng: &mut impl CryptoRng) -> Arc<Multicast> {
        let fresh = || Arc::new(Multicast { seed: rng.random(), channels: Mutex::default() });
        self.multicast.lock().1.get_or_insert_with(fresh).clone()
    }

    /// Forgets the multicast of any other period. Periods must go by time, since every recipient sees
    /// when one ends, and a count would tell each how much the process sends to the others.
    pub fn enter_period(&self, number: u64) {
        let mut multicast = self.multicast.lock();
        if multicast.0 != number {
            *multicast = (number, None);
        }
    }

    fn reuse(&self, recipient: &PublicKeys) -> Option<Channel> {
        let mut channels = self.single.lock();
        let channel = channels.get_mut(&recipient.sealing).filter(|it| it.uses < PERIOD)?;
        channel.uses += 1;
        Some(channel.clone())
    }
}

/// Channels that all have the same encapsulation.
pub struct Multicast {
    /// The ephemeral key derives from this.
    seed: [u8; 32],
    channels: Mutex<HashMap<[u8; 32], Channel>>,
}

impl Multicast {
    /// Returns the encapsulation apart from the ciphertext. Each plaintext must hold something random.
    /// The `associated` data is authenticated and not sent.
    pub fn seal(
        &self,
        recipient: &PublicKeys,
        purpose: Purpose,
        associated: &[u8],
        plaintext: &[u8],
    ) -> Result<(Encapsulation, Vec<u8>), CryptoError> {
        let known = self.channels.lock().get(&recipient.sealing).cloned();
        let Channel { encapsulation, key, .. } = match known {
            Some(channel) => channel,
            None => {
                let channel = Channel::new(recipient, &mut StdRng::from_seed(self.seed));
                let channel = channel.map_err(|_| CryptoError::BadPublicKey)?;
                self.channels.lock().insert(recipient.sealing, channel.clone());
                channel
            }
        };
        Ok((encapsulation, key.encrypt(&context(purpose, associated), plaintext)))
    }
}

pub(crate) fn context(purpose: Purpose, associated: &[u8]) -> Vec<u8> {
    [purpose.as_bytes(), &[0], associated].concat()
}

impl Channel {
    fn new(recipient: &PublicKeys, rng: &mut impl CryptoRng) -> Result<Self, HpkeError> {
        let recipient = Deserializable::from_bytes(&recipient.sealing)?;
        let (encapsulation, context) = hpke::setup_sender_with_rng::<
            ExportOnlyAead,
            HkdfSha256,
            Kem,
        >(
            &OpModeS::Base, &recipient, CHANNEL.as_bytes(), rng
        )?;
        let mut secret = [0; 32];
        context.export(&[], &mut secret)?;
        let key = SymmetricKey::derive(CHANNEL, &secret);
        Ok(Self { encapsulation: encapsulation.to_bytes().into(), key, uses: 1 })
    }
}

/// The receiving end of every channel to one member.
pub(crate) struct Inbox {
    secret: <Kem as hpke::Kem>::PrivateKey,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    recent: HashMap<Encapsulation, SymmetricKey>,
    older: HashMap<Encapsulation, SymmetricKey>,
}

/// A copy starts out remembering nothing, as after a restart.
impl Clone for Inbox {
    fn clone(&self) -> Self {
        Self::new(self.secret.clone())
    }
}

impl Inbox {
    pub fn new(secret: <Kem as hpke::Kem>::PrivateKey) -> Self {
        Self { secret, known: Mutex::default() }
    }

    pub fn open(
        &self,
        context: &[u8],
        encapsulation: &Encapsulation,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, CryptoError> {
        let recalled = self.known.lock().recall(encapsulation);
        let key = match recalled {
            Some(key) => key,
            None => {
                let key = self.decapsulate(encapsulation).map_err(|_| CryptoError::NotAuthentic)?;
                self.known.lock().remember(*encapsulation, key)
            }
        };
        key.decrypt(context, ciphertext)
    }

    fn decapsulate(&self, encapsulation: &Encapsulation) -> Result<SymmetricKey, HpkeError> {
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, Kem>(
            &OpModeR::Base,
            &self.secret,
            &Deserializable::from_bytes(encapsulation)?,
            CHANNEL.as_bytes(),
        )?;
        let mut secret = [0; 32];
        context.export(&[], &mut secret)?;
        Ok(SymmetricKey::derive(CHANNEL, &secret))
    }
}

impl Known {
    fn recall(&mut self, encapsulation: &Encapsulation) -> Option<SymmetricKey> {
        if let Some(key) = self.recent.get(encapsulation) {
            return Some(key.clone());
        }
        let key = self.older.remove(encapsulation)?;
        Some(self.remember(*encapsulation, key))
    }

    fn remember(&mut self, encapsulation: Encapsulation, key: SymmetricKey) -> SymmetricKey {
        if self.recent.len() >= REMEMBERED {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(encapsulation, key.clone());
        key
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{SecretKeys, Seed};

    fn seal(channels: &Channels, recipient: &SecretKeys, plaintext: &[u8]) -> Vec<u8> {
        channels.seal(&recipient.public(), "view", plaintext, &mut rand::rng()).unwrap()
    }

    fn keys() -> SecretKeys {
        SecretKeys::derive(&Seed::random(&mut rand::rng()))
    }

    #[test]
    fn only_the_recipient_opens_an_envelope_and_only_for_its_purpose() {
        let recipient = keys();
        let sealed = seal(&Channels::default(), &recipient, b"100 EUR");
        assert_eq!(recipient.open("view", &sealed).unwrap(), b"100 EUR");
        assert!(recipient.open("vote", &sealed).is_err());
        assert!(recipient.open("view", &sealed[..20]).is_err());
        assert!(keys().open("view", &sealed).is_err());
    }

    #[test]
    fn a_reader_that_missed_a_channels_first_envelope_opens_the_next() {
        let (recipient, channels) = (keys(), Channels::default());
        seal(&channels, &recipient, b"first");
        let second = seal(&channels, &recipient, b"second");
        assert_eq!(recipient.open("view", &second).unwrap(), b"second");
    }

    #[test]
    fn there_is_one_encapsulation_for_each_process_and_period() {
        let recipient = keys();
        let mut seen = BTreeSet::new();
        for process in [Channels::default(), Channels::default()] {
            seen.extend((0..=PERIOD).map(|_| seal(&process, &recipient, b"")[..32].to_vec()));
        }
        assert_eq!(seen.len(), 4);
    }

    #[test]
    fn a_multicast_has_one_encapsulation_in_a_period_and_a_key_for_each_recipient() {
        let (first, second, channels) = (keys(), keys(), Channels::default());
        let seal = |period, recipient: &SecretKeys| {
            channels.enter_period(period);
            channels
                .multicast(&mut rand::rng())
                .seal(&recipient.public(), "view", b"t1", b"leg")
                .unwrap()
        };
        let [(shared, for_first), (same, for_second)] = [seal(0, &first), seal(0, &second)];
        assert_eq!(shared, same);
        assert_eq!(first.open_multicast("view", b"t1", &shared, &for_first).unwrap(), b"leg");
        assert_eq!(second.open_multicast("view", b"t1", &shared, &for_second).unwrap(), b"leg");
        assert!(first.open_multicast("view", b"t1", &shared, &for_second).is_err());
        assert!(first.open_multicast("view", b"t2", &shared, &for_first).is_err());
        assert_ne!(seal(1, &first).0, shared);
    }

    #[test]
    fn a_flood_of_channels_neither_grows_a_readers_memory_nor_evicts_one_in_use() {
        let (mut known, key) = (Known::default(), SymmetricKey::derive("test", &[]));
        known.remember([0; 32], key.clone());
        for number in 0..5 * REMEMBERED {
            known.remember(blake3::hash(&number.to_le_bytes()).into(), key.clone());
            assert!(number % 1000 > 0 || known.recall(&[0; 32]).is_some());
        }
        assert!(known.recent.len() + known.older.len() <= 2 * REMEMBERED);
    }
}
