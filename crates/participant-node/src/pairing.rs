//! Finds a coordinator's two calls for one trade among those that have arrived together, so that its
//! instruction can take its coordination to the log.
//!
//! Each call is checked and admitted as if it had come alone. The coordination then waits until the instruction
//! has been answered, and goes on as a repeat would. So it sends its own notice if it finds that the log lacks it.

use api::v1::exchange_request::Call;
use participant::Rider;
use tokio::sync::oneshot;

/// A call's partner must be among this many, since no answer leaves while a call waits for its partner.
const WITHIN_CALLS: usize = 64;

/// A coordinator, its id for a trade, and a settle-by time.
type Terms = (String, String, u64);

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

    pub fn half_for(&mut self, call: &Call) -> Option<Half> {
        self.calls_while_open = if self.is_open() { self.calls_while_open + 1 } else { 0 };
        if self.calls_while_open == WITHIN_CALLS {
            self.close();
            return None;
        }
        let (terms, is_instruction) = match call {
            Call::Instruct(it) if it.settle_by > 0 && !it.wait && it.party == it.coordinator => {
                ((&it.coordinator, &it.trade_id, it.settle_by), true)
            }
            Call::Coordinate(it) if it.settle_by > 0 && it.sides.contains(&it.coordinator) => {
                ((&it.coordinator, &it.trade_id, it.settle_by), false)
            }
            _ => return None,
        };
        let is_own = |((coordinator, id, settle_by), half): &(Terms, Half)| {
            (coordinator, id, *settle_by) == terms
                && matches!(half, Half::Instruction(_)) == is_instruction
        };
        if let Some(place) = self.open.iter().position(is_own) {
            return Some(self.open.swap_remove(place).1);
        }
        let (handover, pickup) = oneshot::channel();
        let halves = (Half::Instruction(Carrier(pickup)), Half::Coordination(Carried(handover)));
        let (own, other) = if is_instruction { halves } else { (halves.1, halves.0) };
        self.open.push(((terms.0.clone(), terms.1.clone(), terms.2), other));
        Some(own)
    }
}

impl Carrier {
    /// Returns `None` if the coordination has been refused or given up.
    pub async fn pick_up(self) -> Option<Handover> {
        let (rider, mut release) = self.0.await.ok()?;
        release.may_have_gone = true;
        Some((rider, release))
    }
}

impl Carried {
    /// Returns whether the coordination may have gone out, once the instruction's call has ended.
    pub async fn ride(self, rider: Rider) -> bool {
        let (call, released) = oneshot::channel();
        let _ = self.0.send((rider, Release { call: Some(call), may_have_gone: false }));
        released.await == Ok(true)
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
    use futures::FutureExt;

    use super::*;

    fn coordinate(pairing: &mut Pairing) -> impl Future<Output = bool> + Unpin + use<> {
        let (coordinator, trade_id, sides) = ("a".into(), "t".into(), vec!["a".into()]);
        let call =
            CoordinateRequest { coordinator, trade_id, sides, settle_by: 1, ..Default::default() };
        let Some(Half::Coordination(it)) = pairing.half_for(&Call::Coordinate(call)) else {
            panic!()
        };
        let mut ride = Box::pin(it.ride(Rider { sides: [].into(), netting: false }));
        assert_eq!(ride.as_mut().now_or_never(), None);
        ride
    }

    fn instruct(pairing: &mut Pairing, id: &str, settle_by: u64) -> Option<Handover> {
        let [party, coordinator, trade_id] = ["a", "a", id].map(String::from);
        let call =
            InstructRequest { party, coordinator, trade_id, settle_by, ..Default::default() };
        let Some(Half::Instruction(it)) = pairing.half_for(&Call::Instruct(call)) else { panic!() };
        it.pick_up().now_or_never().flatten()
    }

    #[test]
    fn a_coordination_rides_on_no_instruction_with_other_terms_and_then_goes_alone() {
        let mut pairing = Pairing::default();
        let ride = coordinate(&mut pairing);
        assert!(
            instruct(&mut pairing, "u", 1).is_none() && instruct(&mut pairing, "t", 2).is_none()
        );
        pairing.close();
        assert_eq!(ride.now_or_never(), Some(false));
    }

    #[test]
    fn a_coordination_is_in_doubt_if_its_instruction_is_given_up_after_taking_it() {
        let mut pairing = Pairing::default();
        let ride = coordinate(&mut pairing);
        drop(instruct(&mut pairing, "t", 1).unwrap());
        assert_eq!((ride.now_or_never(), pairing.is_open()), (Some(true), false));
    }
}
