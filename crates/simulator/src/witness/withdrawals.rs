//! When a node may take back all of its parties' consent after a loss of the log, and what that may cancel.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ledger::TradeKey;
use stream::MemberId;

use crate::dice::millis;
use crate::environment::{Checked, require};

/// As the manual has it.
const WAIT_FOR_A_TWIN: Duration = millis(20_000);

#[derive(Default)]
pub struct Withdrawals {
    without_retractions: BTreeSet<MemberId>,
    /// A member of which a listed twin stays away after the last disaster, and for what time.
    absence: Option<(MemberId, Range<Duration>)>,
    made_by: BTreeSet<MemberId>,
    /// The trades that were open at a node when it withdrew.
    open_trades: BTreeSet<TradeKey>,
}

impl Withdrawals {
    pub fn note_lost_retractions(&mut self, member: MemberId) {
        self.without_retractions.insert(member);
    }

    pub fn note_disaster(&mut self, absent_twin: Option<MemberId>, now: Duration) {
        self.absence = absent_twin.map(|member| (member, now..Duration::MAX));
    }

    pub fn note_return_of_the_twin(&mut self, now: Duration) {
        self.absence.iter_mut().for_each(|(_, away)| away.end = now);
    }

    /// The member withdraws now, while its parties have instructions for these `open` trades.
    pub fn judge(&mut self, member: MemberId, open: Vec<TradeKey>, now: Duration) -> Checked {
        let has_waited = self.absence.as_ref().is_some_and(|(of, away)| {
            *of == member && away.start + WAIT_FOR_A_TWIN <= now.min(away.end)
        });
        require!(
            has_waited || self.without_retractions.contains(&member),
            "{member} takes back all consent, though it has its retractions and its twin"
        );
        self.made_by.insert(member);
        self.open_trades.extend(open);
        Ok(())
    }

    /// Whether the member has withdrawn, or has had to.
    pub fn include(&self, member: MemberId) -> bool {
        self.made_by.contains(&member) || self.without_retractions.contains(&member)
    }

    pub fn may_have_cancelled(&self, key: &TradeKey) -> bool {
        self.open_trades.contains(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: MemberId = MemberId::FIRST_PARTICIPANT;

    #[test]
    fn only_a_twin_that_was_away_for_the_whole_wait_excuses_a_withdrawal() {
        for (back_ms, now_ms, is_excused) in [
            (None, 19_999, false),
            (None, 20_000, true),
            (Some(19_999), 30_000, false),
            (Some(20_000), 30_000, true),
        ] {
            let mut withdrawals = Withdrawals::default();
            withdrawals.note_disaster(Some(MEMBER), Duration::ZERO);
            back_ms.into_iter().for_each(|it| withdrawals.note_return_of_the_twin(millis(it)));
            assert_eq!(withdrawals.judge(MEMBER, Vec::new(), millis(now_ms)).is_ok(), is_excused);
        }
    }

    #[test]
    fn one_withdrawal_does_not_excuse_another_after_the_next_disaster() {
        let mut withdrawals = Withdrawals::default();
        withdrawals.note_disaster(Some(MEMBER), Duration::ZERO);
        assert!(withdrawals.judge(MEMBER, Vec::new(), WAIT_FOR_A_TWIN).is_ok());
        withdrawals.note_disaster(None, 2 * WAIT_FOR_A_TWIN);
        assert!(withdrawals.judge(MEMBER, Vec::new(), 4 * WAIT_FOR_A_TWIN).is_err());
    }
}
