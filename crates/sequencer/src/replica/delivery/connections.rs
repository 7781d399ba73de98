//! Members' connections, and the two bounds on what they can make a replica hold: how many a member
//! may have, and how much may be waiting to be written to each.

use std::collections::{BTreeMap, BTreeSet};

use base::Fingerprint;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stream::wire::{MAX_REPLAY_WEIGHT, Refusal, Reply, Request};
use stream::{
    Approval, Attestation, Delivery, EpochHistory, MAX_PASSES, MemberId, Policy, Position,
    RotationHash, RotationHashes, RotationSecret, StreamError, Submission,
};

use crate::Output;

/// Three for each of a member's replicas, and room for some that died without a word.
const MAX_PER_MEMBER: usize = 16;
const MAX_UNFLUSHED_WEIGHT: usize = 1 << 20;
const REPLY_WEIGHT: usize = 128;

/// Chosen by the shell. A later connection has a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

/// Who has called a front. It holds no pass, only what the leader needs to check one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    pub member: MemberId,
    certificate: Fingerprint,
    shown: Vec<RotationHash>,
}

struct Connection {
    member: MemberId,
    certificate: Fingerprint,
    shown: Vec<RotationHash>,
    approval: Approval,
    replay: Vec<Submission>,
    replay_weight: usize,
    basis: Option<(Position, EpochHistory)>,
    unflushed_weight: usize,
}

#[derive(Default)]
pub struct Connections {
    /// Never iterated.
    open: FxHashMap<ConnectionId, Connection>,
    by_member: BTreeSet<(MemberId, ConnectionId)>,
    /// Those that the registry shuts out, each with the question about the head that will show whether it is up to date.
    shut_out: BTreeMap<ConnectionId, u64>,
    /// For the other parts of the replica to forget.
    pub closed: Vec<ConnectionId>,
    pub outputs: Vec<Output>,
}

impl Connections {
    pub fn open(
        &mut self,
        connection: ConnectionId,
        member: MemberId,
        certificate: Fingerprint,
        policy: &Policy,
    ) {
        let existing: Vec<_> = self.of(member).collect();
        if existing.len() >= MAX_PER_MEMBER {
            // Or whoever has a forged or retired certificate could crowd the member out, and one
            // governor the others.
            let claim = |it: &ConnectionId| {
                let is_another = self.open[it].certificate != certificate;
                let is_pinned = self.is_pinned(*it, policy) == Some(true);
                (is_pinned, !self.lacks_pass(*it, &policy.passes), is_another)
            };
            self.close(existing.into_iter().min_by_key(claim).expect("there are many"));
        }
        let (shown, approval, replay, replay_weight, basis, unflushed_weight) = Default::default();
        let open = Connection {
            member,
            certificate,
            shown,
            approval,
            replay,
            replay_weight,
            basis,
            unflushed_weight,
        };
        self.open.insert(connection, open);
        self.by_member.insert((member, connection));
    }

    pub fn introduction(&self, connection: ConnectionId) -> Option<Introduction> {
        let Connection { member, certificate, shown, .. } = self.open.get(&connection)?;
        Some(Introduction { member: *member, certificate: *certificate, shown: shown.clone() })
    }

    pub fn open_for(&mut self, connection: ConnectionId, caller: Introduction, policy: &Policy) {
        self.open(connection, caller.member, caller.certificate, policy);
        self.open.entry(connection).and_modify(|open| open.shown = caller.shown);
    }

    pub fn of(&self, member: MemberId) -> impl Iterator<Item = ConnectionId> {
        let all = (member, ConnectionId(0))..=(member, ConnectionId(u64::MAX));
        self.by_member.range(all).map(|(_, connection)| *connection)
    }

    pub fn member(&self, connection: ConnectionId) -> Option<MemberId> {
        self.open.get(&connection).map(|open| open.member)
    }

    /// Its member, and the pin of the certificate that tells that member's nodes apart.
    pub fn node(&self, connection: ConnectionId) -> Option<(MemberId, Fingerprint)> {
        self.open.get(&connection).map(|open| (open.member, open.certificate))
    }

    /// Only once for each connection, since a long list takes a while to hash.
    pub fn show(&mut self, connection: ConnectionId, passes: &[RotationSecret]) {
        if let Some(open) = self.open.get_mut(&connection).filter(|it| it.shown.is_empty()) {
            open.shown = passes.iter().take(MAX_PASSES).map(RotationSecret::hash).collect();
        }
    }

