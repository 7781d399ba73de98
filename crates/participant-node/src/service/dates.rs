//! The dates that calls give.

use std::sync::Arc;

use ledger::{Controls, Problem, Term};

use crate::service::Caller;
use crate::shared::Shared;

/// With the offsets of its dates. A replica that lags may not know of a day or of a first call, so it catches up
/// before it would refuse a date.
pub async fn resolve(
    shared: &Arc<Shared>,
    caller: &Caller,
    term: Term,
    controls: Controls,
) -> Result<(Term, Controls), Problem> {
    if controls.settle_on.or(controls.until.date()).is_none() {
        return Ok((term, controls));
    }
    let look = || {
        shared.ask(|snapshot| {
            let (term, controls) = snapshot.resolved(term, controls);
            let is_sound = snapshot.offset() < term.end()
                && snapshot.check_new_times(&controls, term.end()).is_ok();
            Ok(((term, controls), is_sound))
        })
    };
    if let (resolved, true) = look()? {
        return Ok(resolved);
    }
    Box::pin(caller.while_live(shared.catch_up())).await?;
    Ok(look()?.0)
}
