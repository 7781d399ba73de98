//! The half of the registry that everybody may see: members, their keys, and the timeout.
//!
//! Each change also gives the format version of the log from there on, and one is the first thing that
//! any member reads. No other message has a version of its own, so only governance can stop a reader
//! with one: what a member sends in another format is passed over, like anything else that makes no sense.
//!
//! A roster is delta encoded: the log holds only what each edition changed, and every reader adds that up.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use base::version::{self, Feature, Mismatch, Protocol};
use bytes::Bytes;
use envelope::PublicKeys;
use serde::{Deserialize, Serialize};
use stream::{
    Amendment, Charter, Council, Delivery, LastResumption, MemberId, MemberPolicy, Pins, Policy,
    RotationHashes, Ticket, Timestamp,
};

use crate::codec::{decode, encode};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub keys: PublicKeys,
}

/// Keys that a member had before a rotation. They stay listed, so that what they signed can be checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    pub member: MemberId,
    pub keys: PublicKeys,
    /// The last roster in which they were the member's own.
    pub last_edition: u64,
    /// What was made with them counts if it is sequenced by then, since it may have been on its way.
    pub until: Timestamp,
}

/// Announced keys that none of their member's nodes has, and that a later rotation has given up.
/// They count for nobody from that rotation on, whatever overlap they had left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub keys: PublicKeys,
    /// The keys that that rotation announced.
    pub heir: PublicKeys,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// How many rosters came before this one.
    pub edition: u64,
    /// Where the log begins, which a member that is admitted later could not otherwise tell.
    pub founded_at: Timestamp,
    /// A request without a verdict this long after its timestamp has aborted.
    pub decision_timeout: Duration,
    /// The mediator and the participants.
    pub members: BTreeMap<MemberId, Member>,
    /// Oldest first.
    pub retired: Vec<Retired>,
    /// In the order in which they were given up. Each is among the retired too.
    pub lost: Vec<Lost>,
    pub passes: RotationHashes,
    /// The addresses of the replicas that are not where the ledger was founded.
    pub moved_sequencers: BTreeMap<u8, String>,
    /// Of the members whose terms are not the default.
    pub terms: BTreeMap<MemberId, MemberPolicy>,
    pub certificates: Pins,
    /// It moves on with every change to the registry, also one that is only to the directory.
    pub charter: Charter,
    /// The one participant that may submit batches. A participant stores it in a row of its own.
    #[serde(skip)]
    pub netting_agent: Option<MemberId>,
    /// A participant stores this in a row of its own too.
    #[serde(skip)]
    pub last_resumption: Option<LastResumption>,
}

/// What one edition changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterDelta {
    founded_at: Timestamp,
    /// In a change that has a [basis](stream::Basis), zero leaves it as it is.
    decision_timeout: Duration,
    members: BTreeMap<MemberId, Member>,
    /// For how long after this change the keys that it replaces still count. Governors may take days
    /// to sign, so it cannot name the time itself.
    overlap: Duration,
    lost: Vec<Lost>,
    passes: RotationHashes,
    moved_sequencers: BTreeMap<u8, String>,
    terms: BTreeMap<MemberId, MemberPolicy>,
    certificates: Pins,
}

impl RosterDelta {
    /// For a change with a basis, which must not put back a timeout that another has changed meanwhile.
    pub fn omit_timeout_of(&mut self, earlier: &Roster) {
        if self.decision_timeout == earlier.decision_timeout {
            self.decision_timeout = Duration::ZERO;
        }
    }
}

/// The body of an [`Amendment`]. Both halves of the registry change at one offset.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Body {
    pub roster: Option<RosterDelta>,
    /// Encrypted for participants and governors.
    pub directory: Option<Bytes>,
}

impl Body {
    /// A new netting agent follows the body, so that a change without one has the form of format 4.
    pub fn encode_with(&self, new_agent: Option<MemberId>) -> Vec<u8> {
        new_agent.map_or_else(|| encode(self), |agent| encode(&(self, agent)))
    }

    fn decode_with_agent(content: &[u8], protocol: Protocol) -> (Self, Option<MemberId>) {
        match decode(content) {
            Ok((body, agent)) if protocol.allows(Feature::Netting) => (body, Some(agent)),
            _ => (decode(content).unwrap_or(Self { roster: None, directory: None }), None),
        }
    }
}

/// What follows from a change that counts.
pub struct Amended {
    pub roster: Roster,
    pub directory: Option<Bytes>,
}

