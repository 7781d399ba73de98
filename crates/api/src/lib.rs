//! The public gRPC API that every participant serves: generated code, conversions and tokens.
//!
//! Each message converts `From` its `ledger` type, and back with `TryFrom`, which is where input
//! is parsed, once. A conversion's error never echoes what it was given, which could be a memo.

mod codec;
mod convert;
mod fields;
mod known_fields;
pub mod server_name;
mod status;
mod ticket;
pub mod token;
pub mod v1;

pub use codec::MAX_REQUEST_VALUES;
pub use convert::{
    DeadlineFields, ReadAt, convert_all, given_offset, optional, parse_amendment, parse_controls,
    start_fields, sub_account, try_convert_all,
};
pub use status::{
    PROBLEM_TRAILER, explain_refusal, explain_status, request_too_large, to_problem, to_status,
};
pub use ticket::{TICKET_HEADER, parse_ticket};

/// The largest request that a node accepts.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// What every release answers to a call of an exchange that is newer than itself. Clients go by these words.
pub const UNKNOWN_CALL: &str = "This node does not know that call";
/// The highest offset that a client has been given. A read waits for it, since one address may lead to several
/// replicas. Unlike a minimum offset it is no question about that history, so an abandoned one is no error.
pub const SEEN_HEADER: &str = "harbourline-seen";

/// The largest response that a client accepts. Pages and batches of updates stay far below it, but
/// a party's balances, its mandates and the registry come whole.
pub const MAX_RESPONSE_BYTES: usize = 256 << 20;

/// The longest token, which is enough for several thousand parties.
pub const MAX_TOKEN_BYTES: usize = 256 << 10;

/// The limit that a server sets on a call's headers. HTTP/2's usual 16 KiB is too small for a token.
pub const MAX_HEADER_BYTES: u32 = MAX_TOKEN_BYTES as u32 + (16 << 10);

/// Whether an amendment may take consent back, so that a token's other work must not use up its quota.
pub fn counts_with_holds(hold: v1::Hold, names_deadline: bool) -> bool {
    hold == v1::Hold::On || hold == v1::Hold::Unspecified && names_deadline
}
