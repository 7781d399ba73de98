//! Making an offer, and changing it by compare-and-set: a change that another overtakes is made again.

use std::time::Duration;

use ledger::{
    Amendment, Code, Deadline, InstructionState, Offer, OfferStatus, Offset, Party, Problem,
    Reference,
};
use rand::CryptoRng;
use stream::{Class, Work};

use super::{Command, Node, ReadBarrier, Step};
use crate::offer_notice::OfferChange;
use crate::snapshot::Withdrawal;
use crate::snapshot::queries::offers::unknown;
use crate::snapshot::submissions::admission;
use crate::snapshot::submissions::amend::check_revision;
use crate::state::schema::OfferRecord;
use crate::{CallError, LedgerSnapshot, Topic};

pub struct MakeOffer {
    offer: Offer,
    /// Whether the call is answered only once the offer has ended, and not once it is in the log.
    waits: bool,
    /// Until the node has read past this, what was last sent may yet be sequenced.
    sent_until: Option<Offset>,
}

impl MakeOffer {
    pub fn new(offer: Offer, waits: bool) -> Self {
        Self { offer: offer.as_filed(), waits, sent_until: None }
    }

    /// A repeat gives the offer as it was made, or as it stands now.
    fn check_repeats(given: Offer, record: &OfferRecord) -> Result<(), Problem> {
        let (settle_by, controls) = record.made_with;
        let controls =
            ledger::Controls { settle_from: record.offer.controls.settle_from, ..controls };
        let made = Offer { settle_by, controls, ..record.offer.clone() };
        if given == made || given == record.offer.as_filed() {
            return Ok(());
        }
        if (Offer { settle_by, ..given }) != made {
            let message = "The reference is taken by an offer with other terms. To retry, give the \
                           same terms. Take a new reference only for another trade.";
            return Err(Problem { message: message.into(), ..Code::IdConflict.into() });
        }
        if record.state.is_final() {
            return Ok(());
        }
        let message = format!(
            "The offer was made with the settle-by time {settle_by}. To retry, give that time. To \
             change it, amend the offer."
        );
        let standing_deadline = Some(Deadline { at: settle_by, given_at: record.made_at });
        Err(Problem { message, standing_deadline, ..Code::IdConflict.into() })
    }
}

impl Command for MakeOffer {
    type Answer = OfferStatus;

