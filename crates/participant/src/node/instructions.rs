//! The calls that list and cancel instructions.

use std::sync::Arc;
use std::time::Instant;

use api::{ReadAt, convert_all, v1};
use commit::codec::{decode, encode};
use ledger::{Code, InstructionStatus, Offset, Party, Problem, TradeKey};
use stream::MemberId;

use super::calls::{LOOK_AGAIN, MAX_STANDSTILL, after_send};
use super::shared::Shared;
use crate::{Cancelling, Desk, InstructionQuery, Topic};

const DEFAULT_PAGE_SIZE: u32 = 100;
const MAX_PAGE_SIZE: u32 = 1000;

impl Shared {
    pub fn is_silent(&self, member: MemberId) -> bool {
        self.hears(&[member]).is_err()
    }

    pub async fn list_instructions(
        self: &Arc<Self>,
        party: Party,
        request: v1::ListInstructionsRequest,
    ) -> Result<v1::ListInstructionsResponse, Problem> {
        let token = (!request.page_token.is_empty()).then(|| decode(&request.page_token));
        let first = token.transpose().map_err(|_| {
            Problem::new(Code::InvalidRequest, "The page token is not from an earlier page")
        })?;
        let page_size = match request.page_size {
            0 => DEFAULT_PAGE_SIZE,
            size => size.min(MAX_PAGE_SIZE),
        } as usize;
        let query = InstructionQuery {
            party,
            include_finished: request.include_finished,
            first,
            page_size,
        };
        let shared = self.clone();
        let list = move |desk: &Desk, _| desk.instructions(&query, &|it| shared.is_silent(it));
        let at = ReadAt::AtLeast(Offset(request.min_offset));
        let (offset, (page, next)) = self.read(at, list).await?;
        Ok(v1::ListInstructionsResponse {
            offset: offset.0,
            instructions: convert_all(page),
            next_page_token: next.map(|next| encode(&next)).unwrap_or_default().into(),
        })
    }

    pub async fn cancel_instruction(
        &self,
        party: &Party,
        key: &TradeKey,
    ) -> Result<InstructionStatus, Problem> {
        let mut listener = self.signals.listen(Topic::Trade(key.clone()));
        let (mut sent_until, mut moved) = (None, (Offset::ZERO, Instant::now()));
        loop {
            let asked = self.ask(|desk| Ok((desk.cancel(party, key)?, desk.offset())));
            let (step, now) =
                asked.map_err(|it| if sent_until.is_some() { after_send(it) } else { it })?;
            match step {
                Cancelling::Done(status) => return Ok(*status),
                Cancelling::Send(submission) if sent_until.is_none_or(|until| until <= now) => {
                    sent_until = Some(submission.expires_at);
                    self.send(submission)?;
                }
                Cancelling::Send(_) | Cancelling::AwaitsOutcome => {}
            }
            if now > moved.0 {
                moved = (now, Instant::now());
            } else if moved.1.elapsed() > MAX_STANDSTILL {
                let what = "The node is not hearing from the log";
                return Err(Problem::new(Code::Unavailable, what));
            }
            listener.wait(LOOK_AGAIN).await;
        }
    }
}
