//! The node that hosts parties, confirms their trades and keeps their contracts.
//!
//! | part | what it does | I/O |
//! | --- | --- | --- |
//! | [`Participant`] | reads the node's stream: confirms, votes, applies. The only writer | none but its store |
//! | [`LedgerSnapshot`] | answers clients, and turns their calls into submissions. Changes nothing | none but a snapshot |
//! | [`PendingCommand`] | takes a call that waits for the log to its answer | none but its [`Node`] |
//! | [`Sweep`] | finds history that is past its time, for the core to remove | none but a snapshot |
//! | [`Reconciler`] | compares the node's contracts with those of the other nodes that store them | none but a snapshot |
//!
//! The crate `participant-node` is the shell around these, and does all of the I/O.
//!
//! A client's call never touches the state. It goes out to the log, and counts when it comes back.

mod account_notice;
mod accounts;
mod bars;
mod call_error;
pub mod clock;
mod commands;
mod core;
mod event_notice;
mod events;
mod freeze;
mod inspect;
mod legacy;
mod matching;
mod netting;
mod netting_notice;
mod notice;
mod offer_notice;
mod overload;
mod reconcile;
mod scheduler;
pub mod scouting;
pub mod snapshot;
mod standing;
pub mod state;
mod sweep;
mod topic;
pub mod warm_up;

pub use account_notice::{AccountNotice, SentScope, SettingIds};
pub use accounts::account_changes_after;
pub use call_error::CallError;
pub use commands::{
    Amend, Announce, Cancellation, ChangeEvent, ChangeMandates, ChangeOffer, Command,
    MAX_STANDSTILL, MakeOffer, Node, PendingCommand, Poll, ReadBarrier, SetAccount, Step,
    SubmitCommand, out_of_touch, sayable,
};
pub use event_notice::{EventChange, EventNotice};
pub use inspect::Inspection;
pub use legacy::missed::{Consent, Retraction};
pub use netting_notice::{
    Answer as NettingAnswer, NettingNotice, ProposalId, Prospect, Question as NettingQuestion,
};
pub use notice::{
    CommitOffsets, CoordinatorSignal, Notice, OpenSide, Rider, SharedLegs, SideRecord, SideState,
    SurveyId,
};
pub use offer_notice::OfferNotice;
pub use reconcile::{
    Author, Digest, ROUNDS_PER_SCRUB, Reconciled, Reconciler, Statement, StatementPage,
};
pub use scheduler::{FollowUps, Looks};
pub use snapshot::submissions::admission;
pub use snapshot::{
    Cursor, Holdings, InstructionQuery, LedgerSnapshot, MandateChange, MergedStream, OfferQuery,
    Page, Progress, Subscription, TradeCommand, UpdatePage,
};
pub use state::announcements::Announcement;
pub use state::change_rule::Tie;
pub use state::context::Context;
pub use state::rewind::Rewind;
pub use state::{GROWING_TABLES, Shown, State};
pub use sweep::{Pruning, Sweep, pruned_keys};
pub use topic::Topic;

pub use crate::core::{
    Effects, Fault, LookAhead, OwnVotes, Participant, Theft, Unbooked, VotesUnread,
};
