//! Parties, contracts, legs and trades: plain data and its rules.
//!
//! A value of these types has been checked once, where it was parsed or decoded. Neither the
//! sequencer nor the mediator depends on this crate, so neither can so much as name a contract.

mod account;
mod account_state;
mod amount;
mod calendar;
mod contract;
mod controls;
mod event;
mod instruction;
mod mandate;
mod names;
mod offer;
mod offer_note;
mod outcome;
mod particulars;
mod problem;
mod reference;
mod timeline;
mod trade;
mod when;

pub use account::{Account, Posting, SubAccounts};
pub use account_state::{AccountChange, AccountScope, AccountSetting, AccountState, AccountStatus};
pub use amount::Amount;
pub use calendar::{BusinessDay, Calendar, Hours, MAX_BUSINESS_DAYS, Window};
pub use contract::{
    Balance, Comparison, Contract, ContractId, ContractRun, LotName, ReconciliationReport,
};
pub use controls::{Amendment, Controls, Priority};
pub use event::{
    Entitlement, Event, EventKey, EventKind, EventStatus, EventSums, Maturity, NewEvent, PaymentId,
    Payout, Rate,
};
pub use instruction::{
    Allegement, Attempt, Coordination, Deadline, Instruction, InstructionChange, InstructionState,
    InstructionStatus, MAX_ATTEMPTS, MAX_SIDES, Obligation, Obstacle, Sides, SidesSecret, Term,
    last_word_of_expiry,
};
pub use mandate::{
    MAX_MANDATE_CHANGES, Mandate, MandateStatus, MandateTerms, MandateUsage, Revocation, Right,
    Rights,
};
pub use names::{
    AccountName, EventId, Instrument, InstrumentKind, ListedName, LotLabel, NameWidths, Packed,
    Party, SubAccount, TradeId, one_width,
};
pub use offer::{NearMiss, Offer, OfferDirection, OfferFilter, OfferStatus, OfferTerms, Reference};
pub use offer_note::OfferNote;
pub use outcome::{Confirmer, InFlight, Outcome, TradeState, TradeStatus, Update};
pub use particulars::{CommonId, Particulars};
pub use problem::{Code, Problem};
pub use reference::{Bic, Decimals, InstrumentDetails, Isin};
/// To a client, a sequencer timestamp is an offset into the ledger.
pub use stream::{Ticket, Timestamp as Offset};
pub use timeline::Timeline;
pub use trade::{
    EncodedKind, Leg, LegKind, MAX_CONTRACTS_ISSUED, MAX_LEGS, MAX_MEMO_BYTES, Memo, Trade,
    TradeKey,
};
pub use when::{Date, SettleFrom, StoredTime, Until, parse_date};
