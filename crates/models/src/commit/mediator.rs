//! One replica of the mediator. It keeps no disk, so a restart may cost it every open request.

use super::scenario::{Member, Request, Set};
use super::{Ballot, Commit, Decision, MAX_REQUESTS, Weakening};

/// For each request that it has seen and not decided, who has approved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Mediator([Option<Set>; MAX_REQUESTS]);

impl Mediator {
    pub(super) fn open(&mut self, model: &Commit, number: u8, sent: &Request) -> Option<Decision> {
        let is_addressed =
            sent.recipients() == sent.blinded.confirmers() || model.lacks(Weakening::AnyRecipients);
        let is_vouched = sent.vouched == sent.blinded || model.lacks(Weakening::AnySignature);
        if !is_addressed || !is_vouched {
            return Some(Decision::Abort);
        }
        self.0[usize::from(number)] = Some(Set::EMPTY);
        None
    }

    pub(super) fn count(
        &mut self,
        model: &Commit,
        (number, sent): (u8, &Request),
        voter: Member,
        ballot: Ballot,
    ) -> Option<Decision> {
        let tree = sent.blinded;
        let tally = &mut self.0[usize::from(number)];
        let approved =
            tally.filter(|it| tree.confirmers().has(voter) && !it.has(voter))?.with(voter);
        let approves = matches!(ballot, Ballot::Approve(view)
            if (view.tree == tree || model.lacks(Weakening::AnyVoteRoot))
                && (view.legs == tree.legs_of(voter) || model.lacks(Weakening::AnyVoteLeaves)));
        let decision = match approves {
            true => (approved == tree.confirmers()).then_some(Decision::Commit),
            false if ballot == Ballot::Duplicate && model.lacks(Weakening::TrustDuplicate) => {
                Some(Decision::Duplicate)
            }
            false => Some(Decision::Abort),
        };
        *tally = decision.is_none().then_some(approved);
        decision
    }

    pub(super) fn forget(&mut self, number: u8) {
        self.0[usize::from(number)] = None;
    }
}
