//! As much of a call as the door needs, before anything has been opened or sealed.
//!
//! Under overload most of a busy node's calls are turned away. If each cost as much as one that
//! gets in, the refusals alone would make the rest late.

use commit::codec::encode;
use ledger::{Code, Instruction, Problem};
use rand::CryptoRng;
use seal::Sealed;
use stream::{OnceTag, Outline, Shut, Work};

use crate::Context;

/// A retry is known by its last bytes, which are a cipher's tag. One that is sealed afresh passes
/// for new work here, and is known by its id once it has been opened.
pub fn of_sealed(sealed: &Sealed) -> Option<Outline> {
    let mark = OnceTag(*sealed.parts.last_key_value()?.1.last_chunk()?);
    Some(Outline { recipients: sealed.parts.keys().copied().collect(), mark, work: Work::New })
}

pub fn of_instruction(instruction: &Instruction, context: &Context) -> Option<Outline> {
    let coordinator = context.directory.host(&instruction.key.submitter).ok()?;
    let hash = blake3::hash(&encode(&(&instruction.key, &instruction.party)));
    let mark = OnceTag(*hash.as_bytes().first_chunk()?);
    Some(Outline { recipients: vec![context.me(), coordinator], mark, work: Work::Preparing })
}

/// Which node is to blame is not said: a coordinator's user does not know whom the trade needs.
pub fn refusal(shut: Shut, rng: &mut impl CryptoRng) -> Problem {
    let why = match shut {
        Shut::Silent(_) => "A node that the trade needs is not keeping up",
        Shut::OverQuota(_) => "This member has used up the quota that governance gave it",
        Shut::Overloaded(_) => "The ledger cannot take more now",
    };
    let what = format!("{why}, so this send did not go out");
    Problem::new(code_of(shut), what).retry_after(shut.retry_after(rng))
}

pub fn code_of(shut: Shut) -> Code {
    match shut {
        Shut::Silent(_) => Code::NodeSilent,
        Shut::OverQuota(_) => Code::QuotaExceeded,
        Shut::Overloaded(_) => Code::Overloaded,
    }
}
