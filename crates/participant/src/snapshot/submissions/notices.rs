//! From [`Notice`]s to the submission that carries them.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Code, Controls, Instruction, Offset, Party, Problem, Term, TradeKey};
use rand::CryptoRng;
use seal::{Contribution, Funding, Release};
use stream::{MemberId, Submission};

use crate::matching::may_release_at_once;
use crate::notice::Shape;
use crate::snapshot::{Answer, LedgerSnapshot, check_size};
use crate::{CoordinatorSignal, Notice, Rider};

/// A cancellation or a revocation, as alternatives under one tag. They must be sent in this order.
pub struct Withdrawal {
    /// For every node that it concerns.
    pub whole: Submission,
    /// For this node alone. The sequencer takes it only if it has passed over the other.
    pub alone: Option<Submission>,
}

impl LedgerSnapshot<'_> {
    pub(crate) fn withdrawal(&self, whole: Submission, alone: Notice) -> Answer<Withdrawal> {
        let alone = match whole.parts.len() {
            1 => None,
            _ => Some(self.note_to_self(alone, &(), whole.expires_at)?),
        };
        let alone = alone.map(|it| Submission { once: whole.once, ..it }.urgent());
        Ok(Withdrawal { whole: whole.urgent(), alone })
    }

    /// One that waits holds its legs back while they cannot be paid for, so that no abort gives that away.
    pub(crate) fn instruction_notice(
        &self,
        side: &Instruction,
        term: Term,
        controls: Controls,
        rider: Option<Rider>,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        // A coordinator [spares its release](crate::matching::MatchState::spares_its_release).
        let is_direct = controls.is_default()
            && rider.as_ref().is_some_and(|it| !it.netting && it.sides.len() > 1);
        let is_ready = !is_direct
            && may_release_at_once(self.db, self.context, side, (term, controls), self.offset)?;
        let (instruction, release) = (side.clone(), is_ready.then(|| self.release()));
        let notice = match rider {
            Some(rider) => {
                let settle_by = term.end();
                Notice::CoordinatedInstruction { instruction, settle_by, controls, release, rider }
            }
            None if controls.is_default() => Notice::Instruction { instruction, term, release },
            None => Notice::ControlledInstruction { instruction, term, controls, release },
        };
        let mut notices = vec![(self.context.me(), notice)];
        if is_ready {
            notices.push(self.contribute(side, (term, controls), rng)?);
        }
        Ok(self.notices(notices, &instruction_subject(&side.party, &side.key), term.end())?)
    }

    pub(crate) fn instruction_tag(&self, party: &Party, key: &TradeKey) -> stream::DedupKey {
        self.dedup_key(&instruction_subject(party, key))
    }

    pub(crate) fn release(&self) -> Release {
        Release { as_of: self.offset, edition: self.context.keyring.roster().edition }
    }

    /// The party's legs, sealed, for the coordinator's node.
    pub(crate) fn contribute(
        &self,
        side: &Instruction,
        terms: (Term, Controls),
        rng: &mut impl CryptoRng,
    ) -> Answer<(MemberId, Notice)> {
        let coordinator = self.context.directory.host(&side.key.submitter)?;
        Ok((coordinator, Notice::Contribution(self.contribution(side, terms, rng)?)))
    }

    pub(crate) fn contribution(
        &self,
        side: &Instruction,
        (term, controls): (Term, Controls),
        rng: &mut impl CryptoRng,
    ) -> Answer<Contribution> {
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        let release = term.retries().then(|| self.release());
        let terms = (term.end(), release, Funding::net_if(controls.net_funding));
        Ok(Contribution::funded(side, terms, keyring, directory, rng)?)
    }

    /// The sequencer takes one such word about a trade in a second.
    pub(crate) fn tell_sides<'a>(
        &self,
        key: &TradeKey,
        parties: impl IntoIterator<Item = &'a Party>,
        word: CoordinatorSignal,
    ) -> Answer<Submission> {
        let notices =
            self.to_hosts(parties, |to| Notice::ToSides { key: key.clone(), to, word })?;
        let moment = match word {
            // It is told again at once if a side instructs just after it.
            CoordinatorSignal::TimeLimit(_) => self.offset.0,
            _ => self.offset.since(Offset::ZERO).as_secs(),
        };
        Ok(self.notices(notices, &("word", key, word, moment), Offset::MAX)?)
    }

    /// A notice for each of these parties' hosts, made from its share of them, and one for this node.
    pub(crate) fn to_hosts<'a>(
        &self,
        parties: impl IntoIterator<Item = &'a Party>,
        notice: impl Fn(BTreeSet<Party>) -> Notice,
    ) -> Answer<Vec<(MemberId, Notice)>> {
        let mut by_host = BTreeMap::from([(self.context.me(), BTreeSet::new())]);
        for party in parties {
            by_host.entry(self.context.directory.host(party)?).or_default().insert(party.clone());
        }
        Ok(by_host.into_iter().map(|(host, to)| (host, notice(to))).collect())
    }

    pub(crate) fn note_to_self(
        &self,
        notice: Notice,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        self.notices([(self.context.me(), notice)], subject, expires_at)
    }

    /// Of all that have the same `subject`, the sequencer takes one in any of its windows.
    pub(crate) fn notices(
        &self,
        notices: impl IntoIterator<Item = (MemberId, Notice)>,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        self.shaped_notices(notices, &Shape::new(), subject, expires_at)
    }

    pub(crate) fn shaped_notices(
        &self,
        notices: impl IntoIterator<Item = (MemberId, Notice)>,
        shape: &Shape,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        let (once, keyring) = (self.dedup_key(subject), &self.context.keyring);
        let (send_by, directory) = (self.send_by(expires_at), &self.context.directory);
        let submission =
            Notice::numbered_submission(notices, shape, once, send_by, keyring, directory);
        check_size(submission.map_err(missing_key)?)
    }
}

/// Rival instructions of one party and id have one subject, so that only one is sequenced.
fn instruction_subject(party: &Party, key: &TradeKey) -> impl serde::Serialize {
    ("instruction", party, key)
}

fn missing_key(_: commit::codec::Malformed) -> Problem {
    Problem::new(Code::Internal, "The registry names a host for which it has no key")
}
