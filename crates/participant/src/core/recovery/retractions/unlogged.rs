//! Retractions that the log never sees, because what they take back has already ended without settling.
//!
//! That end may rest on another party's word, and be lost with the log. So the node that answers the call
//! keeps the retraction as if it had read it at that offset.

use ledger::{Amendment, Controls, InstructionState, Party, Reference, TradeKey};

use super::{Consent, OFFER_ENDED, Retraction};
use crate::{CallError, LedgerSnapshot};

type Unlogged = Result<Option<Retraction>, CallError>;

impl Retraction {
    /// For a call that has asked for this `amendment`, or else to cancel, and has its answer.
    pub fn of_ended_instruction(
        snapshot: &LedgerSnapshot,
        party: &Party,
        key: &TradeKey,
        amendment: Option<Amendment>,
    ) -> Unlogged {
        let status = snapshot.instruction(party, key, &|_| false)?;
        let of = match amendment {
            None => Some(Consent::Instruction(key.clone())),
            Some(it) => {
                restrictive_part(it, status.controls).map(|it| Consent::Restricted(key.clone(), it))
            }
        };
        Ok(Self::unless_logged(snapshot, party, status.state, of))
    }

    /// The same for an offer.
    pub fn of_ended_offer(
        snapshot: &LedgerSnapshot,
        party: &Party,
        reference: &Reference,
        amendment: Option<Amendment>,
    ) -> Unlogged {
        let status = snapshot.offer(party, reference, &|_| false)?;
        let change = match amendment {
            None => Some(OFFER_ENDED),
            Some(it) => restrictive_part(it, status.controls).map(|it| (it, false)),
        };
        let of = change.map(|it| Consent::Offer(reference.clone(), it));
        Ok(Self::unless_logged(snapshot, party, status.state, of))
    }

    fn unless_logged(
        snapshot: &LedgerSnapshot,
        party: &Party,
        state: InstructionState,
        of: Option<Consent>,
    ) -> Option<Self> {
        let has_lapsed = state.is_final()
            && !matches!(state, InstructionState::Settled | InstructionState::Cancelled);
        of.filter(|_| has_lapsed).map(|of| Self { at: snapshot.offset(), party: party.clone(), of })
    }
}

/// Whether its deadline is an earlier one is judged when it is repeated.
fn restrictive_part(
    Amendment { hold, settle_by, .. }: Amendment,
    of: Controls,
) -> Option<Amendment> {
    let part = Amendment { hold: hold.filter(|it| *it), settle_by, ..Amendment::default() };
    let if_revision = Some(part.apply(of).revision);
    (part != Amendment::default()).then_some(Amendment { if_revision, ..part })
}
