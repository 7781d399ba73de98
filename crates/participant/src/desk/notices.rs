//! From [`Notice`]s to the submission that carries them.

use ledger::{Code, Instruction, Offset, Problem};
use rand::CryptoRng;
use seal::Contribution;
use stream::{MemberId, Submission};

use super::{Desk, check_size};
use crate::Notice;

impl Desk<'_> {
    /// The instruction for the party's own node, and its legs, sealed, for the coordinator's.
    pub(super) fn instruction_notice(
        &self,
        instruction: &Instruction,
        expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Result<Submission, Problem> {
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        let contribution = Contribution::new(instruction, expires_at, keyring, directory, rng)?;
        let notices = [
            (keyring.me(), Notice::Instruction { instruction: instruction.clone(), expires_at }),
            (directory.host(&instruction.key.submitter)?, Notice::Contribution(contribution)),
        ];
        self.notices(notices, &(&instruction.key, Some(&instruction.party)), expires_at)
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
