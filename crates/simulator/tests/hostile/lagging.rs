//! What a replica that lags says to a call which leaves the expiry to it.

use std::time::Duration;

use harbourline_simulator::stage::{Stage, member, party, trade};
use ledger::{Code, Outcome, Problem, TradeState};
use participant::{PendingCommand, Poll, SubmitCommand};

use crate::Scene;

const SECOND: Duration = Duration::from_secs(1);

type Call = PendingCommand<SubmitCommand>;

fn call(stage: &Stage) -> Call {
    let (payment, mut rng) = (trade("a/t1", "a pays b 10 EUR"), stage.rng.clone());
    let trade_command =
        stage.ask(&party("a"), |it| it.submit(&payment, it.default_expiry(), &mut rng));
    PendingCommand::new(
        SubmitCommand::new(trade_command.unwrap(), true).with_default_expiry(),
        Duration::ZERO,
    )
}

fn answer(stage: &mut Stage, call: &mut Call, age: u32) -> Result<Option<TradeState>, Problem> {
    Ok(match stage.poll_at(member("a"), call, age * SECOND)? {
        Poll::Ready(answer) => Some(answer.state),
        Poll::Pending(_) => None,
    })
}

/// `a` lags by 40 s, and its twin has just committed the trade. Then `a` takes a retry, and reads past
/// the expiry that it chose, but not as far as the trade.
fn overtaken_by_its_twin() -> (Stage, Call) {
    let mut stage = Scene::new().stage;
    let paused_at = stage.now();
    stage.pause("a");
    stage.pass_to(paused_at.plus(40 * SECOND));
    let mut twin = stage.fork();
    let mut first = call(&twin);
    assert_eq!(answer(&mut twin, &mut first, 0), Ok(None));
    // The twin votes with the same keys.
    stage.steal_keys("a");
    stage.send(member("a"), twin.log.pop().unwrap().submission).unwrap();
    assert_eq!(stage.outcome("b", "a/t1"), Some(Outcome::Committed));

    let mut retry = call(&stage);
    assert_eq!(answer(&mut stage, &mut retry, 0), Ok(None));
    stage.read("a", paused_at.plus(35 * SECOND));
    (stage, retry)
}

#[test]
fn a_replica_that_was_paused_does_not_refuse_what_its_twin_has_committed() {
    let (mut stage, mut retry) = overtaken_by_its_twin();
    assert_eq!(answer(&mut stage, &mut retry, 1).map_err(|it| it.code), Err(Code::Unavailable));
}

#[test]
fn nor_does_one_that_goes_on_lagging_for_as_long_as_the_call_lasts() {
    let (mut stage, mut retry) = overtaken_by_its_twin();
    assert_eq!(answer(&mut stage, &mut retry, 35), Ok(None));
    stage.wake("a");
    let Ok(Some(TradeState::Decided(update))) = answer(&mut stage, &mut retry, 36) else {
        panic!("the retry has no outcome");
    };
    assert_eq!(update.outcome, Outcome::Committed);
}

#[test]
fn a_send_that_never_arrived_is_refused_once_no_earlier_one_can_either() {
    let mut stage = Scene::new().stage;
    stage.delay("a");
    let mut only = call(&stage);
    assert_eq!(answer(&mut stage, &mut only, 0), Ok(None));
    stage.pass_to(stage.now().plus(30 * SECOND));
    stage.let_through("a");
    for age in [29, 30] {
        stage.pass_to(stage.now());
        assert_eq!(answer(&mut stage, &mut only, age), Ok(None));
    }
    stage.pass_to(stage.now());
    assert_eq!(answer(&mut stage, &mut only, 30), Ok(Some(TradeState::Refused)));
}

#[test]
fn overload_lets_no_lagging_replica_refuse_any_sooner() {
    let mut stage = Scene::new().stage;
    let mut retry = call(&stage);
    stage.pace("mint", Some(20));
    (0..62).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 2)));
    assert_eq!(answer(&mut stage, &mut retry, 1).map_err(|it| it.code), Err(Code::Unavailable));
}

#[test]
fn a_paused_node_calls_no_trade_pending_until_it_is_in_the_log() {
    let mut stage = Scene::new().stage;
    stage.pause("a");
    stage.pass_to(stage.now().plus(20 * SECOND));
    let (payment, mut rng) = (trade("a/t1", "a pays b 10 EUR"), stage.rng.clone());
    let expires_at = stage.now().plus(60 * SECOND);
    let trade_command = stage.ask(&party("a"), |it| it.submit(&payment, expires_at, &mut rng));
    let mut call =
        PendingCommand::new(SubmitCommand::new(trade_command.unwrap(), false), Duration::ZERO);
    assert_eq!(answer(&mut stage, &mut call, 0), Ok(None));

    stage.wake("a");
    assert_eq!(stage.outcome("b", "a/t1"), None);
    assert_eq!(answer(&mut stage, &mut call, 1), Ok(None));
    stage.pass_to(stage.now());
    assert!(answer(&mut stage, &mut call, 1).unwrap().is_some());
    assert_eq!(stage.outcome("b", "a/t1"), Some(Outcome::Committed));
}
