//! The calls that hand in a trade, or a side of one. Each makes an [`TradeCommand`], and runs it for as
//! long as its caller wants to wait.

use std::sync::Arc;

use api::{DeadlineFields, v1};
use ledger::{
    Controls, Coordination, Instruction, Offset, Party, Problem, Term, Trade, TradeKey, Until,
};
use participant::snapshot::submissions::admission;
use participant::state::schema::Role;
use participant::{Context, PendingCommand, SubmitCommand, Topic, TradeCommand};
use seal::Sealed;
use stream::AdmissionRequest;

use crate::deferred_calls::Deferred;
use crate::pairing::{Half, Release};
use crate::service::{Caller, Taken, dates};
use crate::shared::Shared;

/// The node is to choose the expiry.
const DEFAULT_TERM: Term = Term::Once(Offset::ZERO);

/// An instruction and a coordination have the same names for them.
macro_rules! deadline_fields {
    ($body:ident) => {
        DeadlineFields {
            expires_at: $body.expires_at,
            expires_in_us: $body.expires_in_us,
            settle_by: $body.settle_by,
            settle_within_us: $body.settle_within_us,
            settle_by_date: $body.settle_by_date.clone(),
        }
    };
}

pub async fn submit(shared: &Arc<Shared>, mut caller: Caller, body: v1::SubmitRequest) -> Taken {
    caller.trading_for(&body.submitter)?;
    let closes = body.close_if_refused;
    let (waits, given, net_funding) = (body.wait, body.expires_at, body.net_funding);
    let trade = Trade::try_from(body)?;
    shared.glance(caller.terms(), || None, |context| admission::of_trade(&trade, context)).await?;
    let expires_at = expiry(given, shared)?;
    let trade_command = shared
        .ask(|snapshot| snapshot.submit_with(&trade, expires_at, net_funding, &mut rand::rng()))?;
    run(shared, caller, command(shared, trade_command, waits, given == 0)?.closing_if(closes), None)
        .await
}

pub async fn submit_sealed(
    shared: &Arc<Shared>,
    mut caller: Caller,
    body: v1::SubmitSealedRequest,
) -> Taken {
    let submitter = caller.trading_for(&body.submitter)?;
    let sealed = Sealed::decode(&body.sealed)?;
    shared.glance(caller.terms(), || None, |_| admission::of_sealed(&sealed)).await?;
    let trade_command = shared.ask(|snapshot| snapshot.submit_sealed(&submitter, sealed))?;
    run(
        shared,
        caller,
        command(shared, trade_command, body.wait, false)?.closing_if(body.close_if_refused),
        None,
    )
    .await
}

pub async fn instruct(
    shared: &Arc<Shared>,
    mut caller: Caller,
    body: v1::InstructRequest,
    half: Option<Half>,
) -> Taken {
    caller.trading_for(&body.party)?;
    let closes = body.close_if_refused;
    let (waits, given) = (body.wait, deadline_fields!(body));
    let (term, until) = term(&given, shared)?;
    let controls = match (body.settle_from, body.settle_date.as_str(), body.hold, body.priority) {
        (0, "", false, 0) => Controls::default(),
        (from, date, hold, priority) => {
            api::parse_controls((from, date), hold, priority, shared.timeline()?)?
        }
    };
    let controls =
        Controls { until, net_funding: body.net_funding, netting: body.netting, ..controls };
    let (term, controls) = dates::resolve(shared, &caller, term, controls).await?;
    let instruction = Instruction::try_from(body)?;
    let outline = |context: &_| admission::of_instruction(&instruction, term, context);
    let role = (&instruction.party, &instruction.key, Role::Side);
    let _deferred = admit(shared, &caller, role, outline).await?;
    let term_is_default = term == DEFAULT_TERM;
    let term = or_default(term, shared)?;
    let mut trade_command = shared.ask(|it| it.instruct_with(instruction, term, controls))?;
    let mut release = None;
    if let Some(Half::Instruction(carrier)) = half
        && let Some((rider, waiting)) = carrier.pick_up(|| caller.claims.check_live()).await?
    {
        trade_command.carry(rider);
        release = Some(waiting);
    }
    let command = command(shared, trade_command, waits, term_is_default)?
        .closing_if(closes || given.has_no_offset());
    run(shared, caller, command, release).await
}

