//! From a change to the bytes that governors sign, by a deterministic encoding.
//!
//! A governor never signs bytes that somebody else has made. Each makes them afresh from the change
//! that it was shown and the registry that it has read, so what it sees is what it signs.

use std::time::Duration;

use base::Fingerprint;
use bytes::Bytes;
use commit::codec::encode;
use commit::{Body, Roster};
use envelope::{Purpose, SecretKeys};
use ledger::Problem;
use stream::{Amendment, Approval, Charter, Council, MemberId, Submission, Timestamp};

use crate::change::{refused, seat};
use crate::directory_key::{DirectorySecret, KeyInUse, OpenChange};
use crate::{Delta, Nominee, Registry};

const SALT: Purpose = "harbourline founding salt";

/// A change to the registry that lacks only its signatures.
pub struct Publication {
    amendment: Amendment,
    parts: Vec<(MemberId, Bytes)>,
}

/// Adds the approval of a governor whose key is not in hardware.
pub fn sign(approval: &mut Approval, subject: Fingerprint, keys: &SecretKeys) {
    let signature = keys.sign(Approval::PURPOSE, &approval.statement(subject));
    approval.signatures.insert(Fingerprint(keys.public().signing), signature);
}

impl Publication {
    /// What takes a reader from `earlier` to `later`. `nominees` get the directory's secret, and all governors do
    /// if it must give way to the `next`. Its key goes to newcomers, to a member that may have missed it under
    /// keys that were lost, and to all if it is new.
    pub(crate) fn between(
        (earlier, later): (&Registry, &Registry),
        overlap: Duration,
        nominees: &[Nominee],
        (secret, in_use, next): (&DirectorySecret, &KeyInUse, Option<&DirectorySecret>),
    ) -> Result<Self, Problem> {
        let (before, after, mut parts) = (&earlier.roster, &later.roster, Vec::new());
        let delta = Some(later.directory.changes_since(&earlier.directory));
        let delta = delta.filter(|it| *it != Delta::default() || !nominees.is_empty());
        let (mut key, mut key_before) = (secret.key(in_use.name), None);
        let is_renewed = delta.is_some() && in_use.needs_new_secret(&before.charter);
        let (secret, mut holders) = match (is_renewed, next) {
            (false, _) => (secret, in_use.holders.clone()),
            (true, Some(next)) => (next, in_use.seated(&before.charter).cloned().collect()),
            (true, None) => return Err(refused("Only a present governor can draft that")),
        };
        holders.retain(|it| !nominees.contains(it));
        holders.extend_from_slice(nominees);
        let given = if is_renewed { &holders } else { nominees };
        if !given.is_empty() {
            let copies = given.iter().map(|it| secret.seal_for(&it.keys).map_err(refused));
            let copies: Vec<_> = copies.collect::<Result<_, _>>()?;
            parts.push((MemberId::GOVERNANCE, encode(&copies).into()));
        }
        let holders = (!given.is_empty()).then_some(holders);
        if is_renewed || in_use.is_spent && delta.is_some() {
            key_before = Some(std::mem::replace(&mut key, secret.key(Some(before.charter.last))));
        }
        for (id, member) in after.members.range(MemberId::FIRST_PARTICIPANT..) {
            let is_heir =
                after.lost.iter().any(|it| it.heir == member.keys && !before.is_lost(&it.keys));
            if key_before.is_some() || is_heir || !before.members.contains_key(id) {
                parts.push((*id, key.seal_for(&member.keys).map_err(refused)?));
            }
        }
        let (roster, policy) =
            (after != before).then(|| after.changes_since(before, overlap)).unzip();
        parts.extend(policy.map(|policy| (MemberId::SEQUENCER, encode(&policy).into())));
        let directory = delta
            .map(|delta| key.encrypt(&OpenChange { key_before, delta, holders }, after.protocol()));
        let council =
            after.charter.council.clone().filter(|it| Some(it) != before.charter.council.as_ref());
        let amendment = Amendment {
            previous: before.charter.last,
            council,
            parts: Amendment::digest_of_parts(&parts),
            body: after.protocol().version().marked(&encode(&Body { roster, directory })).into(),
            approval: Approval::default(),
        };
        Ok(Self { amendment, parts })
    }

    /// What the governors approve.
    pub fn digest(&self) -> Fingerprint {
        self.amendment.digest()
    }

    pub fn submission(self, approval: Approval, expires_at: Timestamp) -> Submission {
        Amendment { approval, ..self.amendment }.submission(self.parts, expires_at)
    }
}

impl Registry {
    /// The first entries of the log of `ledger`. The `founder` signs them all, and the last hands over
    /// to the governors. So `init` needs no governor's secret, and can throw the founder's away.
    pub fn found(
        &self,
        ledger: Fingerprint,
        founder: &SecretKeys,
        governors: &[Nominee],
        threshold: usize,
    ) -> Result<Vec<Submission>, Problem> {
        let (secret, council) =
            (DirectorySecret::of(founder), seat(None, governors, &[], threshold)?);
        let key = (&secret, &KeyInUse::default(), None);
        let charter = Charter { protocol: self.roster.protocol(), ..Charter::default() };
        let with = |roster| Self {
            roster: Roster { charter: charter.clone(), ..roster },
            ..Self::default()
        };
        let (nothing, members) = (with(Roster::default()), with(self.roster.clone()));
        let mut steps =
            vec![Publication::between((&nothing, &members), Duration::ZERO, governors, key)?];
        for directory in self.directory.pieces() {
            let names = Self { directory, ..nothing.clone() };
            steps.push(Publication::between((&nothing, &names), Duration::ZERO, &[], key)?);
        }
        // The replicas derive their key for positions from these entries. A participant could work out
        // every other byte of them, and with that key it could make them halt for a loss that never was.
        let Publication { amendment, parts } = &mut steps[0];
        if let Some((_, policy)) = parts.last_mut() {
            *policy = [policy, &founder.own_key(SALT).fingerprint(&[])[..]].concat().into();
        }
        amendment.parts = Amendment::digest_of_parts(parts);
        amendment.council = Some(Council::of_founder(founder.public().signing));
        steps.last_mut().expect("there is the roster").amendment.council = Some(council);

        let mut previous = ledger;
        let signed = steps.into_iter().map(|mut step| {
            step.amendment.previous = previous;
            previous = step.digest();
            let mut approval = Approval::until(Timestamp::MAX);
            sign(&mut approval, previous, founder);
            step.submission(approval, Timestamp::MAX)
        });
        Ok(signed.collect())
    }

    /// As [`found`](Self::found), with the founder as the one governor, and on top of this registry's own
    /// last change. It is for tests and examples, which set a whole registry at once.
    pub fn publish(&self, founder: &SecretKeys) -> Result<Vec<Submission>, Problem> {
        let (name, certificate, keys) =
            ("founder".to_owned(), Default::default(), founder.public());
        self.found(self.roster.charter.last, founder, &[Nominee { name, certificate, keys }], 1)
    }
}
