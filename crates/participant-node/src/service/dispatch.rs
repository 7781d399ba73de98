//! Takes each call of an exchange that is no order to the function that would have answered it had it come alone.

use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use ledger::{Code, InstructionStatus, Problem, TradeStatus};

use crate::service::{Caller, Service, instructions, offers, submit};

impl Service {
    pub async fn take(&self, caller: Caller, call: Option<Call>) -> Result<Answer, Problem> {
        // The copy keeps the call's place too.
        let (shared, kept) = (&self.shared, caller.clone());
        let directory_size = shared.directory_size();
        let trade = |status: TradeStatus| Answer::Status(status.into());
        let instruction = |status: InstructionStatus| Answer::Instruction(Box::new(status.into()));
        // The rarer calls are boxed, so that they add nothing to the size of the others' tasks.
        let answer = match call {
            Some(Call::Submit(it)) => submit::submit(shared, caller, it).await.map(trade),
            Some(Call::SubmitSealed(it)) => {
                submit::submit_sealed(shared, caller, it).await.map(trade)
            }
            Some(Call::AmendInstruction(it)) => {
                Box::pin(instructions::amend_instruction(shared, caller, it))
                    .await
                    .map(|it| Answer::Instruction(it.into()))
            }
            Some(Call::CancelInstruction(it)) => {
                Box::pin(instructions::cancel_instruction(shared, caller, it))
                    .await
                    .map(instruction)
            }
            Some(Call::AmendOffer(it)) => Box::pin(offers::amend_offer(shared, caller, it))
                .await
                .map(|it| Answer::Offer(it.into())),
            Some(Call::CancelOffer(it)) => Box::pin(offers::cancel_offer(shared, caller, it))
                .await
                .map(|it| Answer::Offer(it.into())),
            Some(
                Call::Instruct(_) | Call::Coordinate(_) | Call::MakeOffer(_) | Call::Cancel(_),
            ) => {
                unreachable!("the exchange's table takes these itself")
            }
            None => {
                let what = format!("{}, or one of its fields", api::UNKNOWN_CALL);
                Err(Problem::new(Code::InvalidRequest, what))
            }
        };
        let answer = match answer {
            Err(problem) => Err(Box::pin(shared.confirm(problem, directory_size, &kept)).await),
            answer => answer,
        };
        shared.tell(answer).await
    }
}
