//! From a change to the bytes that governors sign, by a deterministic encoding.
//!
//! A governor never signs bytes that somebody else has made. Each makes them afresh from the change
//! that it was shown and the registry that it has read, so what it sees is what it signs.

use std::time::Duration;

use base::Fingerprint;
use base::version::Feature;
use bytes::Bytes;
use commit::codec::encode;
use commit::{Body, Roster};
use envelope::{Purpose, SecretKeys};
use ledger::Problem;
use stream::{Amendment, Approval, Basis, Charter, Council, MemberId, Submission, Timestamp};

use crate::change::{Topic, refused, seat};
use crate::directory_key::{DirectorySecret, KeyInUse, OpenChange};
use crate::{Change, Delta, Details, Nominee, Registry};

const SALT: Purpose = "harbourline founding salt";

/// A change to the registry that lacks only its signatures.
pub struct Publication {
    amendment: Amendment,
    parts: Vec<(MemberId, Bytes)>,
    /// The subjects of the changes since it was proposed whose reference data it would replace. An entry has one
    /// topic and many names, so only a reader of the directory can tell.
    pub overwrites: Vec<Fingerprint>,
}

/// Adds the approval of a governor whose key is not in hardware.
pub fn sign(approval: &mut Approval, subject: Fingerprint, keys: &SecretKeys) {
    let signature = keys.sign(Approval::PURPOSE, &approval.statement(subject));
    approval.signatures.insert(Fingerprint(keys.public().signing), signature);
}

impl Publication {
    /// What takes a reader from `earlier` to `later`. `nominees` get the directory's secret, and all governors do
    /// if it must give way to the `next`. Its key goes to newcomers, to a member that may have missed it under
    /// keys that were lost, and to all if it is new. `proposal` is the change, and the subject of the one after
    /// which it was proposed. A founding has none.
    pub(crate) fn between(
        (earlier, later): (&Registry, &Registry),
        proposal: Option<(&Change, Fingerprint)>,
        nominees: &[Nominee],
        (secret, in_use, next): (&DirectorySecret, &KeyInUse, Option<&DirectorySecret>),
        founds_for_tests: bool,
    ) -> Result<Self, Problem> {
        let (before, after, mut parts) = (&earlier.roster, &later.roster, Vec::new());
        let overlap = proposal.map_or(Duration::ZERO, |(change, _)| change.overlap());
        let mut delta = later.directory.changes_since(&earlier.directory);
        delta.is_for_tests = founds_for_tests && after.protocol().allows(Feature::RevisedRules);
        if delta.is_for_tests
            || proposal.is_some()
                && delta.details != Details::default()
                && before.protocol().allows(Feature::StaleSignatures)
        {
            delta.replaced = Some(earlier.directory.details.for_names_in(&delta.details));
        }
        let delta = Some(delta).filter(|it| *it != Delta::default() || !nominees.is_empty());
        let old_secret = secret;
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
            key_before = Some(std::mem::replace(&mut key, secret.key(proposal.map(|it| it.1))));
        }
        for (id, member) in after.members.range(MemberId::FIRST_PARTICIPANT..) {
            let is_heir =
                after.lost.iter().any(|it| it.heir == member.keys && !before.is_lost(&it.keys));
            if key_before.is_some() || is_heir || !before.members.contains_key(id) {
                parts.push((*id, key.seal_for(&member.keys).map_err(refused)?));
            }
        }
        let has_new_key = key_before.is_some();
        let (roster, policy) =
            (after != before).then(|| after.changes_since(before, overlap)).unzip();
        parts.extend(policy.map(|policy| (MemberId::SEQUENCER, encode(&policy).into())));
        let directory = delta
            .map(|delta| key.encrypt(&OpenChange { key_before, delta, holders }, after.protocol()));
        let council =
            after.charter.council.clone().filter(|it| Some(it) != before.charter.council.as_ref());
        let mut body = Body { roster, directory };
        let agent = after.netting_agent.filter(|it| before.netting_agent != Some(*it));
        let content =
            match proposal.filter(|_| before.protocol().allows(Feature::ConcurrentProposals)) {
                None => body.encode_with(agent),
                Some((change, after)) => {
                    body.roster.iter_mut().for_each(|it| it.omit_timeout_of(before));
                    let content = body.encode_with(agent);
                    // A new key goes to every member. Whatever else changes the directory meanwhile brings one too.
                    let topic = if has_new_key {
                        Some(Topic::Membership)
                    } else {
                        change.topic(before.protocol())
                    };
                    let key = old_secret.key(None);
                    let topic = topic.map_or_else(|| key.tag(&content), |it| it.tag(&key));
                    Basis { after, topic, voids_all: change.voids_all() }.prefix(&content)
                }
            };
        let amendment = Amendment {
            previous: before.charter.last,
            council,
            parts: Amendment::digest_of_parts(&parts),
            body: after.protocol().version().marked(&content).into(),
            approval: Approval::default(),
        };
        Ok(Self { amendment, parts, overwrites: Vec::new() })
    }

    /// What the governors approve.
    pub fn digest(&self) -> Fingerprint {
        self.amendment.subject()
    }

    /// Whether no change that conflicts with it has come since it was proposed.
    pub fn is_current(&self, charter: &Charter) -> bool {
        charter.is_followed_by(&self.amendment)
    }

    /// The change as a governor would read it, and its part of it.
    pub(crate) fn as_read_by_governors(&self) -> (&Amendment, &[u8]) {
        let part = self.parts.iter().find(|(reader, _)| *reader == MemberId::GOVERNANCE);
        (&self.amendment, part.map_or(&[], |(_, part)| part))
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
        is_for_tests: bool,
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
            vec![Publication::between((&nothing, &members), None, governors, key, is_for_tests)?];
        for directory in self.directory.pieces() {
            let names = Self { directory, ..nothing.clone() };
            steps.push(Publication::between((&nothing, &names), None, &[], key, false)?);
        }
        // The replicas derive their key for positions from these entries. A participant could work out
        // every other byte of them, and with that key it could make them halt for a loss that never was.
        let Publication { amendment, parts, .. } = &mut steps[0];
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
        self.found(
            self.roster.charter.last,
            founder,
            &[Nominee { name, certificate, keys }],
            1,
            true,
        )
    }
}
