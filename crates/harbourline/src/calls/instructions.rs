//! Instructions and allegements, as text for people and as JSON for scripts.

use ledger::{
    Allegement, Attempt, Code, Controls, InstructionChange, InstructionState, InstructionStatus,
    Obstacle, Outcome, Priority, Term, TradeId,
};
use serde_json::{Value, json};

use super::quantities::Quantities;
use super::render::{date, leg_json, legs_text, outcome_name};
use crate::output::table;

pub fn list_text(instructions: &[InstructionStatus]) -> String {
    let mut rows = table(["coordinator", "id", "state", "attempts", "waiting for"]);
    for it in instructions {
        rows.add_row([
            it.key.submitter.to_string(),
            it.key.id.to_string(),
            state_text(it.state) + if it.is_failing { ", failing" } else { "" },
            it.attempts.len().to_string(),
            waiting_text(it),
        ]);
    }
    rows.to_string()
}

pub async fn status_text(status: &InstructionStatus, client: &client::Client) -> String {
    let alleged = status.allegements.iter().flat_map(|it| &it.legs);
    let quantities = &Quantities::of_legs(client, status.legs.iter().chain(alleged)).await;
    let InstructionStatus { key, offset, .. } = status;
    let state = state_text(status.state);
    let mut lines = vec![format!(
        "Instruction {} of {} is {state}, as of offset {offset}.",
        key.id, key.submitter
    )];
    if !status.state.is_final() {
        let waiting = Some(waiting_text(status)).filter(|text| !text.is_empty());
        lines.extend(waiting.map(|text| format!("It is waiting for {text}.")));
        lines.extend(status.term.map(|term| format!("It stands {}.", term_text(term))));
        let Controls { settle_from, priority, revision, .. } = status.controls;
        lines.extend(settle_from.map(|from| format!("It may settle from {}.", date(from))));
        lines.extend(status.is_failing.then(|| "It is failing: it has missed a cut-off.".into()));
        lines.extend(
            (priority != Priority::Unspecified).then(|| format!("Its priority is {priority}.")),
        );
        lines.extend(status.controls.netting.then(|| "It may be netted.".into()));
        lines.extend((revision > 0).then(|| format!("Its revision is {revision}.")));
    }
    if !status.legs.is_empty() {
        lines.push(legs_text(&status.legs, quantities));
    }
    if !status.sides.is_empty() {
        let sides = Vec::from_iter(status.sides.iter().map(ToString::to_string));
        lines.push(format!("Its sides are {}.", sides.join(", ")));
    }
    lines.extend(status.allegements.iter().map(|it| allegement_text(it, quantities)));
    lines.extend((1..).zip(&status.attempts).map(|(number, attempt)| match attempt.outcome {
        None => format!("Attempt {number} is in flight."),
        Some((Outcome::Committed, at)) => format!("Attempt {number} committed at offset {at}."),
        Some((Outcome::Aborted(code), at)) => {
            format!("Attempt {number} aborted ({code}) at offset {at}.")
        }
    }));
    lines.join("\n")
}

pub fn change_text(
    InstructionChange { offset, key, state, waiting_for }: &InstructionChange,
) -> String {
    let what = format!(
        "Instruction {} of {} is {} at offset {offset}",
        key.id,
        key.submitter,
        state_text(*state)
    );
    match waiting_for.is_empty() {
        true => format!("{what}."),
        false => format!("{what}, waiting for {}.", obstacles_text(waiting_for)),
    }
}

pub fn allegement_text(
    Allegement {
        key,
        from,
        legs,
        omits_legs,
        term,
        settle_from,
        is_held,
        names_sides,
        is_withdrawn,
        ..
    }: &Allegement,
    quantities: &Quantities,
) -> String {
    let what = format!("{} of {}", key.id, key.submitter);
    let from_date = settle_from.map(|it| format!(", not before {}", date(it))).unwrap_or_default();
    let terms = term_text(*term)
        + &from_date
        + if *is_held { ", on hold" } else { "" }
        + if *names_sides { ", naming its sides" } else { "" };
    if *is_withdrawn {
        format!("{from} has cancelled {what}.")
    } else if *omits_legs {
        format!("{from} has instructed {what}, {terms}. This node has no room to show its legs.")
    } else if legs.is_empty() {
        format!("{from} has instructed {what}, {terms}.")
    } else {
        format!("{from} has instructed {what}, {terms}:\n{}", legs_text(legs, quantities))
    }
}

pub fn state_text(state: InstructionState) -> String {
    match state {
        InstructionState::Failed(code) => format!("failed ({code})"),
        state => state.as_str().to_owned(),
    }
}

fn waiting_text(status: &InstructionStatus) -> String {
    if status.state == InstructionState::Alleged {
        return format!("{} itself", status.party);
    }
    obstacles_text(&status.waiting_for)
}

pub fn obstacles_text(obstacles: &[Obstacle]) -> String {
    Vec::from_iter(obstacles.iter().map(Obstacle::to_string)).join("; ")
}

