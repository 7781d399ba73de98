//! One member's secret keys, together with everybody's public ones as of some moment in the log.
//!
//! It writes with the keys that the roster announces, and no others. It reads with those, and with
//! retired ones until their time is up, so a rotation takes nothing back from what is on its way.
//!
//! It must have every key that was announced for its member, unless governance has given that key up as
//! [lost](Lost). The keys of that rotation then stand in for it, so every replica that lacks it reads alike.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use base::NodeError;
use base::version::Protocol;
use envelope::{Channels, Keychain, PairKeys, Purpose, SecretKeys, Signature, Tag, Verifier};
use serde::Serialize;
use stream::{MemberId, Timestamp};
use tree::Hash;

use crate::codec::{Malformed, encode, require, with_encoded};
use crate::{Lost, Roster};

/// A node that went on would reject what its replicas approve, and so must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the registry announces keys for {0} that this node does not have; restore its seed file, or if no copy has them, rotate the keys again"
)]
pub struct MissingKey(pub MemberId);

impl MissingKey {
    pub const CODE: &str = "MISSING_KEY";
}

impl From<MissingKey> for NodeError {
    fn from(error: MissingKey) -> Self {
        Self::permanent(MissingKey::CODE, error.to_string())
    }
}

pub struct Keyring {
    me: MemberId,
    keychain: Keychain,
    /// Those of its own that still count, newest first. Never empty.
    secrets: Vec<Arc<SecretKeys>>,
    /// Whether the keychain lacks any keys that were announced for this member.
    has_lost_keys: bool,
    channels: Channels,
    roster: Roster,
    /// Retired keys are judged as of any time from here until `holds_until`.
    time: Timestamp,
    holds_until: Timestamp,
    /// By member id. Each costs a key exchange, so it is worked out once, when first needed.
    pairs: Vec<OnceLock<Pair>>,
    mediator: OnceLock<Vec<Verifier>>,
}

struct Pair {
    current: PairKeys,
    /// For each other combination of the two members' keys that still counts.
    earlier: Box<[PairKeys]>,
    /// From the first keys of both, for what must come out the same before a rotation and after it.
    first: OnceLock<PairKeys>,
}

impl Keyring {
    /// Knows no members until it is given a roster.
    pub fn new(me: MemberId, keys: impl Into<Keychain>) -> Self {
        let (keychain, (channels, roster, pairs, mediator)) = (keys.into(), Default::default());
        let secrets = vec![keychain.first().clone()];
        let (time, holds_until) = (Timestamp::ZERO, Timestamp::MAX);
        Self {
            me,
            keychain,
            secrets,
            has_lost_keys: false,
            channels,
            roster,
            time,
            holds_until,
            pairs,
            mediator,
        }
    }

    pub fn with_roster(&self, roster: Roster) -> Result<Self, MissingKey> {
        Self::build(self.me, self.keychain.clone(), roster, self.time)
    }

    /// With keys that a later roster may announce. Until one does, they change nothing.
    pub fn with_keychain(&self, keychain: Keychain) -> Result<Self, MissingKey> {
        self.with_only(self.keychain.clone().merged(&keychain))
    }

    /// As if it lacked the `void` keys, and no others that it holds.
    pub fn ignoring(&self, void: &[Lost]) -> Result<Self, MissingKey> {
        let keychain = self.keychain.clone().ignoring(void.iter().map(|it| it.keys).collect());
        self.with_only(crate::with_stand_ins(keychain, void))
    }

    fn with_only(&self, keychain: Keychain) -> Result<Self, MissingKey> {
        if self.roster.members.is_empty() {
            return Ok(Self::new(self.me, keychain));
        }
        Self::build(self.me, keychain, self.roster.clone(), self.time)
    }

    /// Whether all of its retired keys still count for what is sequenced at `time`.
    pub fn holds_at(&self, time: Timestamp) -> bool {
        time <= self.holds_until
    }

    /// Another keyring, if some retired keys do not count for what is sequenced at `time`.
    pub fn lapsed_by(&self, time: Timestamp) -> Option<Self> {
        (!self.holds_at(time)).then(|| {
            Self::build(self.me, self.keychain.clone(), self.roster.clone(), time)
                .expect("it has the keys that it had")
        })
    }

