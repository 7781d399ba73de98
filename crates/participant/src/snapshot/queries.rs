//! The calls that only read: holdings, history, instructions and receipts.

mod accounts;
pub(crate) mod dates;
mod events;
pub(crate) mod history;
pub(crate) mod holdings;
pub(crate) mod instructions;
pub(crate) mod lookup;
pub(crate) mod merged_stream;
mod obligations;
pub(crate) mod offers;
pub(crate) mod receipts;
pub(crate) mod registry;
pub(crate) mod update_page;
