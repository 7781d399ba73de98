//! The calls that hand in a trade, or a side of one. Each makes an [`Errand`], and runs it for as
//! long as its caller wants to wait.

use std::sync::Arc;

use api::v1;
use ledger::{Code, Coordination, Instruction, Offset, Problem, Term, Trade};
use seal::Sealed;

use super::{Caller, Taken};
use crate::desk::outline;
use crate::node::calls::Until;
use crate::node::shared::Shared;
use crate::{Desk, Errand};

pub async fn submit(shared: &Arc<Shared>, caller: Caller, body: v1::SubmitRequest) -> Taken {
    caller.acting_for(&body.submitter)?;
    let (until, given) = (until(body.wait, Until::Taken), body.expires_at);
    let trade = Trade::try_from(body)?;
    let errand = shared.ask(|desk| desk.submit(&trade, expiry(given, desk), &mut rand::rng()))?;
    run(shared, errand, until).await
}

pub async fn submit_sealed(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::SubmitSealedRequest,
) -> Taken {
    let submitter = caller.acting_for(&body.submitter)?;
    let sealed = Sealed::decode(&body.sealed)?;
    shared.glance(|_| outline::of_sealed(&sealed))?;
    let errand = shared.ask(|desk| desk.submit_sealed(&submitter, sealed))?;
    run(shared, errand, until(body.wait, Until::Taken)).await
}

pub async fn instruct(shared: &Arc<Shared>, caller: Caller, body: v1::InstructRequest) -> Taken {
    caller.acting_for(&body.party)?;
    let (until, given) = (until(body.wait, Until::Sequenced), (body.expires_at, body.settle_by));
    let instruction = Instruction::try_from(body)?;
    shared.glance(|context| outline::of_instruction(&instruction, context))?;
    let errand = shared.ask(|desk| desk.instruct(instruction, term(given, desk)?))?;
    run(shared, errand, until).await
}

pub async fn coordinate(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::CoordinateRequest,
) -> Taken {
    caller.acting_for(&body.coordinator)?;
    let at_least = if body.settle_by == 0 { Until::Taken } else { Until::Sequenced };
    let (until, given) = (until(body.wait, at_least), (body.expires_at, body.settle_by));
    let coordination = Coordination::try_from(body)?;
    let mut errand = shared.ask(|desk| desk.coordinate(coordination, term(given, desk)?))?;
    let progress = shared.run_errand(&mut errand, until).await?;
    if !progress.is_sequenced && !progress.status.state.is_final() {
        let shared = shared.clone();
        tokio::spawn(async move {
            shared.see_through(errand).await;
            drop(caller);
        });
    }
    Ok(progress.status)
}

async fn run(shared: &Shared, mut errand: Errand, until: Until) -> Taken {
    Ok(shared.run_errand(&mut errand, until).await?.status)
}

pub fn expiry(given: u64, desk: &Desk) -> Offset {
    if given == 0 { desk.default_expiry() } else { Offset(given) }
}

fn term(expiry_and_settle_by: (u64, u64), desk: &Desk) -> Result<Term, Problem> {
    match expiry_and_settle_by {
        (expires_at, 0) => Ok(Term::Once(expiry(expires_at, desk))),
        (0, settle_by) => Ok(Term::SettleBy(Offset(settle_by))),
        _ => Err(Problem::new(Code::InvalidRequest, "Give `expires_at` or `settle_by`, not both")),
    }
}

fn until(wait: bool, otherwise: Until) -> Until {
    if wait { Until::Final } else { otherwise }
}