    fn build(
        me: MemberId,
        keychain: Keychain,
        roster: Roster,
        time: Timestamp,
    ) -> Result<Self, MissingKey> {
        let has_lost_keys = roster.keys_ever(me).any(|it| keychain.find(it).is_none());
        let keychain = match has_lost_keys {
            true => keychain.clone().merged(&crate::with_stand_ins(keychain, &roster.lost)),
            false => keychain,
        };
        if roster.keys(me).is_none()
            || roster.keys_ever(me).any(|it| keychain.find_or_stand_in(it).is_none())
        {
            return Err(MissingKey(me));
        }
        let secrets = roster
            .keys_at(me, time)
            .filter_map(|it| keychain.find_or_stand_in(it).cloned())
            .collect();
        let ends = roster.retired.iter().map(|it| it.until).filter(|until| time <= *until);
        let holds_until = ends.min().unwrap_or(Timestamp::MAX);
        let pairs = (0..roster.next_member().0).map(|_| OnceLock::new()).collect();
        let (channels, mediator) = Default::default();
        Ok(Self {
            me,
            keychain,
            secrets,
            has_lost_keys,
            channels,
            roster,
            time,
            holds_until,
            pairs,
            mediator,
        })
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    pub fn secret(&self) -> &SecretKeys {
        &self.secrets[0]
    }

    /// Whether something that was sequenced at `time`, or since, may be under keys that it does not have.
    pub fn lacks_keys_at(&self, time: Timestamp) -> bool {
        self.has_lost_keys
            && self.roster.keys_at(self.me, time).any(|it| self.keychain.find(it).is_none())
    }

    /// How often this member's keys have been rotated.
    pub fn key_epoch(&self) -> u32 {
        self.roster.key_epoch(self.me)
    }

    /// For what must come out the same before a rotation and after it.
    pub fn first_secret(&self) -> &SecretKeys {
        let first = self.roster.keys_ever(self.me).next();
        first.and_then(|it| self.keychain.find(it)).unwrap_or(self.keychain.first())
    }

    pub fn keychain(&self) -> &Keychain {
        &self.keychain
    }

    /// For what anyone may have sealed for this member. Tries each of its keys that still count.
    pub fn open<T, E>(&self, open: impl Fn(&SecretKeys) -> Result<T, E>) -> Result<T, Malformed> {
        self.secrets.iter().find_map(|secret| open(secret).ok()).ok_or(Malformed)
    }

    /// For the requests that this node seals itself.
    pub fn channels(&self) -> &Channels {
        &self.channels
    }

    /// A member that has yet to read its own admission keeps to the oldest protocol.
    pub fn protocol(&self) -> Protocol {
        if self.roster.members.is_empty() { Protocol::OLDEST } else { self.roster.protocol() }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn verify_mediators(
        &self,
        purpose: Purpose,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), Malformed> {
        let keys = self.roster.keys_at(MemberId::MEDIATOR, self.time);
        let verifiers = self.mediator.get_or_init(|| keys.map(|it| it.verifier()).collect());
        require(verifiers.iter().any(|it| it.verify(purpose, message, signature).is_ok()))
    }

    /// Only `recipient` can read this, and it can be sure that this member wrote it.
    pub fn encrypt_for(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        plaintext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        self.encrypt_bound(recipient, purpose, &(), plaintext)
    }

    /// The same, with `associated` data, which is authenticated and not sent.
    pub fn encrypt_bound(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        associated: &impl Serialize,
        plaintext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        let cipher = &self.pair(recipient)?.current.cipher;
        let context = (purpose, self.me, recipient, associated);
        Ok(with_encoded(&context, |context| cipher.encrypt(context, plaintext)))
    }

    pub fn decrypt_from(
        &self,
        sender: MemberId,
        purpose: Purpose,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        self.decrypt_bound(sender, purpose, &(), ciphertext)
    }

    pub fn decrypt_bound(
        &self,
        sender: MemberId,
        purpose: Purpose,
        associated: &impl Serialize,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        let pair = self.pair(sender)?;
        with_encoded(&(purpose, sender, self.me, associated), |context| {
            pair.read(|keys| keys.cipher.decrypt(context, ciphertext))
        })
    }

    /// What `recipient` gets from [`Self::decrypt_from`] this member, at the same time in the log.
    pub fn decrypt_as(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        let context = encode(&(purpose, self.me, recipient));
        self.pair(recipient)?.read(|keys| keys.cipher.decrypt(&context, ciphertext))
    }

    /// For what this member encrypted for `recipient`, under any keys that have counted since `since`.
    pub fn decrypt_own(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        ciphertexts: impl Iterator<Item = impl AsRef<[u8]>>,
        since: Timestamp,
    ) -> Vec<Vec<u8>> {
        let context = encode(&(purpose, self.me, recipient));
        let then = Self::build(self.me, self.keychain.clone(), self.roster.clone(), since).ok();
        let Some(pair) = then.as_ref().and_then(|it| it.pair(recipient).ok()) else {
            return Vec::new();
        };
        let decrypt = |bytes: &[u8]| pair.read(|keys| keys.cipher.decrypt(&context, bytes)).ok();
        ciphertexts.filter_map(|it| decrypt(it.as_ref())).collect()
    }

    /// Convinces `recipient`, and nobody else, that this member stands behind `digest`.
    pub fn tag_for(
        &self,
        recipient: MemberId,
        purpose: Purpose,
        digest: &Hash,
    ) -> Result<Tag, Malformed> {
        let key = &self.pair(recipient)?.current.tags;
        Ok(key.tag(purpose, direction(self.me, recipient), &digest.0))
    }

    pub fn check_tag(
        &self,
        sender: MemberId,
        purpose: Purpose,
        digest: &Hash,
        tag: &[u8],
    ) -> Result<(), Malformed> {
        let direction = direction(sender, self.me);
        self.pair(sender)?.read(|keys| keys.tags.check(purpose, direction, &digest.0, tag))
    }

    /// A keyed hash that only this member and `other` can work out. It comes out the same for both,
    /// whatever keys have been rotated, and so it authenticates nothing.
    pub fn shared_hash(
        &self,
        other: MemberId,
        purpose: Purpose,
        digest: &Hash,
    ) -> Result<Tag, Malformed> {
        let theirs = self.roster.keys_ever(other).next().ok_or(Malformed)?;
        let (pair, both) = (self.pair(other)?, [self.me, other]);
        let keys = match self.roster.retired.iter().any(|it| both.contains(&it.member)) {
            true => pair.first.get_or_init(|| self.first_secret().pair_with(theirs)),
            false => &pair.current,
        };
        Ok(keys.tags.tag(purpose, direction(self.me.min(other), self.me.max(other)), &digest.0))
    }

    fn pair(&self, member: MemberId) -> Result<&Pair, Malformed> {
        let slot = self.pairs.get(usize::from(member.0)).ok_or(Malformed)?;
        if let Some(known) = slot.get() {
            return Ok(known);
        }
        // Both members try these in the same order, since a ciphertext can be made to open under two.
        let mut ordered = BTreeMap::new();
        for (i, ours) in self.secrets.iter().enumerate() {
            for (j, theirs) in self.roster.keys_at(member, self.time).enumerate() {
                ordered.insert(
                    if self.me <= member { (i, j) } else { (j, i) },
                    ours.pair_with(theirs),
                );
            }
        }
        let mut all = ordered.into_values();
        let current = all.next().ok_or(Malformed)?;
        Ok(slot.get_or_init(|| Pair { current, earlier: all.collect(), first: OnceLock::new() }))
    }
}

impl Pair {
    fn read<T, E>(&self, read: impl Fn(&PairKeys) -> Result<T, E>) -> Result<T, Malformed> {
        let mut all = std::iter::once(&self.current).chain(&self.earlier);
        all.find_map(|keys| read(keys).ok()).ok_or(Malformed)
    }
}

fn direction(sender: MemberId, recipient: MemberId) -> [u8; 4] {
    (u32::from(sender.0) << 16 | u32::from(recipient.0)).to_be_bytes()
}
