//! The node does not serve, so a call that goes on is told that, unless it may have gone out.

use std::future::poll_fn;
use std::sync::Arc;

use api::token::{Claims, Parties, Revocations, id_of};
use api::v1::{CoordinateRequest, InstructRequest, Leg};
use ledger::{Controls, Coordination, Instruction, Term};
use simulator::stage::{Stage, key, legs, member, party};

use super::*;

const SETTLE_BY: u64 = u64::MAX;

fn table(revocations: &Revocations) -> Table {
    let health = tokio::sync::watch::Sender::new(shell::Health::waiting("a test"));
    let service = Service::new(Shared::new(health, std::time::Duration::MAX).into());
    let claims = Claims::new(Parties::All, Parties::All, Duration::from_secs(3600));
    let claims = Arc::new(revocations.watch("token", claims));
    let account = access::Account::default();
    let unsent = Unsent::new(account.clone());
    let opener = service.give_place(claims, account, unsent, Purpose::Ordinary, || 0).unwrap();
    Table::new(service, opener)
}

fn revoke(revocations: &Revocations) {
    revocations.add_listed(&id_of("token").to_string()).unwrap();
}

/// Call 1 is a patient coordination of `t`, and call 2 an instruction with these terms. Returns whether they are partners.
fn take_both(table: &mut Table, (id, settle_by, patient): (&str, u64, bool)) -> bool {
    let coordination = CoordinateRequest {
        coordinator: "a".into(),
        trade_id: "t".into(),
        sides: vec!["a".into(), "b".into()],
        settle_by: SETTLE_BY,
        ..Default::default()
    };
    let [party, coordinator, trade_id] = ["a", "a", id].map(String::from);
    let [sender, receiver, instrument] = ["a", "b", "EUR"].map(String::from);
    let legs = vec![Leg { sender, receiver, instrument, amount: 1, ..Default::default() }];
    let instruction =
        InstructRequest { party, coordinator, trade_id, legs, settle_by, ..Default::default() };
    let calls =
        (1..).zip([(Call::Coordinate(coordination), true), (Call::Instruct(instruction), patient)]);
    let request = |(number, (call, patient))| ExchangeRequest {
        number,
        call: Some(call),
        patient,
        ..Default::default()
    };
    table.take(calls.map(request).collect()).unwrap();
    table.hear(&mut Context::from_waker(std::task::Waker::noop()));
    assert_eq!(table.calls.len(), 2);
    matches!(table.admitted[..], [(Some(_), Some(_))])
}