impl Default for Roster {
    fn default() -> Self {
        let (members, retired, passes, moved_sequencers, terms, certificates, charter) =
            Default::default();
        let decision_timeout = Self::DEFAULT_DECISION_TIMEOUT;
        Self {
            edition: 0,
            founded_at: Timestamp::ZERO,
            decision_timeout,
            members,
            retired,
            lost: Vec::new(),
            passes,
            moved_sequencers,
            terms,
            certificates,
            charter,
            netting_agent: None,
            last_resumption: None,
        }
    }
}

impl Roster {
    pub const DEFAULT_DECISION_TIMEOUT: Duration = Duration::from_secs(2);
    /// Below these, a change of sequencer leader would abort every trade in flight.
    pub const DECISION_TIMEOUTS: RangeInclusive<Duration> =
        Duration::from_millis(500)..=Duration::from_secs(60);

    pub fn protocol(&self) -> Protocol {
        self.charter.protocol
    }

    /// What every change must name, once the log has been resumed.
    pub fn ticket(&self) -> Option<Ticket> {
        self.last_resumption.map(|it| it.ticket)
    }

    pub fn keys(&self, member: MemberId) -> Option<&PublicKeys> {
        self.members.get(&member).map(|member| &member.keys)
    }

    /// Every set of keys that a member has had, oldest first.
    pub fn keys_ever(&self, member: MemberId) -> impl Iterator<Item = &PublicKeys> {
        let retired = self.retired.iter().filter(move |it| it.member == member);
        retired.map(|it| &it.keys).chain(self.keys(member))
    }

    pub fn is_lost(&self, keys: &PublicKeys) -> bool {
        self.lost.iter().any(|it| it.keys == *keys)
    }

    /// How often the member's keys have been rotated.
    pub fn key_epoch(&self, member: MemberId) -> u32 {
        self.keys_ever(member).skip(1).count() as u32
    }

    /// The keys that count for what is sequenced at `time`, newest first.
    pub fn keys_at(&self, member: MemberId, time: Timestamp) -> impl Iterator<Item = &PublicKeys> {
        let retired = self.retired.iter().rev();
        let retired = retired.filter(move |it| it.member == member && time <= it.until);
        self.keys(member).into_iter().chain(retired.map(|it| &it.keys))
    }

    /// The keys that an earlier edition announced and this one does not.
    pub fn retired_since(&self, edition: u64) -> impl Iterator<Item = &Retired> {
        self.retired.iter().rev().take_while(move |it| it.last_edition >= edition)
    }

    pub fn terms_of(&self, member: MemberId) -> MemberPolicy {
        self.terms.get(&member).copied().unwrap_or_default()
    }

    pub fn is_suspended(&self, member: MemberId) -> bool {
        self.terms.get(&member).is_some_and(|terms| terms.is_suspended)
    }

    pub fn named(&self, name: &str) -> Option<MemberId> {
        self.members.iter().find(|(_, member)| member.name == name).map(|(id, _)| *id)
    }

    /// No id is ever given twice, as no member is ever removed.
    pub fn next_member(&self) -> MemberId {
        let last = self.members.keys().last().unwrap_or(&MemberId::MEDIATOR);
        MemberId(last.0.saturating_add(1))
    }

    /// The last timestamp that a verdict on this request can have.
    pub fn deadline(&self, requested_at: Timestamp) -> Timestamp {
        requested_at.plus(self.decision_timeout)
    }

    /// The mediator aborts a netting batch that the votes up to here have not decided. A trade waits twice as
    /// long for what others have reserved, so it outlasts all the batches that are ahead of it.
    /// A timeout of under a second gives that up, since votes between distant sites might never be in time.
    pub fn batch_cutoff(&self, requested_at: Timestamp) -> Timestamp {
        requested_at.plus(self.decision_timeout.max(Duration::from_secs(1)) / 4)
    }

    /// What takes a reader from `earlier` to this, and what the sequencer must know of it.
    pub fn changes_since(&self, earlier: &Self, overlap: Duration) -> (RosterDelta, Policy) {
        let delta = RosterDelta {
            founded_at: self.founded_at,
            decision_timeout: self.decision_timeout,
            members: changed(&self.members, &earlier.members),
            overlap,
            lost: self.lost.iter().filter(|it| !earlier.is_lost(&it.keys)).copied().collect(),
            passes: changed(&self.passes, &earlier.passes),
            moved_sequencers: changed(&self.moved_sequencers, &earlier.moved_sequencers),
            terms: changed(&self.terms, &earlier.terms),
            certificates: changed(&self.certificates, &earlier.certificates),
        };
        let terms = delta.members.keys().chain(delta.terms.keys());
        let terms = terms.map(|member| (*member, self.terms_of(*member))).collect();
        let (passes, certificates) = (delta.passes.clone(), delta.certificates.clone());
        (delta, Policy { terms, passes, certificates, ..Policy::default() })
    }

