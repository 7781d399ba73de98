//! Messages that only somebody else may send, and messages that nobody would.

use bytes::Bytes;
use commit::codec::encode;
use commit::{Ballot, Decision, Message, Reason, Root, Verdict, Vote};
use ledger::{Amount, Mandate, MandateTerms, Revocation, Rights};
use participant::Notice;
use rand::RngExt;
use stream::{Class, DedupKey, MemberId, Submission, Timestamp};

use super::requests::sides;
use super::{Aim, Hostile};

impl Hostile {
    /// On every request that it knows: its own approval again, which is one that the mediator has
    /// to count only once; the victim's approval; and a rejection where it has no say. Then its
    /// own again, each twice, in one envelope.
    pub(super) fn forged_votes(&self, aim: &Aim) -> Vec<Submission> {
        let victim = self.posing_as(aim.victim);
        let (mut votes, mut own) = (Vec::new(), Vec::new());
        for known in &self.known {
            let requested_at = known.requested_at;
            let root = known.tree.map_or(Root::default(), |(root, _)| root);
            let leaves = (0..=aim.trade.legs.len()).collect();
            let vote = Vote { requested_at, ballot: Ballot::Approve { root, leaves } };
            votes.extend(Vote::seal_all([(vote, Timestamp::MAX)], &victim).into_iter().flatten());
            let ballot = match known.tree {
                Some(_) => vote.ballot,
                None => Ballot::Reject(Reason::InsufficientFunds),
            };
            votes.push(self.vote(requested_at, ballot));
            own.extend([(Vote { requested_at, ballot }, Timestamp::MAX); 2]);
        }
        votes.extend(Vote::seal_all(own, &self.keyring).into_iter().flatten());
        votes
    }

    /// A commit of every request that it knows, under the right key wherever it was a recipient,
    /// and with the tags that it would make if it were the mediator.
    pub(super) fn forged_verdicts(&self, aim: &Aim) -> Vec<Submission> {
        let mediator = self.posing_as(MemberId::MEDIATOR);
        let recipients =
            Vec::from_iter(self.members().into_iter().map(|it| (it, (0..=1).collect())));
        let forged = self.known.iter().map(|known| {
            let (root, secret) = known.tree.unzip();
            let (requested_at, root) = (known.requested_at, root.unwrap_or_default());
            let verdict = Verdict { requested_at, root, decision: Decision::Commit };
            let sealed = verdict.seal(secret.as_ref(), self.keyring.secret());
            let forged =
                sealed.tagged_submission(Decision::Commit, &recipients, aim.expires_at, &mediator);
            Submission { once: None, ..forged }
        });
        forged.collect()
    }

    /// Every side of the aim trusts the attacker without limit, and nobody else any longer.
    pub(super) fn forged_mandates(&mut self, aim: &Aim) -> Vec<Submission> {
        let directory = &self.registry.directory;
        let everybody = directory.parties.names();
        let instruments = Vec::from_iter(directory.instruments.names());
        let revoke =
            everybody.map(|grantee| Revocation { grantee, instruments: instruments.clone() });
        let revoke: Vec<_> = revoke.collect();
        let mandate = Mandate {
            grantee: aim.trade.key.submitter.clone(),
            instruments,
            terms: MandateTerms::new(Rights::TRANSFER, Amount::MAX, Timestamp::MAX),
        };
        let grantors = sides(aim).into_iter();
        let grantors = grantors.filter(|party| !directory.is_hosted_by(party, self.keyring.me()));
        let notices = grantors.map(|grantor| {
            let (revoke, grant) = (revoke.clone(), vec![mandate.clone()]);
            Notice::Mandates { grantor, revoke, grant, tag: DedupKey([0; 16]) }
        });
        let submissions = self.tell_everybody(notices.collect(), aim).into_iter();
        submissions.map(|it| it.with_copies_for(self.keyring.me())).collect()
    }

    pub(super) fn forged_instructions(&mut self, aim: &Aim) -> Vec<Submission> {
        let notices = self.forged_sides(aim).into_iter().flat_map(|(instruction, side)| {
            let term = aim.expires_at.into();
            [Notice::Instruction { instruction, term, release: None }, Notice::Contribution(side)]
        });
        self.tell_everybody(notices.collect(), aim)
    }

    /// Each notice twice: as itself, and posing as the victim.
    fn tell_everybody(&mut self, notices: Vec<Notice>, aim: &Aim) -> Vec<Submission> {
        let (victim, members) = (self.posing_as(aim.victim), self.members());
        let mut submissions = Vec::new();
        for notice in notices {
            for author in [&self.keyring, &victim] {
                let copies = members.iter().map(|member| (*member, notice.clone()));
                let once = DedupKey(self.rng.random());
                submissions.extend(Notice::submission(copies, once, aim.expires_at, author));
            }
        }
        submissions
    }

    /// It hosts every party, and every member has its keys, which would halt whoever believed it.
    /// The sequencer takes no change to the registry from a member, so it calls this something else.
    pub(super) fn forged_registry(&mut self) -> Vec<Submission> {
        let (mut registry, keys) = (self.registry.clone(), self.keyring.secret());
        let parties = self.registry.directory.parties.names();
        registry.directory.parties = parties.map(|party| (party, self.keyring.me())).collect();
        let mut forged = registry.publish(keys).expect("the members' keys are sound");
        registry.roster.members.values_mut().for_each(|member| member.keys = keys.public());
        forged.push(registry.publish(keys).expect("its own keys are sound").remove(0));
        let parts = Vec::from_iter(self.members().into_iter().map(|it| (it, Bytes::new())));
        let disguised = |it| Submission { class: Class::Completion, parts: parts.clone(), ..it };
        forged.into_iter().map(disguised).collect()
    }

    /// Random bytes under each kind of heading, to every member and to two that do not exist.
    pub(super) fn garbage(&mut self, aim: &Aim) -> Vec<Submission> {
        let headings = [Message::Request, Message::Vote, Message::Notice];
        let commons = headings.iter().map(|heading| encode(heading).into()).chain([self.noise()]);
        let recipients =
            [&[MemberId::GOVERNANCE], &*self.members(), &[MemberId(u16::MAX)]].concat();
        let submissions = commons.map(|common| Submission {
            class: if self.rng.random() { Class::NewWork } else { Class::Completion },
            expires_at: aim.expires_at,
            once: None,
            common,
            parts: recipients.iter().map(|member| (*member, self.noise())).collect(),
        });
        submissions.collect()
    }

    fn noise(&mut self) -> Bytes {
        (0..self.rng.random_range(0..100)).map(|_| self.rng.random::<u8>()).collect()
    }
}
