//! What a coordinator has yet to say, so that all can learn [whether a trade may be netted](crate::state::schema::NettingConsent).

use crate::matching::MatchState;

impl MatchState {
    pub(super) fn owes_consent(&self) -> bool {
        let mut sides = self.life.coordinates.iter().flatten().filter(|it| **it != self.case.0);
        let has_opted_in = |side| {
            self.heard.get(side).and_then(|it| it.recorded).is_some_and(|it| it.allows_netting)
        };
        self.life.allows_netting()
            && !self.is_unanimous
            && self.life.coordinates.is_some()
            && sides.all(has_opted_in)
    }
}
