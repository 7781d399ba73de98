//! The calls that hand in a trade, or a side of one. Each makes an [`TradeCommand`], and runs it for as
//! long as its caller wants to wait.

use std::sync::Arc;

use api::{DeadlineFields, v1};
use ledger::{
    Controls, Coordination, Instruction, Offset, Party, Problem, Term, Trade, TradeKey, Until,
};
use participant::snapshot::submissions::admission;
use participant::state::schema::Role;
use participant::{Rider, SubmitCommand, Topic, TradeCommand};
use seal::Sealed;

use crate::calls::Metered;
use crate::deferred_calls::Admitted;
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
    run(shared, caller, command(shared, trade_command, waits, given == 0)?.closing_if(closes)).await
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
    let command = command(shared, trade_command, body.wait, false)?;
    run(shared, caller, command.closing_if(body.close_if_refused)).await
}

pub async fn instruct(
    shared: &Arc<Shared>,
    mut caller: Caller,
    body: v1::InstructRequest,
) -> Taken {
    TradeOrder::instruction(shared, &mut caller, body)?.run(shared, caller).await
}

pub async fn coordinate(
    shared: &Arc<Shared>,
    mut caller: Caller,
    body: v1::CoordinateRequest,
) -> Taken {
    TradeOrder::coordination(shared, &mut caller, body)?.run(shared, caller).await
}

/// An instruction or a coordination, once it has been parsed.
pub struct TradeOrder {
    given: Given,
    term: Term,
    controls: Controls,
    waits: bool,
    closes: bool,
}

enum Given {
    Instruction(Instruction),
    Coordination(Coordination),
}

impl TradeOrder {
    pub fn instruction(
        shared: &Shared,
        caller: &mut Caller,
        body: v1::InstructRequest,
    ) -> Result<Self, Problem> {
        caller.trading_for(&body.party)?;
        let (waits, deadline) = (body.wait, deadline_fields!(body));
        let closes = body.close_if_refused || deadline.has_no_offset();
        let (term, until) = term(&deadline, shared)?;
        let controls = match (body.settle_from, body.settle_date.as_str(), body.hold, body.priority)
        {
            (0, "", false, 0) => Controls::default(),
            (from, date, hold, priority) => {
                api::parse_controls((from, date), hold, priority, shared.timeline()?)?
            }
        };
        let controls =
            Controls { until, net_funding: body.net_funding, netting: body.netting, ..controls };
        Ok(Self { given: Given::Instruction(body.try_into()?), term, controls, waits, closes })
    }

    pub fn coordination(
        shared: &Shared,
        caller: &mut Caller,
        body: v1::CoordinateRequest,
    ) -> Result<Self, Problem> {
        caller.trading_for(&body.coordinator)?;
        let (waits, deadline) = (body.wait, deadline_fields!(body));
        let closes = body.close_if_refused || deadline.has_no_offset();
        let (term, until) = term(&deadline, shared)?;
        let controls = Controls { until, netting: body.netting, ..Controls::default() };
        Ok(Self { given: Given::Coordination(body.try_into()?), term, controls, waits, closes })
    }

    fn role(&self) -> (&Party, &TradeKey, Role) {
        match &self.given {
            Given::Instruction(it) => (&it.party, &it.key, Role::Side),
            Given::Coordination(it) => (&it.key.submitter, &it.key, Role::Submitter),
        }
    }

    pub fn topic(&self) -> Topic {
        Topic::Trade(self.role().1.clone())
    }

    /// For a coordination that could ride on its coordinator's instruction, or such an instruction. It says
    /// whether this is the coordination, and gives the id and the settle-by time that the two must share.
    pub fn as_partner(&self) -> Option<(bool, &TradeKey, Offset)> {
        let (Term::SettleBy(settle_by), Until::Offset) = (self.term, self.controls.until) else {
            return None;
        };
        match &self.given {
            Given::Instruction(it) => {
                (it.party == it.key.submitter && !self.waits).then_some((false, &it.key, settle_by))
            }
            Given::Coordination(it) => {
                it.sides.contains(&it.key.submitter).then_some((true, &it.key, settle_by))
            }
        }
    }

    /// A repeat of what the log has sends nothing, so it is never turned away.
    pub async fn admit(
        &mut self,
        shared: &Arc<Shared>,
        caller: &Caller,
    ) -> Result<Admitted, Problem> {
        (self.term, self.controls) =
            dates::resolve(shared, caller, self.term, self.controls).await?;
        let (party, key, role) = self.role();
        let subject = || Some((party.clone(), self.topic()));
        let outline = |context: &_| match &self.given {
            Given::Instruction(it) => admission::of_instruction(it, self.term, context),
            Given::Coordination(it) => admission::of_coordination(it, self.term, context),
        };
        match shared.glance(caller.terms(), subject, outline).await {
            Err(problem)
                if problem.retryable() && shared.ask(|it| it.has_logged(party, key, role))? =>
            {
                Ok(Admitted::default())
            }
            glanced => glanced,
        }
    }

    /// An instruction takes the `rider` along if it can.
    pub fn command(self, node: &Metered, rider: Option<Rider>) -> Result<SubmitCommand, Problem> {
        let (Self { given, term, controls, waits, closes }, shared) = (self, node.shared);
        let (term_is_default, term) = (term == DEFAULT_TERM, or_default(term, shared)?);
        let mut trade_command = node.look(|snapshot| match given {
            Given::Instruction(it) => snapshot.instruct_with(it, term, controls),
            Given::Coordination(it) => snapshot.coordinate_under(it, term, controls),
        })?;
        rider.into_iter().for_each(|it| trade_command.carry(it));
        Ok(command(shared, trade_command, waits, term_is_default)?.closing_if(closes))
    }

    async fn run(mut self, shared: &Arc<Shared>, caller: Caller) -> Taken {
        let _admitted = self.admit(shared, &caller).await?;
        let command = self.command(&Metered::over((shared, None), &caller), None)?;
        run(shared, caller, command).await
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

async fn run(shared: &Arc<Shared>, caller: Caller, command: SubmitCommand) -> Taken {
    Ok(caller.shown_trade(shared.run(&caller, command.brief_if(caller.is_brief)).await?))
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