    pub fn approve(&mut self, connection: ConnectionId, approval: Approval) {
        if let Some(open) = self.open.get_mut(&connection) {
            open.approval = approval;
        }
    }

    pub fn approval(&self, connection: ConnectionId) -> Approval {
        self.open.get(&connection).map(|open| open.approval.clone()).unwrap_or_default()
    }

    /// See [`Request::Replay`].
    pub fn add_to_replay(
        &mut self,
        connection: ConnectionId,
        changes: Vec<Submission>,
    ) -> Result<(), Refusal> {
        let Some(open) = self.open.get_mut(&connection) else { return Ok(()) };
        open.replay_weight += changes.iter().map(Submission::weight).sum::<usize>();
        open.replay.extend(changes);
        if open.replay_weight > MAX_REPLAY_WEIGHT { Err(Refusal::TooLarge) } else { Ok(()) }
    }

    pub fn take_replay(&mut self, connection: ConnectionId) -> Vec<Submission> {
        let open = self.open.get_mut(&connection);
        open.map(|open| std::mem::take(&mut open.replay)).unwrap_or_default()
    }

    /// See [`Policy::pins`].
    pub fn is_pinned(&self, connection: ConnectionId, policy: &Policy) -> Option<bool> {
        self.open.get(&connection).and_then(|open| policy.pins(open.member, open.certificate))
    }

    /// They were let in before this replica had the registry, or their governor has been removed.
    pub fn close_those_not_pinned(&mut self, policy: &Policy) {
        let all = self.by_member.iter().map(|(_, connection)| *connection);
        for connection in Vec::from_iter(all.filter(|it| self.is_pinned(*it, policy) != Some(true)))
        {
            self.close(connection);
        }
    }

    pub fn base_on(&mut self, connection: ConnectionId, position: Position, epochs: EpochHistory) {
        if let Some(open) = self.open.get_mut(&connection) {
            open.basis = Some((position, epochs));
        }
    }

    /// See [`Request::BasedOn`].
    pub fn basis(&self, connection: ConnectionId) -> Position {
        let basis = self.open.get(&connection).and_then(|open| open.basis.as_ref());
        basis.map(|(position, _)| *position).unwrap_or_default()
    }

    /// That request, if it has come.
    pub fn based_on(&self, connection: ConnectionId) -> Option<Request> {
        let (position, epochs) = self.open.get(&connection)?.basis.clone()?;
        Some(Request::BasedOn(position, epochs))
    }

    pub fn lacks_pass(&self, connection: ConnectionId, wanted: &RotationHashes) -> bool {
        let lacks = |open: &Connection| {
            let wanted = wanted.get(&open.member);
            wanted.is_some_and(|hash| !open.shown.contains(hash))
        };
        self.open.get(&connection).is_some_and(lacks)
    }

    /// Why the registry does not let this connection in, if it does not.
    pub fn objection(&self, connection: ConnectionId, policy: &Policy) -> Option<StreamError> {
        match self.is_pinned(connection, policy) {
            Some(false) => Some(StreamError::NotPinned),
            _ => self.lacks_pass(connection, &policy.passes).then_some(StreamError::KeysRetired),
        }
    }

    /// A node ends for an [objection](Self::objection), so it is told only once this replica has reached `question`.
    pub fn shut_out(&mut self, connection: ConnectionId, question: u64) {
        self.shut_out.entry(connection).or_insert(question);
    }

    /// The registry is up to date for the questions that have been `reached`.
    pub fn close_those_shut_out(&mut self, reached: u64, policy: &Policy) {
        let due = self.shut_out.extract_if(.., |_, question| *question <= reached);
        for (connection, _) in Vec::from_iter(due) {
            match self.objection(connection, policy) {
                Some(error) => self.close_with(connection, Reply::Broken(error)),
                None => self.close(connection),
            }
        }
    }

    /// A member that has its new keys shows their pass when it dials again.
    pub fn close_those_without_pass(&mut self, wanted: &RotationHashes) {
        let rotated = wanted.keys().flat_map(|member| self.of(*member));
        for connection in Vec::from_iter(rotated.filter(|it| self.lacks_pass(*it, wanted))) {
            self.close_with(connection, Reply::KeysChanged);
        }
    }

