//! Keeps an amendment that is sent several times from taking effect twice, which could undo a later hold.

use ledger::{Amendment, Code, Controls, Offset, Problem};

/// Ties an amendment to the revision that `read` finds, so that `send` may repeat it freely. `read` gives
/// the controls and the deadline. A hold is sent as it is, since nothing may delay it.
pub async fn amend_once<A, R, S>(
    amendment: Amendment,
    read: impl Fn() -> R,
    send: impl Fn(Amendment) -> S,
) -> Result<A, Problem>
where
    R: Future<Output = Result<(Controls, Offset), Problem>>,
    S: Future<Output = Result<A, Problem>>,
{
    if amendment.if_revision.is_some() || amendment.hold == Some(true) {
        return send(amendment).await;
    }
    let mut revision = match read().await {
        Ok((controls, _)) => controls.revision,
        // The replica may lag.
        Err(Problem { code: Code::UnknownInstruction | Code::UnknownOffer, .. }) => 0,
        Err(Problem { code: Code::PermissionDenied, .. }) => return send(amendment).await,
        Err(problem) => return Err(problem),
    };
    loop {
        let conflict = match send(Amendment { if_revision: Some(revision), ..amendment }).await {
            Err(problem) if problem.code == Code::IdConflict => problem,
            answer => return answer,
        };
        // It takes two revisions for an amendment to be made and undone.
        let is_safe = |(controls, settle_by): &(Controls, Offset)| {
            let passed = controls.revision.saturating_sub(revision);
            passed == 1 || passed > 1 && amendment.is_met_by(*controls, *settle_by)
        };
        revision = read().await.ok().filter(is_safe).ok_or(conflict)?.0.revision;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;

    use super::*;

    const RELEASE: Amendment =
        Amendment { hold: Some(false), priority: None, settle_by: None, if_revision: None };
    const HOLD: Amendment = Amendment { hold: Some(true), ..RELEASE };
    const OTHER: Amendment = Amendment { hold: None, ..RELEASE };

    /// Each send is tried twice. Others amend `before` the first try, and `between` it and the second.
    fn release(before: &[Amendment], between: &[Amendment]) -> (Result<(), Code>, bool) {
        let controls = Cell::new(Controls { is_held: true, ..Controls::default() });
        let try_once = |it: Amendment| {
            let passed = it.if_revision.map_or(0, |named| controls.get().revision - named);
            match (passed, it.is_met_by(controls.get(), Offset::MAX)) {
                (0 | 1, true) => {}
                (0, false) => controls.set(it.apply(controls.get())),
                _ => return Err(Code::IdConflict.into()),
            }
            Ok(())
        };
        let others = [before, between].map(Cell::new);
        let send = |it| {
            let [_, answer] = others.each_ref().map(|others| {
                others.take().iter().for_each(|other| controls.set(other.apply(controls.get())));
                try_once(it)
            });
            std::future::ready(answer)
        };
        let answer = amend_once(RELEASE, async || Ok((controls.get(), Offset::MAX)), send);
        (answer.now_or_never().unwrap().map_err(|it| it.code), controls.get().is_held)
    }

    #[test]
    fn a_release_whose_answer_is_lost_does_not_lift_a_later_hold() {
        assert_eq!(release(&[], &[HOLD]), (Err(Code::IdConflict), true));
    }

    #[test]
    fn a_release_succeeds_beside_an_amendment_of_something_else() {
        assert_eq!(release(&[], &[]), (Ok(()), false));
        assert_eq!(release(&[OTHER], &[]), (Ok(()), false));
        assert_eq!(release(&[], &[OTHER]), (Ok(()), false));
    }
}