    /// This roster after a change to the registry. `None` unless governance sent it, a quorum has
    /// signed it, and it follows the last. The `founder` signs the first. A reader must stop at an error.
    ///
    /// The sender matters as well as the signatures, or any member could show a reader a change early.
    pub fn amended(
        &self,
        delivery: &Delivery,
        founder: &PublicKeys,
    ) -> Result<Option<Amended>, Mismatch> {
        if let Some(roster) = self.resumed_by(delivery) {
            return Ok(Some(Amended { roster, directory: None }));
        }
        let has_council = self.charter.council.is_some();
        let is_founders = |change: &Amendment| {
            let founder = Council::of_founder(founder.signing);
            founder.approves(change.digest(), &change.approval, delivery.timestamp)
        };
        let change = self.admitted(delivery).filter(|it| has_council || is_founders(it));
        change.map(|change| self.after(&change, delivery.timestamp)).transpose()
    }

    /// The change in `delivery`, if the charter [admits](Charter::admits) it. Not every reader is told what is replayed,
    /// so any change may have been [renewed](stream::Renewal).
    pub fn admitted(&self, delivery: &Delivery) -> Option<Amendment> {
        let common = (delivery.sender == MemberId::GOVERNANCE).then_some(&delivery.common)?;
        let at = self.charter.renewed(delivery.timestamp);
        Amendment::decode(common).filter(|change| self.charter.admits(change, at))
    }

    /// This roster after the record of a resumption. Without the governors' order it can only stop trades, as the
    /// sequencer can anyway.
    pub fn resumed_by(&self, delivery: &Delivery) -> Option<Self> {
        let last_resumption = Some(LastResumption::of(delivery)?);
        let mut next = Self { last_resumption, ..self.clone() };
        next.charter.follow_resumption(&delivery.common);
        Some(next)
    }

    /// Whether the registry would say just the same after that change.
    pub fn is_unchanged_by(&self, change: &Amendment) -> bool {
        self.after(change, Timestamp::ZERO).is_ok_and(|Amended { roster, directory }| {
            let Self { charter, edition, .. } = self.clone();
            directory.is_none()
                && roster.charter.council == charter.council
                && roster.protocol() == self.protocol()
                && Self { charter, edition, ..roster } == *self
        })
    }

    /// For a change that is known to count. A body that makes no sense changes only the charter, as
    /// it does at the sequencer.
    pub fn after(&self, change: &Amendment, at: Timestamp) -> Result<Amended, Mismatch> {
        version::unmarked(&change.body, "the log")?;
        let (basis, content) = change.split_body();
        let mut next = self.clone();
        next.charter.follow(change);
        let (Body { roster: delta, directory }, agent) =
            Body::decode_with_agent(content, next.protocol());
        next.netting_agent = agent.or(self.netting_agent);
        if let Some(delta) = delta {
            next.edition += u64::from(!self.members.is_empty());
            next.founded_at = delta.founded_at;
            if basis.is_none() || !delta.decision_timeout.is_zero() {
                next.decision_timeout = delta.decision_timeout;
            }
            for (member, listed) in delta.members {
                let replaced = self.keys(member).filter(|keys| **keys != listed.keys);
                let (last_edition, until) = (self.edition, at.plus(delta.overlap));
                next.retired.extend(replaced.map(|&keys| Retired {
                    member,
                    keys,
                    last_edition,
                    until,
                }));
                next.members.insert(member, listed);
            }
            next.lost.extend(&delta.lost);
            for retired in &mut next.retired {
                if delta.lost.iter().any(|it| it.keys == retired.keys) {
                    retired.until = retired.until.min(at);
                }
            }
            next.passes.extend(delta.passes);
            next.moved_sequencers.extend(delta.moved_sequencers);
            next.terms.extend(delta.terms);
            next.certificates.extend(delta.certificates);
        }
        Ok(Amended { roster: next, directory })
    }
}

/// The entries of `now` that `earlier` lacks, or has otherwise.
pub fn changed<K: Clone + Ord, V: Clone + PartialEq, C: FromIterator<(K, V)>>(
    now: &BTreeMap<K, V>,
    earlier: &BTreeMap<K, V>,
) -> C {
    let changed = now.iter().filter(|(key, value)| earlier.get(key) != Some(value));
    changed.map(|(key, value)| (key.clone(), value.clone())).collect()
}

#[cfg(test)]
mod tests {
    use base::Fingerprint;
    use signing::Signer;
    use stream::{Approval, Order, SignedResumption, Submission};

    use super::*;

