//! What a node may tell a client while it is not [in touch](Touch) with the log.
//!
//! **Invariant: it passes on nothing that it last heard as if that were still so.** The ledger may be idle, the silent
//! member back, and the unknown offer made at the twin. It says `NOT_READY` instead, which sends the client there.

use std::time::Duration;

use ledger::{Code, Problem};
use stream::Touch;

const RETRY_AFTER: Duration = Duration::from_millis(200);

pub fn out_of_touch() -> Problem {
    let what = "The node is waiting for the log, from which it hears nothing";
    Problem::new(Code::NotReady, what).retry_after(RETRY_AFTER)
}

/// What may be said in place of `problem`. None of those that it replaces leaves a send on its way.
pub fn sayable(problem: Problem, touch: impl FnOnce() -> Touch) -> Problem {
    let may_be_outdated = matches!(
        problem.code,
        Code::Overloaded
            | Code::NodeSilent
            | Code::QuotaExceeded
            | Code::NotCommitted
            | Code::UnknownInstruction
            | Code::UnknownOffer
            | Code::UnknownEvent
    );
    if may_be_outdated && touch() != Touch::Close { out_of_touch() } else { problem }
}
