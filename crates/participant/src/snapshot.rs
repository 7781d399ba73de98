//! The front ledger snapshot: all that a client can ask of a node, answered from one snapshot of its store.
//!
//! The ledger snapshot changes nothing and waits for nothing. Where a call needs something to be sequenced, it
//! returns the submission, and the caller comes back with a later snapshot.

pub(crate) mod queries;
pub mod submissions;

use std::time::Duration;

use commit::codec::encode;
use ledger::{Code, Offset, Party, Problem};
use serde::Serialize;
use store::{Read, StoreError};
use stream::{DedupKey, MAX_SUBMISSION_BYTES, ONCE_WINDOW, Submission};

pub use self::queries::holdings::{Cursor, Holdings, Page};
pub use self::queries::instructions::InstructionQuery;
pub use self::queries::merged_stream::MergedStream;
pub use self::queries::offers::OfferQuery;
pub(crate) use self::queries::receipts::stored_commit;
pub use self::queries::update_page::{Subscription, UpdatePage};
pub(crate) use self::submissions::cancel::Cancelling;
pub use self::submissions::mandates::MandateChange;
pub(crate) use self::submissions::notices::Withdrawal;
pub use self::submissions::trade_command::{Progress, TradeCommand};
use crate::Context;
use crate::call_error::CallError;
use crate::state::schema::{HORIZON, POSITION, PRUNED_THROUGH, hosted_parties};

pub(crate) const DEFAULT_EXPIRY: Duration = Duration::from_secs(30);

pub struct LedgerSnapshot<'a> {
    db: &'a dyn Read,
    context: &'a Context,
    offset: Offset,
    /// History up to here counts as pruned, although the store may keep it for a twin.
    own_horizon: Offset,
    /// A trade's state comes without its legs and contracts, which saves reading its update.
    is_brief: bool,
}

type Answer<T> = Result<T, CallError>;

impl<'a> LedgerSnapshot<'a> {
    pub fn new(snapshot: &'a dyn Read, context: &'a Context) -> Answer<Self> {
        let (_, position) = POSITION.get(snapshot, &())?.ok_or(Problem::from(Code::NotReady))?;
        Ok(Self {
            db: snapshot,
            context,
            offset: position.offset,
            own_horizon: Offset::ZERO,
            is_brief: false,
        })
    }

    /// Answers as if a sweep had pruned the history up to `horizon`.
    pub fn with_horizon(self, horizon: Offset) -> Self {
        Self { own_horizon: horizon.min(self.offset), ..self }
    }

    /// Holdings can be read as of this offset and later ones.
    fn horizon(&self) -> Result<Offset, StoreError> {
        Ok(HORIZON.get(self.db, &())?.unwrap_or_default().max(self.own_horizon))
    }

    /// None of the party's updates up to this offset is shown.
    fn pruned_through(&self, party: &Party) -> Result<Offset, StoreError> {
        Ok(PRUNED_THROUGH.get(self.db, party)?.unwrap_or_default().max(self.own_horizon))
    }

    /// The moment that every answer of this ledger snapshot reflects.
    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn context(&self) -> &Context {
        self.context
    }

    /// The parties that this node hosts, in alphabetical order.
    pub fn hosted_parties(&self) -> Answer<Vec<Party>> {
        Ok(hosted_parties(self.db, self.context.me())?)
    }

    /// For a client that names no expiry.
    pub fn default_expiry(&self) -> Offset {
        self.offset.plus(DEFAULT_EXPIRY)
    }

    pub(crate) fn announcements(
        &self,
        party: &Party,
    ) -> Answer<Vec<(Offset, crate::Announcement)>> {
        self.check_hosts(party)?;
        Ok(crate::state::announcements::recent(self.db, party, self.offset)?)
    }

    pub fn check_hosts(&self, party: &Party) -> Result<(), Problem> {
        if self.context.directory.host(party)? == self.context.me() {
            return Ok(());
        }
        Err(Problem::new(Code::WrongNode, format!("This node does not host {party}")))
    }

    /// The expiry for something that must be sequenced at most once. A rival with the same tag is
    /// either in this snapshot, where the ledger snapshot has looked for it, or later than the snapshot and so
    /// within the sequencer's window of whatever is sent now.
    fn send_by(&self, expires_at: Offset) -> Offset {
        expires_at.min(self.offset.plus(ONCE_WINDOW))
    }

    fn dedup_key(&self, subject: &impl Serialize) -> DedupKey {
        let key = self.context.keyring.first_secret().own_key("harbourline once tag");
        DedupKey(*key.fingerprint(&encode(subject)).first_chunk().expect("it has 32 bytes"))
    }
}

fn check_size(submission: Submission) -> Result<Submission, Problem> {
    if submission.payload_bytes() > MAX_SUBMISSION_BYTES {
        return Err(Problem::new(Code::TooLarge, "Encrypted, the request exceeds 4 MiB"));
    }
    Ok(submission)
}