    const GOVERNOR: [u8; 32] = [1; 32];

    fn signed(secret: [u8; 32], subject: Fingerprint, valid_until: u64) -> Approval {
        let (signer, mut approval) =
            (Signer::new(&secret), Approval::until(Timestamp(valid_until)));
        let signature = signer.sign(Approval::PURPOSE, &approval.statement(subject));
        approval.signatures.insert(Fingerprint(signer.public()), signature);
        approval
    }

    fn delivered(submission: &Submission, at: u64) -> Delivery {
        submission.delivery_to(MemberId::MEDIATOR, MemberId::GOVERNANCE, Timestamp(at)).unwrap()
    }

    /// Each of the `orders` is who has signed it, the offset that it names, and when it lapses.
    fn admits(orders: &[([u8; 32], u64, u64)], valid_until: u64, at: u64) -> bool {
        let mut roster = Roster::default();
        roster.charter.council = Some(Council::of_founder(Signer::new(&GOVERNOR).public()));
        for &(secret, lost_after, until) in orders {
            let lost_after = Timestamp(lost_after);
            let order = Order::ResumeLog { lost_after }.digest(roster.charter.ledger);
            let order = SignedResumption { lost_after, approval: signed(secret, order, until) };
            roster = roster.resumed_by(&delivered(&Ticket(7).record(&order), at - 1)).unwrap();
        }
        let (previous, council, parts, body, approval) = Default::default();
        let mut change = Amendment { previous, council, parts, body, approval };
        change.approval = signed(GOVERNOR, change.subject(), valid_until);
        roster.admitted(&delivered(&change.submission(Vec::new(), Timestamp::ZERO), at)).is_some()
    }

    #[test]
    fn a_successors_order_renews_only_if_the_governors_had_appointed_it() {
        const SUCCESSOR: [u8; 32] = [2; 32];
        let admits = |appointer, valid_until| {
            let mut roster = Roster::default();
            roster.charter.council = Some(Council::of_founder(Signer::new(&GOVERNOR).public()));
            let (previous, parts, body, approval) = Default::default();
            let council = Some(Council::of_founder(Signer::new(&SUCCESSOR).public()));
            let mut change = Amendment { previous, council, parts, body, approval };
            change.approval = signed(appointer, change.subject(), valid_until);
            let lost_after = Timestamp(100);
            let order = Order::ResumeLog { lost_after }.digest(roster.charter.ledger);
            let order = SignedResumption { lost_after, approval: signed(SUCCESSOR, order, 300) };
            let record = Ticket(7).record_with(&order, &[change]);
            roster.resumed_by(&delivered(&record, 199)).unwrap().charter.renewal.is_some()
        };
        assert!(admits(GOVERNOR, 150));
        assert!(!admits(SUCCESSOR, 150), "it has appointed itself");
        assert!(!admits(GOVERNOR, 99), "that had lapsed before the log was lost");
    }

    #[test]
    fn an_upgrade_that_is_in_force_leaves_nothing_to_repeat_and_other_changes_do() {
        let mut roster = Roster::default();
        roster.charter.protocol = Protocol::of(version::Version::CURRENT);
        let is_moot = |later: &Roster, directory, council| {
            let delta = later.changes_since(&roster, Duration::ZERO).0;
            let content = Body { roster: Some(delta), directory }.encode_with(None);
            let body = version::Version::CURRENT.marked(&content).into();
            let (previous, parts, approval) = Default::default();
            roster.is_unchanged_by(&Amendment { previous, council, parts, body, approval })
        };
        assert!(is_moot(&roster, None, None));
        assert!(!is_moot(&roster, Some("a suspension".into()), None));
        assert!(!is_moot(
            &roster,
            None,
            Some(Council::of_founder(Signer::new(&GOVERNOR).public()))
        ));
        let slower = Roster { decision_timeout: Duration::from_secs(99), ..roster.clone() };
        assert!(!is_moot(&slower, None, None));
    }

    /// Bug 8203.
    #[test]
    fn only_the_governors_order_renews_a_lapsed_proposal_and_only_as_far_as_it_says() {
        let order = (GOVERNOR, 100, 300);
        assert!(admits(&[order], 150, 200));
        assert!(!admits(&[([2; 32], 100, 300)], 150, 200), "a sequencer made the order up");
        assert!(!admits(&[order], 99, 200), "it had lapsed before the log was lost");
        assert!(!admits(&[order, order], 150, 301), "a sequencer showed an old order again");
        assert!(admits(&[order, (GOVERNOR, 250, 600)], 150, 500), "the log was lost again");
        assert!(!admits(&[order, (GOVERNOR, 301, 600)], 150, 500));
    }
}