    pub fn has_room(&self, connection: ConnectionId) -> bool {
        self.open.get(&connection).is_some_and(|open| open.unflushed_weight < MAX_UNFLUSHED_WEIGHT)
    }

    pub fn flushed(&mut self, connection: ConnectionId, weight: usize) {
        if let Some(open) = self.open.get_mut(&connection) {
            open.unflushed_weight = open.unflushed_weight.saturating_sub(weight);
        }
    }

    pub fn send(&mut self, connection: ConnectionId, reply: Reply) {
        let Some(open) = self.open.get_mut(&connection) else { return };
        let contents = match &reply {
            Reply::Batch { batch, .. } => batch.deliveries.iter().map(Delivery::weight).sum(),
            Reply::Preview(preview) => preview.deliveries.iter().map(Delivery::weight).sum(),
            Reply::Attestation(Attestation { parts, .. }) => {
                stream::weight(parts.iter().map(|(_, part)| part.len()).sum(), parts.len())
            }
            Reply::WantsChanges(wanted) => size_of_val(&wanted[..]),
            Reply::Liveness(liveness) => liveness.bytes(),
            Reply::Status(status) => {
                size_of_val(&status.paused[..])
                    + size_of_val(&status.levels[..])
                    + size_of_val(&status.paces[..])
                    + size_of_val(&status.credits[..])
            }
            _ => 0,
        };
        let weight = REPLY_WEIGHT + contents;
        open.unflushed_weight += weight;
        self.outputs.push(Output::Reply { connection, reply, weight });
    }

    pub fn close_with(&mut self, connection: ConnectionId, last_word: Reply) {
        self.send(connection, last_word);
        self.close(connection);
    }

    pub fn close(&mut self, connection: ConnectionId) {
        if let Some(open) = self.open.remove(&connection) {
            self.by_member.remove(&(open.member, connection));
            self.shut_out.remove(&connection);
            self.closed.push(connection);
            self.outputs.push(Output::Close(connection));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_without_the_pass_do_not_crowd_out_one_that_has_it() {
        let (member, pass) = (MemberId::FIRST_PARTICIPANT, RotationSecret([7; 32]));
        let policy = Policy { passes: [(member, pass.hash())].into(), ..Policy::default() };
        let (mut connections, certificate) = (Connections::default(), Fingerprint::default());
        connections.open(ConnectionId(0), member, certificate, &policy);
        connections.show(ConnectionId(0), &[pass]);
        (1..100).for_each(|it| connections.open(ConnectionId(it), member, certificate, &policy));
        assert_eq!(connections.of(member).next(), Some(ConnectionId(0)));
        assert_eq!(connections.of(member).count(), MAX_PER_MEMBER);
    }

    /// Bug 417.
    #[test]
    fn nor_do_they_with_the_certificates_of_both_replicas() {
        let (member, pass) = (MemberId::FIRST_PARTICIPANT, RotationSecret([7; 32]));
        let pins = [0, 1].map(|number| Fingerprint([number; 32]));
        let policy = Policy {
            passes: [(member, pass.hash())].into(),
            certificates: [(member, pins.to_vec())].into(),
            ..Policy::default()
        };
        let mut connections = Connections::default();
        connections.open(ConnectionId(0), member, pins[0], &policy);
        connections.show(ConnectionId(0), &[pass]);
        (1..100).for_each(|it| connections.open(ConnectionId(it), member, pins[1], &policy));
        connections.open(ConnectionId(100), member, pins[0], &policy);
        assert_eq!(connections.of(member).next(), Some(ConnectionId(0)));
    }

    #[test]
    fn neither_forged_certificates_nor_one_that_is_pinned_crowd_out_another() {
        let (member, pin) = (MemberId::FIRST_PARTICIPANT, |number| Fingerprint([number; 32]));
        let policy =
            Policy { certificates: [(member, vec![pin(0), pin(1)])].into(), ..Policy::default() };
        for rival in [|_| 1, |number| number + 1] {
            let mut connections = Connections::default();
            connections.open(ConnectionId(0), member, pin(0), &policy);
            for number in 1..100u8 {
                connections.open(ConnectionId(number.into()), member, pin(rival(number)), &policy);
            }
            assert_eq!(connections.of(member).next(), Some(ConnectionId(0)));
        }
    }
}
