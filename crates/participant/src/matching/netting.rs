//! What a node has yet to say, so that all can learn [whether a trade may be netted](crate::state::schema::NettingConsent).

use base::version::Feature;

use crate::Context;
use crate::matching::MatchState;

impl MatchState {
    /// Whether its allegements tell the coordinator that it allows netting.
    pub fn opts_in(&self, context: &Context) -> bool {
        self.life.allows_netting()
            && self.case.0 != self.case.1.submitter
            && context.protocol().allows(Feature::NettingConsent)
    }

    /// Its last allegement may be from before the upgrade.
    pub(super) fn owes_opt_in(&self, context: &Context) -> bool {
        self.opts_in(context) && !self.consent.opted_in.contains(&self.case.0)
    }

    pub(super) fn owes_consent(&self) -> bool {
        let has_opted_in =
            |side: &ledger::Party| *side == self.case.0 || self.consent.opted_in.contains(side);
        !self.consent.is_unanimous
            && !self.consent.opted_in.is_empty()
            && self.life.coordinates.as_ref().is_some_and(|sides| sides.iter().all(has_opted_in))
    }
}
