//! Finds a coordinator's two calls for one trade among those that have arrived together, so that its
//! instruction can take its coordination to the log.
//!
//! Each call is checked and admitted as if it had come alone. The coordination then waits until the instruction
//! has been answered, and goes on as a repeat would. So it sends its own notice if it finds that the log lacks it.

use api::v1::exchange_request::Call;
use ledger::Problem;
use participant::Rider;
use tokio::sync::oneshot;

/// A call's partner must be among this many, since no answer leaves while a call waits for its partner.
const WITHIN_CALLS: usize = 64;

/// Partners have the same coordinator, id and settle-by time. They are equally patient too, since each waits for
/// as long as the other is held.
type Terms = (String, String, u64, bool);

type Handover = (Rider, Release);

pub enum Half {
    Instruction(Carrier),
    Coordination(Carried),
}

pub struct Carrier(oneshot::Receiver<Handover>);

pub struct Carried(oneshot::Sender<Handover>);

/// The coordination's call goes on when this is dropped.
pub struct Release {
    call: Option<oneshot::Sender<bool>>,
    may_have_gone: bool,
}

#[derive(Default)]
pub struct Pairing {
    /// These are the halves for partners that have yet to come.
    open: Vec<(Terms, Half)>,
    calls_while_open: usize,
}

impl Pairing {
    /// While this holds, the owner must not wait for anything without calling [`Self::close`].
    pub fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// The calls that have found no partner go on alone.
    pub fn close(&mut self) {
        self.open.clear();
    }

    pub fn half_for(&mut self, call: &Call, is_patient: bool) -> Option<Half> {
        self.calls_while_open = if self.is_open() { self.calls_while_open + 1 } else { 0 };
        if self.calls_while_open == WITHIN_CALLS {
            self.close();
            return None;
        }
        let (terms, is_instruction) = match call {
            Call::Instruct(it)
                if it.settle_by > 0
                    && it.settle_within_us == 0
                    && !it.wait
                    && it.party == it.coordinator =>
            {
                ((&it.coordinator, &it.trade_id, it.settle_by, is_patient), true)
            }
            Call::Coordinate(it)
                if it.settle_by > 0
                    && it.settle_within_us == 0
                    && it.sides.contains(&it.coordinator) =>
            {
                ((&it.coordinator, &it.trade_id, it.settle_by, is_patient), false)
            }
            _ => return None,
        };
        let is_own = |((coordinator, id, settle_by, is_patient), half): &(Terms, Half)| {
            (coordinator, id, *settle_by, *is_patient) == terms
                && matches!(half, Half::Instruction(_)) == is_instruction
        };
        if let Some(place) = self.open.iter().position(is_own) {
            return Some(self.open.swap_remove(place).1);
        }
        let (handover, pickup) = oneshot::channel();
        let halves = (Half::Instruction(Carrier(pickup)), Half::Coordination(Carried(handover)));
        let (own, other) = if is_instruction { halves } else { (halves.1, halves.0) };
        self.open.push(((terms.0.clone(), terms.1.clone(), terms.2, terms.3), other));
        Some(own)
    }
}

impl Carrier {
    /// Returns `None` if the coordination has been refused or given up. The token must have outlasted the wait.
    pub async fn pick_up(
        self,
        check_token: impl FnOnce() -> Result<(), Problem>,
    ) -> Result<Option<Handover>, Problem> {
        let mut handover = self.0.await.ok();
        check_token()?;
        if let Some((_, release)) = &mut handover {
            release.may_have_gone = true;
        }
        Ok(handover)
    }
}

impl Carried {
    /// Returns whether the coordination may have gone out, once the instruction's call has ended. If it has not,
    /// the token must have outlasted the wait.
    pub async fn ride(
        self,
        rider: Rider,
        check_token: impl FnOnce() -> Result<(), Problem>,
    ) -> Result<bool, Problem> {
        let (call, released) = oneshot::channel();
        let _ = self.0.send((rider, Release { call: Some(call), may_have_gone: false }));
        let may_have_gone = released.await == Ok(true);
        if !may_have_gone {
            check_token()?;
        }
        Ok(may_have_gone)
    }
}

impl Release {
    pub fn tell(mut self, may_have_gone: bool) {
        self.may_have_gone = may_have_gone;
    }
}

impl Drop for Release {
    fn drop(&mut self) {
        let _ = self.call.take().map(|it| it.send(self.may_have_gone));
    }
}

#[cfg(test)]
mod tests {
    use api::v1::{CoordinateRequest, InstructRequest};
    use futures::{FutureExt, TryFutureExt};
    use ledger::Code;

    use super::*;

    type Check = fn() -> Result<(), Problem>;

    const LIVE: Check = || Ok(());
    const REVOKED: Check = || Err(Code::Unauthenticated.into());

    fn coordinate(
        pairing: &mut Pairing,
        token: Check,
    ) -> impl Future<Output = Result<bool, Code>> + Unpin + use<> {
        let (coordinator, trade_id, sides) = ("a".into(), "t".into(), vec!["a".into()]);
        let call =
            CoordinateRequest { coordinator, trade_id, sides, settle_by: 1, ..Default::default() };
        let Some(Half::Coordination(it)) = pairing.half_for(&Call::Coordinate(call), true) else {
            panic!()
        };
        let ride = it.ride(Rider { sides: [].into(), netting: false }, token);
        let mut ride = Box::pin(ride.map_err(|problem| problem.code));
        assert_eq!(ride.as_mut().now_or_never(), None);
        ride
    }

    fn carrier(pairing: &mut Pairing, (id, settle_by, is_patient): (&str, u64, bool)) -> Carrier {
        let [party, coordinator, trade_id] = ["a", "a", id].map(String::from);
        let call =
            InstructRequest { party, coordinator, trade_id, settle_by, ..Default::default() };
        let half = pairing.half_for(&Call::Instruct(call), is_patient);
        let Some(Half::Instruction(it)) = half else { panic!() };
        it
    }

    fn instruct(pairing: &mut Pairing, terms: (&str, u64, bool)) -> Option<Handover> {
        carrier(pairing, terms).pick_up(LIVE).now_or_never()?.unwrap()
    }

    #[test]
    fn a_coordination_rides_on_no_instruction_with_other_terms_and_then_goes_alone() {
        let mut pairing = Pairing::default();
        let ride = coordinate(&mut pairing, LIVE);
        for terms in [("u", 1, true), ("t", 2, true), ("t", 1, false)] {
            assert!(instruct(&mut pairing, terms).is_none(), "{terms:?}");
        }
        pairing.close();
        assert_eq!(ride.now_or_never(), Some(Ok(false)));
    }

    #[test]
    fn a_coordination_is_in_doubt_if_its_instruction_is_given_up_after_taking_it() {
        for token in [LIVE, REVOKED] {
            let mut pairing = Pairing::default();
            let ride = coordinate(&mut pairing, token);
            drop(instruct(&mut pairing, ("t", 1, true)).unwrap());
            assert_eq!((ride.now_or_never(), pairing.is_open()), (Some(Ok(true)), false));
        }
    }

    #[test]
    fn neither_call_goes_on_if_its_token_is_revoked_while_it_waits_for_the_other() {
        let mut pairing = Pairing::default();
        let ride = coordinate(&mut pairing, REVOKED);
        let picked = carrier(&mut pairing, ("t", 1, true)).pick_up(REVOKED).now_or_never().unwrap();
        let codes = [picked.err().map(|it| it.code), ride.now_or_never().unwrap().err()];
        assert_eq!(codes, [Some(Code::Unauthenticated); 2]);
    }
}
