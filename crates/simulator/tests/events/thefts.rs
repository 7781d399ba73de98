//! What a thief has announced with an issuer's keys or token looks like any other event.

use super::*;

#[test]
fn after_a_rotation_an_issuer_ends_the_unpaid_payments_of_an_earlier_event() {
    for windows in [None, Some(1)] {
        base::Scale { windows, ..base::Scale::USUAL }.during(|| {
            let mut stage = holders();
            stage.fund("registrar", "3 EUR");
            stage.announce(&tenth(&stage)).unwrap();
            pass(&mut stage);
            assert_eq!(stage.cancel_event("registrar/c1").unwrap_err().code, Code::TooLate);
            stage.rotate_keys("a");
            assert_eq!(stage.cancel_event("registrar/c1").unwrap_err().code, Code::TooLate);
            stage.rotate_keys("registrar");
            stage.cancel_event("registrar/c1").unwrap();
            stage.fund("registrar", "1000 EUR");
            pass(&mut stage);
            assert_eq!(held(&stage, "EUR"), [0, 3, 0]);
            let askers = ["registrar", "a", "b"];
            let shown = askers.map(|it| sums(&stage, it, "registrar/c1"));
            assert_eq!(shown, [(3, 3, 0), (3, 3, 0), (0, 0, 0)]);
            assert!(askers.iter().all(|it| open(&stage, it).is_empty()));
        });
    }
}

#[test]
fn a_rotation_undoes_no_event_that_is_paid_or_was_announced_after_its_overlap() {
    let mut stage = holders();
    stage.fund("registrar", "18 EUR");
    stage.announce(&tenth(&stage)).unwrap();
    pass(&mut stage);
    stage.rotate_keys("registrar");
    stage.pass_to(stage.now().plus(*seal::Change::OVERLAPS.start() + SECOND));
    stage.announce(&coupon("registrar/c2", "GILT", "1/10", [stage.now(); 2])).unwrap();
    pass(&mut stage);
    for name in ["registrar/c1", "registrar/c2"] {
        assert_eq!(stage.cancel_event(name).unwrap_err().code, Code::TooLate);
    }
}
