//! Cancelling an instruction. The log's order decides between a cancellation and a request.

use std::collections::BTreeSet;

use ledger::{Code, InstructionState, InstructionStatus, Offset, Party, Problem, TradeKey};
use seal::compact;
use stream::Submission;

use crate::Notice;
use crate::matching::MatchState;
use crate::notice::Shape;
use crate::snapshot::{Answer, LedgerSnapshot, Withdrawal};
use crate::state::schema::BARRIERS;

/// No amendment is longer, nor a side's record without its legs.
const BARE_NOTICE_BYTES: usize = 192;

pub enum Cancelling {
    /// The instruction can never settle.
    Done(Box<InstructionStatus>),
    /// It may be sent any number of times.
    Send(Withdrawal),
    /// The cancellation came during an attempt. It holds if that aborts.
    AwaitsOutcome,
    /// The party has no such instruction, and this keeps it so.
    Close(Submission),
}

impl LedgerSnapshot<'_> {
    /// Call this at first, and whenever the trade has been touched, until it is done or fails.
    pub(crate) fn cancel(&self, party: &Party, key: &TradeKey) -> Answer<Cancelling> {
        self.check_hosts(party)?;
        let match_state = MatchState::read(self.db, &(party.clone(), key.clone()))?;
        let Some(match_state) = match_state.filter(|it| !it.life.is_closure()) else {
            return self.closure(party, key).map(Cancelling::Close);
        };
        match_state.check_is_the_partys_own()?;
        let life = &match_state.life;
        Ok(match self.fate(life)? {
            Some(
                InstructionState::Cancelled
                | InstructionState::Expired
                | InstructionState::OVERLOADED,
            ) => Cancelling::Done(self.instruction(party, key, &|_| false)?.into()),
            fate @ (None | Some(InstructionState::InFlight))
                if fate.is_none() || life.is_cancelling || life.term.retries() =>
            {
                match life.is_cancelling || life.term.end() <= self.offset {
                    true => Cancelling::AwaitsOutcome,
                    false => Cancelling::Send(self.cancellation(&match_state)?),
                }
            }
            _ => {
                let what = format!("The instruction is {}", life.state.as_str());
                return Err(Problem::new(Code::TooLate, what).into());
            }
        })
    }

    pub(crate) fn barrier(&self, nonce: u64, key: Option<TradeKey>) -> Answer<Submission> {
        let notice = Notice::Barrier { nonce, key };
        Ok(self.note_to_self(notice, &("barrier", nonce, self.offset), Offset::MAX)?)
    }

    pub(crate) fn has_passed_barrier(&self, nonce: u64) -> Answer<bool> {
        Ok(BARRIERS.get(self.db, &())?.is_some_and(|nonces| nonces.contains(&nonce)))
    }

    pub(crate) fn cancellation(&self, match_state: &MatchState) -> Answer<Withdrawal> {
        let ((party, key), term) = (&match_state.case, match_state.life.term);
        let told = self.told_of_cancellation(match_state);
        let to = told.clone();
        let alone = Notice::CancelledAlone { from: party.clone(), key: key.clone(), term, to };
        let notices = self.cancelled_record(match_state, &told)?;
        let (shape, subject) =
            (self.cancellation_shape(match_state)?, ("cancellation", key, party));
        self.withdrawal(self.shaped_notices(notices, &shape, &subject, term.end())?, alone)
    }

    fn told_of_cancellation(&self, match_state: &MatchState) -> BTreeSet<Party> {
        let needed = match_state.needed(self.context).into_iter().cloned();
        needed.chain(match_state.issuers(self.context)).collect()
    }

    /// A new deadline has it too, be that earlier or later. So it has room for the side's open record.
    pub(super) fn cancellation_shape(&self, match_state: &MatchState) -> Answer<Shape> {
        let directory = &self.context.directory;
        let mut shape = Shape::from([(self.context.me(), 2 * BARE_NOTICE_BYTES)]);
        for party in self.told_of_cancellation(match_state) {
            let legs = match_state.side.as_ref().map(|it| it.legs_with(&party));
            *shape.entry(directory.host(&party)?).or_default() +=
                BARE_NOTICE_BYTES + compact::write(&legs, directory).len();
        }
        Ok(shape)
    }
}
