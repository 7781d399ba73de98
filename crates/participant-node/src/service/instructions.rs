//! The calls that list, amend and cancel instructions.

use std::sync::Arc;

use api::{ReadAt, convert_all, v1};
use ledger::{InstructionStatus, Party, Problem, TradeKey};
use participant::{Amend, Cancellation, InstructionQuery, LedgerSnapshot, Topic};

use crate::places::Purpose;
use crate::service::changes::{parse_tie, reach_for, reach_present};
use crate::service::paging::{Listing, PageSizes};
use crate::service::{Caller, reach};
use crate::shared::Shared;

const PAGE_SIZES: PageSizes = PageSizes { default: 100, most: 1000 };

pub async fn list_instructions(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListInstructionsRequest,
) -> Result<v1::ListInstructionsResponse, Problem> {
    let party = caller.reading(&body.party)?;
    let listing = Listing::new("instructions", &party);
    let (first, listed_at) = listing.start(&body.page_token)?;
    let query = InstructionQuery {
        party,
        include_finished: body.include_finished,
        include_ending: body.include_ending,
        first,
        page_size: PAGE_SIZES.choose(body.page_size),
    };
    let node = shared.clone();
    let list =
        move |snapshot: &LedgerSnapshot, _| snapshot.instructions(&query, &|it| node.is_silent(it));
    reach(shared, &caller, body.min_offset.max(listed_at)).await?;
    let (offset, (page, next)) =
        caller.while_live(shared.read(&caller.account, ReadAt::Latest, list)).await?;
    Ok(v1::ListInstructionsResponse {
        offset: offset.0,
        instructions: convert_all(page),
        next_page_token: listing.token(next, offset),
    })
}

pub async fn get_instruction(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetInstructionRequest,
) -> Result<InstructionStatus, Problem> {
    let party = caller.reading(&body.party)?;
    let key = TradeKey { submitter: body.coordinator.parse()?, id: body.trade_id.parse()? };
    reach(shared, &caller, body.min_offset).await?;
    shared.ask(|snapshot| snapshot.instruction(&party, &key, &|it| shared.is_silent(it)))
}

/// It answers with the revision alone, since the token need not read the party.
pub async fn get_revision(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetInstructionRequest,
) -> Result<v1::InstructionStatus, Problem> {
    let party = caller.acting_for(&body.party)?;
    let key = TradeKey { submitter: body.coordinator.parse()?, id: body.trade_id.parse()? };
    reach_present(shared, &caller, body.min_offset).await?;
    let status = shared.ask(|it| it.instruction(&party, &key, &|_| false))?;
    let (revision, offset) = (status.controls.revision, status.offset.0);
    Ok(v1::InstructionStatus { revision, offset, ..Default::default() })
}

pub async fn cancel_instruction(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::CancelInstructionRequest,
) -> Result<InstructionStatus, Problem> {
    let party = caller.acting_for(&body.party)?;
    let key = TradeKey { submitter: body.coordinator.parse()?, id: body.trade_id.parse()? };
    reach_for(Purpose::Retraction, shared, &caller, body.min_offset).await?;
    let_in(shared, &party, &key).await;
    let call = shared.run(&caller, Cancellation::new(party.clone(), key.clone()));
    call.await.map(|it| caller.shown_instruction(it))
}

pub async fn amend_instruction(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::AmendInstructionRequest,
) -> Result<v1::InstructionStatus, Problem> {
    let party = caller.acting_for(&body.party)?;
    let key = TradeKey { submitter: body.coordinator.parse()?, id: body.trade_id.parse()? };
    let v1::AmendInstructionRequest { hold, priority, settle_by, if_revision, .. } = body;
    let amendment = api::parse_amendment(
        hold,
        priority,
        (settle_by, &body.settle_by_date),
        if_revision,
        shared.timeline()?,
    )?;
    let tie = parse_tie(shared, &caller, &amendment, (body.change_id, body.as_of)).await?;
    let_in(shared, &party, &key).await;
    let command = || Amend::new(party.clone(), key.clone(), amendment).tied(tie.clone());
    let status = shared.run(&caller, command()).await?;
    let sole_change = shared.ask(|it| command().is_sole_change(it)).unwrap_or_default();
    Ok(v1::InstructionStatus { sole_change, ..caller.shown_instruction(status).into() })
}

/// Waits for the instruction, if a deferred call has yet to hand it in.
async fn let_in(shared: &Shared, party: &Party, key: &TradeKey) {
    let is_known = || shared.ask(|it| it.instruction(party, key, &|_| false)).is_ok();
    shared.deferred_calls.let_in(&(party.clone(), Topic::Trade(key.clone())), is_known).await;
}