async fn codes(table: &mut Table, count: usize) -> Vec<String> {
    poll_fn(|context| {
        table.go_on(context);
        if table.answers.len() == count { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    let code = |(response, _): &Answered| match &response.answer {
        Some(Answer::Problem(it)) => it.code.clone(),
        other => panic!("{other:?}"),
    };
    table.answers.iter().map(code).collect()
}

#[tokio::test]
async fn a_coordination_rides_only_on_an_instruction_with_its_id_its_time_and_its_patience() {
    let pairs = |terms| take_both(&mut table(&Revocations::default()), terms);
    assert!(pairs(("t", SETTLE_BY, true)));
    for terms in [("u", SETTLE_BY, true), ("t", SETTLE_BY - 1, true), ("t", SETTLE_BY, false)] {
        assert!(!pairs(terms), "{terms:?}");
    }
}

/// Bug 1395.
#[tokio::test]
async fn neither_call_goes_on_if_its_token_is_revoked_while_it_waits_for_the_other() {
    let revocations = Revocations::default();
    let mut table = table(&revocations);
    take_both(&mut table, ("t", SETTLE_BY, true));
    let [(Some(first), Some(rider))] = &mut table.admitted[..] else { panic!("no pair") };
    (first.admitted, rider.admitted) = (Ok(Admitted::default()), Ok(Admitted::default()));
    revoke(&revocations);
    assert_eq!(codes(&mut table, 2).await, ["UNAUTHENTICATED"; 2]);
}

type Pending = PendingCommand<SubmitCommand>;

const TERM: Term = Term::SettleBy(Offset(3_600_000_000));

fn side() -> Instruction {
    Instruction { party: party("a"), key: key("a/t"), legs: legs("a pays b 1 EUR"), sides: None }
}

/// An instruction that has yet to be polled, and the coordination that it carries. The other side has not instructed.
fn both_roles(waits: bool) -> (Stage, [Pending; 2]) {
    let stage = Stage::default();
    let sides = Coordination { key: key("a/t"), sides: ["a", "b"].map(party).into() };
    let rider = stage.ask(&party("a"), |it| it.coordinate_with(sides, TERM, false)).unwrap();
    let mut carrier =
        stage.ask(&party("a"), |it| it.instruct_with(side(), TERM, Controls::default())).unwrap();
    carrier.carry(rider.as_rider().unwrap());
    let begin = |(it, waits)| PendingCommand::new(SubmitCommand::new(it, waits), Duration::ZERO);
    (stage, [(carrier, false), (rider, waits)].map(begin))
}

/// Returns whether it has its answer.
fn poll(stage: &mut Stage, command: &mut Pending) -> bool {
    let polled = stage.poll_at(member("a"), command, Duration::ZERO).unwrap();
    matches!(polled, participant::Poll::Ready(_))
}

/// Has both calls begin as they would have while the node served. The coordination rides, and has not been polled.
fn begin_both(table: &mut Table, [carrier, rider]: [Pending; 2]) {
    take_both(table, ("t", SETTLE_BY, true));
    let Some((Some(first), Some(second))) = table.admitted.pop() else { panic!("no pair") };
    for (entrant, command, rider) in [(first, carrier, Some(second.id)), (second, rider, None)] {
        let Entrant { id, order, terms, .. } = *entrant;
        let (command, topic) = (Running::Trade(command), table.watcher.hash(&order.topic()));
        table.watcher.watch([(order.topic(), id.0)].into_iter());
        let begun = Begun {
            command,
            terms,
            topic,
            poll_by: None,
            polled_in: 0,
            rider,
            _admitted: Admitted::default(),
        };
        table.calls.get_mut(&id.0).unwrap().state = State::Begun(begun.into());
    }
}

/// Bug 8900.
#[tokio::test]
async fn a_coordination_is_in_doubt_if_its_instruction_is_given_up_after_taking_it() {
    for (has_gone_out, is_revoked, code) in [
        (true, false, "UNAVAILABLE"),
        (true, true, "UNAVAILABLE"),
        (false, false, "NOT_READY"),
        (false, true, "UNAUTHENTICATED"),
    ] {
        let revocations = Revocations::default();
        let mut table = table(&revocations);
        let (mut stage, [mut carrier, rider]) = both_roles(false);
        if has_gone_out {
            poll(&mut stage, &mut carrier);
        }
        assert_eq!(carrier.has_sent_rider(), has_gone_out);
        begin_both(&mut table, [carrier, rider]);
        if is_revoked {
            revoke(&revocations);
        }
        let cancel = Some(Call::Cancel(Default::default()));
        table
            .take(vec![ExchangeRequest { number: 2, call: cancel, ..Default::default() }])
            .unwrap();
        assert_eq!(codes(&mut table, 1).await, [code], "{has_gone_out} {is_revoked}");
    }
}

#[tokio::test]
async fn a_coordination_spares_its_first_poll_only_if_it_is_filed_and_waits_for_the_outcome() {
    for (waits, has_rival, is_spared) in
        [(true, false, true), (false, false, false), (true, true, false)]
    {
        let (mut stage, [mut carrier, rider]) = both_roles(waits);
        if has_rival {
            // The same instruction, without the coordination, is sequenced just ahead of it.
            stage.pause("a");
            let alone = stage.ask(&party("a"), |it| it.instruct(side(), TERM)).unwrap();
            poll(
                &mut stage,
                &mut PendingCommand::new(SubmitCommand::new(alone, false), Duration::ZERO),
            );
        }
        assert!(!poll(&mut stage, &mut carrier) && carrier.has_sent_rider());
        stage.wake("a");
        stage.pass_to(stage.now().plus(Duration::from_millis(1)));
        assert!(poll(&mut stage, &mut carrier));

        let mut table = table(&Revocations::default());
        begin_both(&mut table, [carrier, rider]);
        table.give_up(2);
        assert_eq!(table.due.is_empty(), is_spared, "{waits} {has_rival}");
        assert_eq!(codes(&mut table, 1).await, ["UNAVAILABLE"], "it is polled in the end");
    }
}
