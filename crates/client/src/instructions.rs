//! Where instructions stand, and amending and cancelling them.

use api::v1::exchange_request::Call;
use api::{try_convert_all, v1};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledger::{Amendment, Calendar, InstructionStatus, Party, Problem, TradeKey};

use crate::client::rpc;
use crate::doubt::Doubt;
use crate::{AsOf, Client, new_change_id};

/// Which of a party's instructions to list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Show {
    /// Its own that are not over, and others' that await it.
    Open,
    /// Also those whose time is over, until the stream of changes has their end.
    OpenOrEnding,
    /// Also those that have settled, failed, expired or been cancelled.
    All,
}

impl Client {
    /// Every page. Each status has its own offset, and the answer's is the last of those.
    pub async fn instructions(
        &self,
        party: &Party,
        show: Show,
    ) -> Result<AsOf<Vec<InstructionStatus>>, Problem> {
        let (mut pages, mut all) = (
            self.instruction_pages(party, show),
            AsOf { offset: ledger::Offset::ZERO, value: Vec::new() },
        );
        while let Some(page) = pages.try_next().await? {
            all.offset = page.offset;
            all.value.extend(page.value);
        }
        Ok(all)
    }

    /// The same in pages, each fetched when it is wanted.
    pub fn instruction_pages(
        &self,
        party: &Party,
        show: Show,
    ) -> BoxStream<'static, Result<AsOf<Vec<InstructionStatus>>, Problem>> {
        let first = Some((self.clone(), party.clone(), Bytes::new()));
        let pages = stream::try_unfold(first, move |next| async move {
            let Some((client, party, page_token)) = next else { return Ok(None) };
            let request = v1::ListInstructionsRequest {
                party: party.to_string(),
                include_finished: show == Show::All,
                include_ending: show == Show::OpenOrEnding,
                page_size: 1000,
                page_token,
                min_offset: client.floor().unwrap_or_default().0,
            };
            let answer = client.call(request, rpc!(list_instructions)).await?;
            let page = AsOf {
                offset: client.observe(answer.offset),
                value: try_convert_all(answer.instructions)?,
            };
            let token = Some(answer.next_page_token).filter(|it| !it.is_empty());
            Ok(Some((page, token.map(|token| (client, party, token)))))
        });
        pages.boxed()
    }

    pub async fn instruction(
        &self,
        party: &Party,
        key: &TradeKey,
    ) -> Result<InstructionStatus, Problem> {
        let request = v1::GetInstructionRequest {
            before_change: false,
            before_ordinary_change: false,
            party: party.to_string(),
            coordinator: key.submitter.to_string(),
            trade_id: key.id.to_string(),
            min_offset: self.floor().unwrap_or_default().0,
        };
        let status = self.call(request, rpc!(get_instruction)).await?;
        self.observe(status.offset);
        status.try_into()
    }

    /// Holds or releases an instruction, or gives it another priority or deadline. A hold succeeds once nothing
    /// can settle, and fails with [`TooLate`](ledger::Code::TooLate) if a trade got ahead of it. It is safe to repeat.
    pub async fn amend_instruction(
        &self,
        party: &Party,
        key: &TradeKey,
        amendment: Amendment,
    ) -> Result<InstructionStatus, Problem> {
        let id = new_change_id();
        let change = |as_of| self.amend_instruction_as_of((&id, as_of), party, key, amendment);
        self.amend(amendment, change).await
    }

    async fn amend_instruction_as_of(
        &self,
        (change_id, as_of): (&str, ledger::Offset),
        party: &Party,
        key: &TradeKey,
        amendment: Amendment,
    ) -> Result<InstructionStatus, Problem> {
        let deadline = api::DeadlineFields::of_amendment(&amendment);
        let request = v1::AmendInstructionRequest {
            party: party.to_string(),
            coordinator: key.submitter.to_string(),
            trade_id: key.id.to_string(),
            hold: v1::Hold::from(amendment.hold).into(),
            priority: v1::Priority::from(amendment.priority.unwrap_or_default()).into(),
            settle_by: deadline.settle_by,
            settle_by_date: deadline.settle_by_date,
            if_revision: amendment.if_revision,
            change_id: change_id.into(),
            as_of: as_of.0,
        };
        let (doubt, TradeKey { submitter, id }) = (Doubt::default(), key);
        let status =
            self.hand_in::<v1::InstructionStatus>(Call::AmendInstruction(request), &doubt).await;
        let status = status.map_err(|last| {
            let subject =
                format_args!("Amend the instruction {id} of {submitter} again to be sure.");
            doubt.explain(last, subject)
        })?;
        self.observe(status.offset);
        status.try_into()
    }

    /// The business days, which bind the instructions that have a settlement date.
    pub async fn calendar(&self) -> Result<Calendar, Problem> {
        self.call(v1::GetCalendarRequest::default(), rpc!(get_calendar)).await?.try_into()
    }

    /// Succeeds once the instruction can never settle, and fails with
    /// [`TooLate`](ledger::Code::TooLate) if a trade got ahead of it. It is safe to repeat.
    pub async fn cancel_instruction(
        &self,
        party: &Party,
        key: &TradeKey,
    ) -> Result<InstructionStatus, Problem> {
        let request = v1::CancelInstructionRequest {
            party: party.to_string(),
            coordinator: key.submitter.to_string(),
            trade_id: key.id.to_string(),
            min_offset: self.floor().unwrap_or_default().0,
        };
        let (doubt, TradeKey { submitter, id }) = (Doubt::default(), key);
        let status = self.change(request, &doubt, rpc!(cancel_instruction)).await;
        let status = status.map_err(|last| {
            let subject = format_args!(
                "Cancel the instruction {id} of {submitter} again, or read its status, to find out \
                 where it stands."
            );
            doubt.explain(last, subject)
        })?;
        self.observe(status.offset);
        status.try_into()
    }
}
