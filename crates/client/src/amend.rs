//! What a change takes along on every try, so that the log can decide on it: an id, and the revision that it follows.

use ledger::{Amendment, Code, Problem};

pub fn new_change_id() -> String {
    rand::random::<u128>().to_string()
}

/// The read of its revision counts against the same quota.
pub(crate) fn counts_with_holds(amendment: Amendment) -> bool {
    api::counts_with_holds(amendment.hold.into(), amendment.settle_by.is_some())
}

/// Ties an amendment to the present `revision`. A hold that names no deadline stays as it is, since nothing may
/// delay or refuse it.
pub(crate) async fn tie(
    amendment: Amendment,
    revision: impl Future<Output = Result<u32, Problem>>,
) -> Result<Amendment, Problem> {
    if amendment.if_revision.is_some()
        || amendment.hold == Some(true) && amendment.settle_by.is_none()
    {
        return Ok(amendment);
    }
    let revision = match revision.await {
        // It may be on its way to the log.
        Err(Problem { code: Code::UnknownInstruction | Code::UnknownOffer, .. }) => 0,
        read => read?,
    };
    Ok(Amendment { if_revision: Some(revision), ..amendment })
}