pub async fn coordinate(
    shared: &Arc<Shared>,
    mut caller: Caller,
    body: v1::CoordinateRequest,
    half: Option<Half>,
) -> Taken {
    caller.trading_for(&body.coordinator)?;
    let closes = body.close_if_refused;
    let (waits, given) = (body.wait, deadline_fields!(body));
    let (term, until) = term(&given, shared)?;
    let controls = Controls { until, netting: body.netting, ..Controls::default() };
    let (term, controls) = dates::resolve(shared, &caller, term, controls).await?;
    let coordination = Coordination::try_from(body)?;
    let key = &coordination.key;
    let outline = |context: &_| admission::of_coordination(&coordination, term, context);
    let _deferred = admit(shared, &caller, (&key.submitter, key, Role::Submitter), outline).await?;
    let term_is_default = term == DEFAULT_TERM;
    let term = or_default(term, shared)?;
    let trade_command =
        shared.ask(|snapshot| snapshot.coordinate_under(coordination, term, controls))?;
    // An instruction that takes it along has only its own ticket checked.
    let may_ride = || shared.ask(|it| Ok(it.context().check_ticket(caller.ticket)?)).is_ok();
    let rider = half.as_ref().and_then(|_| trade_command.as_rider()).filter(|_| may_ride());
    let mut command = command(shared, trade_command, waits, term_is_default)?
        .closing_if(closes || given.has_no_offset());
    if let (Some(Half::Coordination(carried)), Some(rider)) = (half, rider) {
        command = command.carried_if(carried.ride(rider, || caller.claims.check_live()).await?);
    }
    run(shared, caller, command, None).await
}

/// A repeat of what the log has sends nothing, so it is never turned away.
async fn admit(
    shared: &Arc<Shared>,
    caller: &Caller,
    (party, key, role): (&Party, &TradeKey, Role),
    outline: impl FnOnce(&Context) -> Option<AdmissionRequest>,
) -> Result<Option<Arc<Deferred>>, Problem> {
    let subject = || Some((party.clone(), Topic::Trade(key.clone())));
    match shared.glance(caller.terms(), subject, outline).await {
        Err(problem)
            if problem.retryable() && shared.ask(|it| it.has_logged(party, key, role))? =>
        {
            Ok(None)
        }
        glanced => glanced,
    }
}

fn command(
    shared: &Shared,
    trade_command: TradeCommand,
    waits: bool,
    has_default_expiry: bool,
) -> Result<SubmitCommand, Problem> {
    // A sealed trade has its expiry inside, so this is the first place that all four calls share.
    shared.timeline()?.deadline("The expiry or settle-by time", trade_command.expires_at())?;
    let command = SubmitCommand::new(trade_command, waits);
    Ok(if has_default_expiry { command.with_default_expiry() } else { command })
}

async fn run(
    shared: &Arc<Shared>,
    caller: Caller,
    command: SubmitCommand,
    release: Option<Release>,
) -> Taken {
    let mut command = PendingCommand::new(command.brief_if(caller.is_brief), shared.uptime());
    let answer = shared.drive(&caller, &mut command).await;
    release.into_iter().for_each(|it| it.tell(command.has_sent_rider()));
    Ok(caller.shown_trade(answer?))
}

fn expiry(given: u64, shared: &Shared) -> Result<Offset, Problem> {
    if given == 0 { shared.default_expiry() } else { Ok(Offset(given)) }
}

fn or_default(term: Term, shared: &Shared) -> Result<Term, Problem> {
    if let Term::Once(given) = term { expiry(given.0, shared).map(Term::Once) } else { Ok(term) }
}

fn term(given: &DeadlineFields, shared: &Shared) -> Result<(Term, Until), Problem> {
    Ok(given.parse(shared.now())?.unwrap_or((DEFAULT_TERM, Until::Offset)))
}
