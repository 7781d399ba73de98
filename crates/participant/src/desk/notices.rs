//! From [`Notice`]s to the submission that carries them.

use ledger::{Code, Instruction, Offset, Problem, Term};
use rand::CryptoRng;
use seal::{Contribution, Release};
use stream::{MemberId, Submission};

use super::{Answer, Desk, check_size};
use crate::Notice;
use crate::dossier::lacks;

impl Desk<'_> {
    /// One that waits holds its legs back while they cannot be paid for, so that no abort gives that away.
    pub(super) fn instruction_notice(
        &self,
        side: &Instruction,
        term: Term,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        let release = (term.retries() && lacks(self.db, side)?.is_empty()).then(|| self.release());
        let notice = Notice::Instruction { instruction: side.clone(), term, release };
        let mut notices = vec![(self.context.me(), notice)];
        if release.is_some() || !term.retries() {
            notices.push(self.contribute(side, term, release, rng)?);
        }
        // Rival instructions of one party and id have one subject, so that only one is sequenced.
        Ok(self.notices(notices, &("instruction", &side.party, &side.key), term.end())?)
    }

    pub(super) fn release(&self) -> Release {
        Release { as_of: self.offset, edition: self.context.keyring.roster().edition }
    }

    /// The party's legs, sealed, for the coordinator's node.
    pub(super) fn contribute(
        &self,
        side: &Instruction,
        term: Term,
        release: Option<Release>,
        rng: &mut impl CryptoRng,
    ) -> Answer<(MemberId, Notice)> {
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        let contribution = Contribution::new(side, term.end(), release, keyring, directory, rng)?;
        Ok((directory.host(&side.key.submitter)?, Notice::Contribution(contribution)))
    }

    pub(super) fn note_to_self(
        &self,
        notice: Notice,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        self.notices([(self.context.me(), notice)], subject, expires_at)
    }

    /// Of all that have the same `subject`, the sequencer takes one in any of its windows.
    pub(super) fn notices(
        &self,
        notices: impl IntoIterator<Item = (MemberId, Notice)>,
        subject: &impl serde::Serialize,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        let (once, keyring) = (self.once_tag(subject), &self.context.keyring);
        let submission = Notice::submission(notices, once, self.send_by(expires_at), keyring);
        check_size(submission.map_err(missing_key)?)
    }
}

fn missing_key(_: commit::codec::Malformed) -> Problem {
    Problem::new(Code::Internal, "The registry names a host for which it has no key")
}
