//! The one rule for every change of an instruction, an offer or a mandate.
//!
//! **Invariant: a change takes effect at most once, and never over one that its caller had not seen.** The verdict
//! is a function of the request and of stored rows, so no clock and no moment of arrival has a say. It stays true
//! until the change is sequenced, because a change's tag names the last one of its subject, and of all with one tag
//! the log takes one. `models::changes` checks the rule.

use ledger::Offset;

/// What a change says of itself. Every copy of it says the same.
#[derive(Clone, Debug, Default)]
pub struct Tie {
    /// The same change under the same id takes effect once. If it is empty, each call is a change of its own.
    pub id: String,
    /// Its caller had seen all that was sequenced up to this offset.
    pub as_of: Option<Offset>,
}

/// What a change asks of one subject.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub as_of: Option<Offset>,
    pub if_revision: Option<u32>,
    /// It holds or cancels. That succeeds only with a revision, which ends all releases that are on their way.
    pub stops: bool,
    /// It can undo nothing but consent, so it need not have seen anything.
    pub insists: bool,
    /// The subject is already as it asks.
    pub is_met: bool,
}

/// What the store has of that subject.
#[derive(Clone, Copy)]
pub(crate) struct Past {
    /// When it was made or last changed. `None` if it has never existed.
    pub changed_at: Option<Offset>,
    pub revision: u32,
    /// Where the log last went on after giving up history, which may have had any change.
    pub resumed_at: Option<Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Take,
    /// Another change has done its work. It succeeds, and alters nothing.
    Met,
    Conflict,
}

pub(crate) fn judge(asked: Asked, past: Past) -> Verdict {
    let has_seen_all = match asked.as_of {
        _ if asked.insists => true,
        Some(as_of) => past.changed_at.max(past.resumed_at) <= Some(as_of),
        None => asked.if_revision.is_some() || past.changed_at.is_none(),
    };
    let named = asked.if_revision.unwrap_or(past.revision);
    if has_seen_all && named == past.revision {
        Verdict::Take
    } else if !asked.is_met || named > past.revision || asked.stops && !has_seen_all {
        Verdict::Conflict
    } else if asked.stops {
        Verdict::Take
    } else {
        Verdict::Met
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASE: Asked =
        Asked { as_of: None, if_revision: None, stops: false, insists: false, is_met: false };
    const HOLD: Asked = Asked { stops: true, insists: true, ..RELEASE };
    const CHANGED: Past = Past { changed_at: Some(Offset(10)), revision: 2, resumed_at: None };

    fn as_of(offset: u64) -> Asked {
        Asked { as_of: Some(Offset(offset)), ..RELEASE }
    }

    #[test]
    fn consent_is_given_only_by_a_caller_that_has_seen_the_last_change() {
        let never = Past { changed_at: None, revision: 0, resumed_at: None };
        for (asked, past, verdict) in [
            (as_of(10), CHANGED, Verdict::Take),
            (as_of(9), CHANGED, Verdict::Conflict),
            (Asked { is_met: true, ..as_of(9) }, CHANGED, Verdict::Met),
            (as_of(10), Past { resumed_at: Some(Offset(11)), ..CHANGED }, Verdict::Conflict),
            (Asked { if_revision: Some(2), ..RELEASE }, CHANGED, Verdict::Take),
            (Asked { if_revision: Some(2), ..as_of(9) }, CHANGED, Verdict::Conflict),
            (Asked { if_revision: Some(1), ..as_of(10) }, CHANGED, Verdict::Conflict),
            (Asked { is_met: true, stops: true, ..as_of(9) }, CHANGED, Verdict::Conflict),
            (RELEASE, CHANGED, Verdict::Conflict),
            (RELEASE, never, Verdict::Take),
        ] {
            assert_eq!(judge(asked, past), verdict);
        }
    }

    #[test]
    fn only_a_revision_that_its_caller_names_can_stop_a_hold() {
        for (asked, verdict) in [
            (Asked { as_of: Some(Offset(1)), ..HOLD }, Verdict::Take),
            (Asked { if_revision: Some(1), ..HOLD }, Verdict::Conflict),
            (Asked { if_revision: Some(1), is_met: true, ..HOLD }, Verdict::Take),
            (Asked { if_revision: Some(3), is_met: true, ..HOLD }, Verdict::Conflict),
        ] {
            assert_eq!(judge(asked, CHANGED), verdict);
        }
    }
}
