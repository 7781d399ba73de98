//! Every way in which a call can fail or a trade abort.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Deadline, Offset, TradeKey};

macro_rules! codes {
    ($($variant:ident $name:literal $retryable:literal $advice:literal,)*) => {
        /// A code's name never changes, in the API or on disk.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Code {
            $(#[doc = $advice] $variant,)*
        }

        impl Code {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// Whether the same call, under the same id, can succeed later.
            pub fn retryable(self) -> bool {
                match self { $(Self::$variant => $retryable,)* }
            }

            /// What to do about it.
            pub fn advice(self) -> &'static str {
                match self { $(Self::$variant => $advice,)* }
            }
        }
    };
}

codes! {
    // The call is turned away.
    InvalidName "INVALID_NAME" false "Correct the name.",
    InvalidAmount "INVALID_AMOUNT" false "Give an amount from 1 to 2^63 - 1, in the instrument's smallest unit.",
    InvalidTime "INVALID_TIME" false "Give an offset, in microseconds since the Unix epoch.",
    InvalidRequest "INVALID_REQUEST" false "Correct the request.",
    TooLarge "TOO_LARGE" false "Split the request, or shorten it.",
    UnknownParty "UNKNOWN_PARTY" false "Check the name against the registry.",
    UnknownInstrument "UNKNOWN_INSTRUMENT" false "Check the name against the registry.",
    Unauthenticated "UNAUTHENTICATED" false "Send a current token of this node, as `authorization: Bearer TOKEN`.",
    PermissionDenied "PERMISSION_DENIED" false "Use a token that names this party.",
    NotIssuer "NOT_ISSUER" false "Only an instrument's issuer is told who holds it. Ask as the issuer, whom the registry names.",
    WrongNode "WRONG_NODE" false "Call the node that hosts this party.",
    ForeignLeg "FOREIGN_LEG" false "Seal the trade with the client library, or have each side instruct its own node.",
    IdConflict "ID_CONFLICT" false "To retry, send the same terms with the same sealing key. The first trade may have settled, or may yet. Ask for its outcome before you take a new id.",
    HistoryPruned "HISTORY_PRUNED" false "Ask from the earliest offset given or a later one. To start afresh, list the contracts, and follow the updates after that listing's offset.",
    OffsetAbandoned "OFFSET_ABANDONED" false "The sequencers lost what followed the offset given, and the ledger has gone on without it. Undo all that you were told of later offsets, and ask from that one.",
    LogResumed "LOG_RESUMED" false "Commits may have been lost, and all that was open is frozen. Decide afresh what you still intend, and send that with the ticket: first your freezes, then `accounts reopen`, then the rest. Never add the ticket to a mere retry.",
    NotCommitted "NOT_COMMITTED" false "Only a committed trade has a receipt. Check the submitter and the id. Or ask what became of it, and give its offset as the minimum.",
    InvalidReceipt "INVALID_RECEIPT" false "Do not rely on it. If it is newer than your public keys, fetch those again.",
    UnknownInstruction "UNKNOWN_INSTRUCTION" false "Check the coordinator and the id. An instruction is known once `Instruct` has answered.",
    UnknownOffer "UNKNOWN_OFFER" false "Check the party and the reference. An offer is known once `MakeOffer` has answered.",
    UnknownAccount "UNKNOWN_ACCOUNT" false "Check the name against the party's accounts. A sub-account is known once `SetAccount` has opened it.",
    UnknownEvent "UNKNOWN_EVENT" false "Check the issuer and the id against the list of events. An id that was cancelled before it was announced stays closed.",
    AccountNotEmpty "ACCOUNT_NOT_EMPTY" false "Move or redeem all that it holds, and then close it.",
    TooLate "TOO_LATE" false "Read the instruction's status to see how it ends.",
    Cancelled "CANCELLED" false "Instruct under a new id.",
    InvalidProfile "INVALID_PROFILE" false "Correct the client's profile, or ask the node's operator for a new one.",
    VersionMismatch "VERSION_MISMATCH" false "Use a build of the same format version. `harbourline --version` shows it.",
    // This send did not go out, or its fate is not known.
    NotReady "NOT_READY" true "Try again after the delay given.",
    UpgradePending "UPGRADE_PENDING" true "The ledger takes no changes until its governors have run `harbourline govern upgrade`. Send it again under the same id.",
    Overloaded "OVERLOADED" true "Send it again under the same id, after the delay given.",
    QuotaExceeded "QUOTA_EXCEEDED" true "Send it again under the same id, after the delay given. If it keeps happening, send less or ask for a larger quota.",
    NodeSilent "NODE_SILENT" true "Send it again under the same id, after the delay given. Trades with others go on.",
    StaleRegistry "STALE_REGISTRY" true "Send it again under the same id. If you sealed it, fetch the registry and seal it afresh.",
    Unavailable "UNAVAILABLE" true "The outcome is not known. Try again under the same id.",
    Internal "INTERNAL" true "Try again under the same id. If it persists, tell the node's operator.",
    // The trade is over, and nothing moved.
    Expired "EXPIRED" false "The expiry or the earliest settle-by time has passed, and the trade did not settle. This code does not say why. Submit it under a new id.",
    OverloadedUntilDeadline "OVERLOADED_UNTIL_DEADLINE" false "The ledger was overloaded until the expiry or the settle-by time had passed, and the trade did not settle. Send it under a new id.",
    NoMandate "NO_MANDATE" false "A sender or receiver has no mandate on file that gives the submitter the right to do this, or that has room for this much. Have it granted, then submit under a new id.",
    InstructionMismatch "INSTRUCTION_MISMATCH" false "The sides' instructions do not agree. Compare them, then instruct under a new id.",
    InsufficientFunds "INSUFFICIENT_FUNDS" false "A sender holds less than it must pay, or is frozen. After a resumed log all are, until both the owner and the issuer have run `accounts reopen`. Fund or open it, then submit under a new id.",
    UnknownLot "UNKNOWN_LOT" false "The sender does not hold a lot of that name and size. List its contracts, then submit under a new id.",
    LotLabelTaken "LOT_LABEL_TAKEN" false "This instrument has had a lot with that label. Choose another, and submit under a new id.",
    BalanceOverflow "BALANCE_OVERFLOW" false "A receiver's balance would reach 2^63. Move less, under a new id.",
    Contended "CONTENDED" false "Earlier trades that were still undecided had reserved the holdings that this one needs, or what was left of a mandate's total limit. Submit it under a new id.",
    Postponed "POSTPONED" false "This attempt did not settle. Its instruction's status says whether another follows.",
    Suspended "SUSPENDED" false "Governance has suspended a member, a party or an instrument of this trade. The registry says which. Submit it under a new id once that is restored.",
    Matured "MATURED" false "An instrument of this trade has matured, and can only be redeemed. The registry says when.",
    TimedOut "TIMED_OUT" false "No verdict came within the decision timeout. Submit it under a new id, once all of its nodes are up.",
    Malformed "MALFORMED" false "A node could not verify its view of the trade. Seal it with a current registry, under a new id.",
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for Code {
    type Err = Problem;

    fn from_str(name: &str) -> Result<Self, Problem> {
        let code = Self::ALL.iter().find(|code| code.as_str() == name);
        code.copied().ok_or_else(|| Problem::new(Self::Internal, "The error code is not known"))
    }
}

impl Serialize for Code {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Code {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        smol_str::SmolStr::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// An error as a client sees it. The message never holds a memo.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Problem {
    pub code: Code,
    /// What went wrong, and what to do about it.
    pub message: String,
    pub retry_after: Option<Duration>,
    /// With [`Code::HistoryPruned`], the lowest offset for which the node can still answer the call.
    /// With [`Code::OffsetAbandoned`], the last offset that the lost history is known to share with the log.
    pub earliest_offset: Option<Offset>,
    /// With [`Code::IdConflict`], the time that stands, if the call differs from an earlier one only in its time.
    pub standing_deadline: Option<Deadline>,
}

impl Problem {
    /// `what` is a sentence without its full stop. The code's advice follows it.
    pub fn new(code: Code, what: impl fmt::Display) -> Self {
        Self { message: format!("{what}. {}", code.advice()), ..code.into() }
    }

    /// The usual advice, to submit afresh, would pay twice if the nodes try again too.
    pub fn of_attempt(code: Code) -> Self {
        let advice = Code::Postponed.advice();
        Self { message: advice.into(), ..code.into() }
    }

    pub fn other_deadline(TradeKey { submitter, id }: &TradeKey, standing: Deadline) -> Self {
        let message = format!(
            "What was given under the id {id} of {submitter} stands until {}, and this call cannot \
             change that time. To retry, give the same time. Take a new id only once it is cancelled \
             or has run out.",
            standing.at
        );
        Self { message, standing_deadline: Some(standing), ..Code::IdConflict.into() }
    }

    pub fn history_pruned(earliest: Offset) -> Self {
        let what = format!("This node's history now begins at offset {earliest}");
        Self { earliest_offset: Some(earliest), ..Self::new(Code::HistoryPruned, what) }
    }

    pub fn foreign_page_token() -> Self {
        Self::new(
            Code::InvalidRequest,
            "The page token is not from an earlier page of this listing",
        )
    }

    pub fn offset_abandoned(offset: Offset, lost_after: Offset) -> Self {
        let what = format!("Offset {offset} is in a history that was given up after {lost_after}");
        Self { earliest_offset: Some(lost_after), ..Self::new(Code::OffsetAbandoned, what) }
    }

    pub fn retry_after(self, delay: Duration) -> Self {
        Self { retry_after: Some(delay), ..self }
    }

    pub fn retryable(&self) -> bool {
        self.code.retryable()
    }
}

impl From<Code> for Problem {
    fn from(code: Code) -> Self {
        Self {
            code,
            message: code.advice().to_owned(),
            retry_after: None,
            earliest_offset: None,
            standing_deadline: None,
        }
    }
}
