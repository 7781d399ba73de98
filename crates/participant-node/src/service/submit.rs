//! The calls that hand in a trade, or a side of one. Each makes an [`TradeCommand`], and runs it for as
//! long as its caller wants to wait.

use std::sync::Arc;

use api::v1;
use ledger::{Code, Controls, Coordination, Deadline, Instruction, Offset, Problem, Term, Trade};
use participant::snapshot::submissions::admission;
use participant::{PendingCommand, SubmitCommand, Topic, TradeCommand};
use seal::Sealed;

use crate::coordinations::OpenCoordination;
use crate::pairing::{Half, Release};
use crate::service::{Caller, Taken};
use crate::shared::Shared;

pub async fn submit(shared: &Arc<Shared>, mut caller: Caller, body: v1::SubmitRequest) -> Taken {
    caller.trading_for(&body.submitter)?;
    let closes = body.close_if_refused;
    let (waits, given, net_funding) = (body.wait, body.expires_at, body.net_funding);
    let trade = Trade::try_from(body)?;
    shared.glance(caller.terms(), || None, |context| admission::of_trade(&trade, context)).await?;
    let expires_at = expiry(given, shared)?;
    let trade_command = shared
        .ask(|snapshot| snapshot.submit_with(&trade, expires_at, net_funding, &mut rand::rng()))?;
    run(
        shared,
        caller,
        command(shared, trade_command, waits, given == 0)?.closing_if(closes),
        None,
        None,
    )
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
    let (waits, given) = (body.wait, (body.expires_at, body.settle_by));
    let controls = match (body.settle_from, body.hold, body.priority) {
        (0, false, 0) => Controls::default(),
        (from, hold, priority) => api::parse_controls(from, hold, priority, shared.timeline()?)?,
    };
    let controls = Controls { net_funding: body.net_funding, netting: body.netting, ..controls };
    let instruction = Instruction::try_from(body)?;
    let term = term(given)?;
    let subject = || Some((instruction.party.clone(), Topic::Trade(instruction.key.clone())));
    let outline = |context: &_| admission::of_instruction(&instruction, term, context);
    let _deferred = shared.glance(caller.terms(), subject, outline).await?;
    let term = or_default(term, shared)?;
    let (standing, mut trade_command) = shared.ask(|snapshot| {
        let standing = shared.coordinations.standing(&instruction.key, snapshot.offset());
        Ok((standing, snapshot.instruct_with(instruction, term, controls)?))
    })?;
    let mut release = None;
    if let Some(Half::Instruction(carrier)) = half
        && let Some((rider, waiting)) = carrier.pick_up(|| caller.claims.check_live()).await?
    {
        trade_command.carry(rider);
        release = Some(waiting);
    }
    let command = command(shared, trade_command, waits, given == (0, 0))?.closing_if(closes);
    run(shared, caller, command.beside(standing), None, release).await
}

pub async fn coordinate(
    shared: &Arc<Shared>,
    mut caller: Caller,
    body: v1::CoordinateRequest,
    half: Option<Half>,
) -> Taken {
    caller.trading_for(&body.coordinator)?;
    let closes = body.close_if_refused;
    let (waits, given, netting) = (body.wait, (body.expires_at, body.settle_by), body.netting);
    let coordination = Coordination::try_from(body)?;
    let term = term(given)?;
    let key = &coordination.key;
    let subject = || Some((key.submitter.clone(), Topic::Trade(key.clone())));
    let outline = |context: &_| admission::of_coordination(&coordination, term, context);
    let _deferred = shared.glance(caller.terms(), subject, outline).await?;
    let term = or_default(term, shared)?;
    let (mut read_through, logged) =
        shared.ask(|it| Ok((it.offset(), it.held_coordination(key)?)))?;
    // The twin may have taken that expiry back.
    if logged.is_some_and(|it| term != Term::Once(it.at)) {
        Box::pin(caller.while_live(shared.catch_up())).await?;
        read_through = shared.ask(|it| Ok(it.offset()))?;
    }
    let entry = (!term.retries()).then(|| {
        let deadline = Deadline { at: term.end(), given_at: shared.now() };
        shared.coordinations.enter(key, deadline, read_through)
    });
    let standing = shared.coordinations.standing(key, read_through);
    let trade_command =
        shared.ask(|snapshot| snapshot.coordinate_with(coordination, term, netting))?;
    let rider = half.as_ref().and_then(|_| trade_command.as_rider());
    let mut command = command(shared, trade_command, waits, given == (0, 0))?.closing_if(closes);
    command = command.beside(standing);
    if let (Some(Half::Coordination(carried)), Some(rider)) = (half, rider) {
        command = command.carried_if(carried.ride(rider, || caller.claims.check_live()).await?);
    }
    run(shared, caller, command, entry, None).await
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

/// If this is dropped while it has its command, the node takes back what that has told the replica's twin.
struct Unanswered<'a> {
    shared: &'a Arc<Shared>,
    caller: &'a Caller,
    command: Option<PendingCommand<SubmitCommand>>,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(mut it) = self.command.take().and_then(|it| it.withdrawal(self.shared.uptime()))
        {
            let (shared, caller) = (self.shared.clone(), self.caller.clone());
            tokio::spawn(async move {
                let _ = shared.drive(&caller.account, &mut it).await;
                drop(caller);
            });
        }
    }
}

async fn run(
    shared: &Arc<Shared>,
    caller: Caller,
    command: SubmitCommand,
    entry: Option<OpenCoordination>,
    release: Option<Release>,
) -> Taken {
    let mut call = Unanswered { shared, caller: &caller, command: None };
    let command = call
        .command
        .insert(PendingCommand::new(command.brief_if(caller.is_brief), shared.uptime()));
    let answer = shared.drive(&caller.account, command).await;
    release.into_iter().for_each(|it| it.tell(command.has_sent_rider()));
    let answer = answer?;
    let remainder = call.command.take().and_then(|it| it.remainder(&answer, shared.uptime()));
    drop(call);
    let status = caller.shown_trade(answer.status);
    if let Some(mut remainder) = remainder {
        let shared = shared.clone();
        // The call keeps its permit until the node has done with it.
        tokio::spawn(async move {
            let _ = shared.drive(&caller.account, &mut remainder).await;
            drop((caller, entry));
        });
    }
    Ok(status)
}

fn expiry(given: u64, shared: &Shared) -> Result<Offset, Problem> {
    if given == 0 { shared.default_expiry() } else { Ok(Offset(given)) }
}

fn or_default(term: Term, shared: &Shared) -> Result<Term, Problem> {
    if let Term::Once(given) = term { expiry(given.0, shared).map(Term::Once) } else { Ok(term) }
}

fn term(expiry_and_settle_by: (u64, u64)) -> Result<Term, Problem> {
    match expiry_and_settle_by {
        (expires_at, 0) => Ok(Term::Once(Offset(expires_at))),
        (0, settle_by) => Ok(Term::SettleBy(Offset(settle_by))),
        _ => Err(Problem::new(Code::InvalidRequest, "Give `expires_at` or `settle_by`, not both")),
    }
}
