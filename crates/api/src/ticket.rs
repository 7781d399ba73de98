//! How a call names the ticket of the log's last resumption.

use ledger::{Code, Problem, Ticket};

pub const TICKET_HEADER: &str = "harbourline-ticket";

/// Empty text names none.
pub fn parse_ticket(text: &str) -> Result<Option<Ticket>, Problem> {
    let ticket = (!text.is_empty()).then(|| text.parse()).transpose();
    ticket
        .map_err(|why| Problem::new(Code::InvalidRequest, format!("The ticket is wrong, as {why}")))
}