fn term_text(term: Term) -> String {
    match term {
        Term::Once(end) => format!("for one trade by {}", date(end)),
        Term::SettleBy(end) => format!("to settle by {}", date(end)),
    }
}

pub fn status_json(status: &InstructionStatus) -> Value {
    let (state, code) = state_json(status.state);
    let (expires_at, settle_by) = term_json(status.term);
    json!({
        "offset": status.offset,
        "coordinator": status.key.submitter,
        "trade_id": status.key.id,
        "state": state,
        "code": code,
        "legs": Value::from_iter(status.legs.iter().map(leg_json)),
        "sides": status.sides,
        "expires_at": expires_at,
        "settle_by": settle_by,
        "settle_from": status.controls.settle_from,
        "settle_date": status.controls.settle_on,
        "settle_by_date": status.controls.until.date(),
        "hold": status.controls.is_held,
        "priority": status.controls.priority.to_string(),
        "revision": status.controls.revision,
        "net_funding": status.controls.net_funding,
        "netting": status.controls.netting,
        "failing": status.is_failing,
        "waiting_for": Value::from_iter(status.waiting_for.iter().map(obstacle_json)),
        "allegements": Value::from_iter(status.allegements.iter().map(allegement_json)),
        "attempts": Value::from_iter(status.attempts.iter().map(|it| attempt_json(it, &status.key.id))),
    })
}

pub fn change_json(change: &InstructionChange) -> Value {
    let (state, code) = state_json(change.state);
    json!({
        "offset": change.offset,
        "coordinator": change.key.submitter,
        "trade_id": change.key.id,
        "state": state,
        "code": code,
        "waiting_for": Value::from_iter(change.waiting_for.iter().map(obstacle_json)),
    })
}

fn state_json(state: InstructionState) -> (String, Option<Code>) {
    let code = if let InstructionState::Failed(code) = state { Some(code) } else { None };
    (state.as_str().replace(' ', "_"), code)
}

pub fn allegement_json(allegement: &Allegement) -> Value {
    let (expires_at, settle_by) = term_json(Some(allegement.term));
    json!({
        "offset": allegement.offset,
        "coordinator": allegement.key.submitter,
        "trade_id": allegement.key.id,
        "from": allegement.from,
        "names_sides": allegement.names_sides,
        "legs": Value::from_iter(allegement.legs.iter().map(leg_json)),
        "omits_legs": allegement.omits_legs,
        "expires_at": expires_at,
        "settle_by": settle_by,
        "settle_from": allegement.settle_from,
        "settle_date": allegement.settle_on,
        "settle_by_date": allegement.until.date(),
        "hold": allegement.is_held,
        "withdrawn": allegement.is_withdrawn,
    })
}

fn obstacle_json(obstacle: &Obstacle) -> Value {
    let (kind, party, instrument) = match obstacle {
        Obstacle::NotInstructed(party) => ("not_instructed", Some(party), None),
        Obstacle::InstructedOtherwise(party) => ("instructed_otherwise", Some(party), None),
        Obstacle::Frozen => ("frozen", None, None),
        Obstacle::Account(it) => ("frozen", None, Some(&it.instrument)),
        Obstacle::Matured(instrument) => ("matured", None, Some(instrument)),
        Obstacle::SideCancelled => ("side_cancelled", None, None),
        Obstacle::CancelledBy(party) => ("cancelled", Some(party), None),
        Obstacle::Funds(instrument) => ("funds", None, Some(instrument)),
        Obstacle::Node(party) => ("node", party.as_ref(), None),
        Obstacle::Side(party) => ("side", Some(party), None),
        Obstacle::NextAttempt => ("next_attempt", None, None),
        Obstacle::Others => ("others", None, None),
        Obstacle::InstrumentSuspended(instrument) => ("suspended", None, Some(instrument)),
        Obstacle::PartySuspended(party) => ("suspended", Some(party), None),
        Obstacle::NodeSuspended(party) => ("node_suspended", Some(party), None),
        Obstacle::Date(_) => ("date", None, None),
        Obstacle::Closed => ("closed", None, None),
        Obstacle::Hold(party) => ("hold", Some(party), None),
        Obstacle::CancelRequested(party) => ("cancel_requested", Some(party), None),
    };
    let mut json = json!({ "kind": kind, "party": party, "instrument": instrument, "text": obstacle.to_string() });
    if let Obstacle::Account(it) = obstacle {
        json["account"] = json!(it.name());
    }
    json
}

fn attempt_json(Attempt { requested_at, outcome }: &Attempt, trade_id: &TradeId) -> Value {
    let code = if let Some((Outcome::Aborted(code), _)) = outcome { Some(code) } else { None };
    json!({
        "trade_id": trade_id,
        "requested_at": requested_at,
        "status": outcome.map_or("pending", |(outcome, _)| outcome_name(outcome)),
        "offset": outcome.map(|(_, offset)| offset),
        "code": code,
    })
}

fn term_json(term: Option<Term>) -> (Value, Value) {
    let end = |retries| json!(term.filter(|it| it.retries() == retries).map(Term::end));
    (end(false), end(true))
}
