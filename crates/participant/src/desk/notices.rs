//! From [`Notice`]s to the submission that carries them.

use ledger::{Code, Instruction, Offset, Problem};
use rand::CryptoRng;
use seal::Contribution;
use stream::{MemberId, Submission};

use super::{Answer, Desk, check_size};
use crate::Notice;
use crate::schema::INSTRUCTIONS;

impl Desk<'_> {
    /// The instruction for the party's own node, and its legs, sealed, for the coordinator's.
    pub(super) fn instruction_notice(
        &self,
        instruction: &Instruction,
        expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        let contribution = Contribution::new(instruction, expires_at, keyring, directory, rng)?;
        let notices = [
            (keyring.me(), Notice::Instruction { instruction: instruction.clone(), expires_at }),
            (directory.host(&instruction.key.submitter)?, Notice::Contribution(contribution)),
        ];
        Ok(self.notices(notices, &self.subject_of(instruction)?, expires_at)?)
    }

    /// Rival instructions of one party and id have one subject, so that only one is sequenced. Those
    /// that follow a lapsed one have another, or they would have to wait out the sequencer's window.
    pub(super) fn subject_of(&self, instruction: &Instruction) -> Answer<impl serde::Serialize> {
        let case = (instruction.party.clone(), instruction.key.clone());
        let lapsed_at = INSTRUCTIONS.get(self.db, &case)?.map(|earlier| earlier.term.end());
        Ok((case, lapsed_at))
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