    fn topic(&self) -> Topic {
        Topic::Offer(self.offer.terms.party.clone(), self.offer.reference.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent_until.is_some()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<OfferStatus>, Problem> {
        let offer = &self.offer;
        let (step, send) = node.ask(|snapshot| {
            let waiting = Step::WaitingAt(snapshot.offset());
            if let Some((key, record)) =
                snapshot.find_offer(&offer.terms.party, &offer.reference)?
            {
                Self::check_repeats(snapshot.with_dates_of(&record, offer)?, &record)?;
                return Ok(match self.waits && !record.state.is_final() {
                    true => (waiting, None),
                    false => (Step::Done(snapshot.describe_offer(&key, record, &|_| false)?), None),
                });
            }
            snapshot.check_offer(offer)?;
            if offer.settle_by <= snapshot.offset() {
                let message = "The offer was not in the log by its settle-by time. Make it again \
                               with a later one.";
                return Err(Problem { message: message.into(), ..Code::Expired.into() }.into());
            }
            let is_on_its_way = self.sent_until.is_some_and(|until| snapshot.offset() < until);
            if !is_on_its_way && !offer.terms.delivers() {
                snapshot.check_backlog(offer.settle_by, rng)?;
            }
            Ok((waiting, (!is_on_its_way).then(|| snapshot.offer_notice(offer, rng)).transpose()?))
        })?;
        if let Some(submission) = send {
            self.sent_until = None;
            if let Err(shut) = node.admit(&submission, admission::work_of_offer(offer)) {
                let held = shut.hold_for(age, rng).map(Step::Held);
                return held.ok_or_else(|| admission::refusal(shut, rng));
            }
            let expires_at = submission.expires_at;
            node.send(submission)?;
            self.sent_until = Some(expires_at);
        }
        Ok(step)
    }
}

/// A replica that lags may not have read the offer, or may see a hold that its twin has lifted. So it
/// answers only once it has read the change itself, or a read barrier.
pub struct ChangeOffer {
    party: Party,
    reference: Reference,
    amendment: Amendment,
    cancels: bool,
    /// The revision that the last send follows, and until when it may be sequenced.
    sent: Option<(u32, Offset)>,
    barrier: ReadBarrier,
    is_fresh: bool,
}

impl ChangeOffer {
    pub fn amend(party: Party, reference: Reference, amendment: Amendment) -> Self {
        let barrier = ReadBarrier::default();
        Self { party, reference, amendment, cancels: false, sent: None, barrier, is_fresh: false }
    }

    /// It answers once the offer is cancelled, or is on hold with the request and has no attempt in flight.
    pub fn cancel(party: Party, reference: Reference) -> Self {
        Self { cancels: true, ..Self::amend(party, reference, Amendment::default()) }
    }

    fn look(&self, snapshot: &LedgerSnapshot, nonce: u64) -> Result<Changing, CallError> {
        use InstructionState as State;
        let found = snapshot.find_offer(&self.party, &self.reference)?;
        let (key, record) = found.ok_or_else(|| unknown(&self.party))?;
        let status = snapshot.describe_offer(&key, record.clone(), &|_| false)?;
        let change = OfferChange::new(&record, &self.amendment, self.cancels);
        let stops = self.cancels || self.amendment.hold == Some(true);
        let is_too_late = match status.state {
            State::Cancelled | State::Expired | State::OVERLOADED if self.cancels => {
                return Ok(Changing::Done(status.into()));
            }
            State::Settled | State::Failed(_) if stops => true,
            state => state.is_final() && change.is_some(),
        };
        if is_too_late {
            let message = format!("The offer is {}, and stays so.", status.state.as_str());
            return Err(Problem { message, ..Code::TooLate.into() }.into());
        }
        let (revision, offset) = (status.controls.revision, snapshot.offset());
        let sent_for = self.sent.map(|it| it.0);
        // As for an instruction, the revision may be this call's own, if its deadline passed on the way.
        if change.is_some() && status.settle_by <= offset {
            return Ok(Changing::Waits);
        }
        check_revision(revision, &self.amendment, change.is_none())?;
        Ok(match change {
            None if stops && status.state == State::InFlight => Changing::Waits,
            None => Changing::Done(status.into()),
            Some(_) if self.sent.is_some_and(|it| it.0 == revision && offset < it.1) => {
                Changing::Waits
            }
            Some(_)
                if !stops && self.barrier.was_carrier_undone(sent_for, revision, snapshot)? =>
            {
                Changing::Done(status.into())
            }
            Some(change) if change.settle_by <= offset => {
                let what = "The new `settle_by` has passed. To end the offer now, cancel it";
                return Err(Problem::new(Code::InvalidRequest, what).into());
            }
            Some(change) => {
                // A date may have moved beyond the deadline, and that must not block a hold.
                if change.settle_by != status.settle_by {
                    status.controls.check_settle_by(change.settle_by)?;
                }
                Changing::Send(snapshot.offer_change(&key, &record, change, Some(nonce))?, revision)
            }
        })
    }
}

enum Changing {
    Done(Box<OfferStatus>),
    /// It is for the offer at this revision.
    Send(Withdrawal, u32),
    Waits,
}

impl Command for ChangeOffer {
    type Answer = OfferStatus;

    fn topic(&self) -> Topic {
        Topic::Offer(self.party.clone(), self.reference.clone())
    }

    fn was_sent(&self) -> bool {
        self.barrier.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<OfferStatus>, Problem> {
        let nonce = self.barrier.carried_nonce(rng);
        let (found, offset, is_fresh) = node.ask(|snapshot| {
            snapshot.check_hosts(&self.party)?;
            let found = match self.look(snapshot, nonce) {
                Err(CallError::Problem(problem)) => Err(problem),
                found => Ok(found?),
            };
            Ok((found, snapshot.offset(), self.barrier.has_passed(snapshot)?))
        })?;
        self.is_fresh |= is_fresh;
        match found {
            Ok(Changing::Done(status)) if self.is_fresh || status.state.is_final() => {
                return Ok(Step::Done(*status));
            }
            Err(problem) if self.is_fresh || problem.code == Code::TooLate => return Err(problem),
            Ok(Changing::Done(_)) | Err(_) => {
                let tag = node.ask(|it| Ok(it.offer_tag(&self.party, &self.reference)))?;
                if !node.is_sending(tag) {
                    self.barrier.send_if_due(offset, node, rng)?;
                }
            }
            Ok(Changing::Send(Withdrawal { whole, alone }, revision)) => {
                // A refusal would say that no earlier send can still be sequenced.
                if whole.class != Class::Urgent && !self.was_sent() {
                    node.admit(&whole, Work::Unpaced).map_err(|it| admission::refusal(it, rng))?;
                }
                let until = whole.expires_at;
                node.send(whole)?;
                self.sent = Some((revision, until));
                self.barrier.was_carried(offset);
                alone.map_or(Ok(()), |it| node.send(it))?;
            }
            Ok(Changing::Waits) => {}
        }
        Ok(Step::WaitingAt(offset))
    }
}
