//! A resumed log may have lost any cancellation. These stages never had it, which is the same to them.

use super::*;

fn resume(stage: &mut Stage) {
    stage.resume_log(stage.now().plus(SECOND / 10));
    stage.reopen_accounts();
}

#[test]
fn an_event_pays_nothing_until_it_is_announced_again() {
    for is_filed in [false, true] {
        let mut stage = holders();
        let event = tenth(&stage);
        stage.announce(&event).unwrap();
        if is_filed {
            pass(&mut stage);
        }
        resume(&mut stage);
        stage.fund("registrar", "1000 EUR");
        pass(&mut stage);
        assert!(stage.event("registrar", "registrar/c1").unwrap().is_frozen);
        assert_eq!(held(&stage, "EUR"), [0; 3]);
        assert!(!stage.announce(&event).unwrap().is_frozen);
        pass(&mut stage);
        assert_eq!(held(&stage, "EUR"), [10, 3, 5]);
    }
}

#[test]
fn a_cancellation_that_was_lost_can_be_made_again_unless_payments_had_begun() {
    for (is_filed, refusal) in [(false, None), (true, Some(Code::TooLate))] {
        let mut stage = holders();
        stage.announce(&tenth(&stage)).unwrap();
        if is_filed {
            pass(&mut stage);
        }
        resume(&mut stage);
        pass(&mut stage);
        assert_eq!(stage.cancel_event("registrar/c1").err().map(|it| it.code), refusal);
    }
}
