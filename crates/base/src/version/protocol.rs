//! The protocol version, which governance raises at one offset of the log, and the features that it gates.

use serde::{Deserialize, Serialize};

use crate::version::Version;

/// The format version that is in force at some offset of a ledger's log.
///
/// A core asks only what it [allows](Self::allows), so every build makes the same of the same log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Protocol(Version);

/// A rule or a stored form that the builds of some earlier format lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Instructions have settlement dates, holds and priorities, can be amended, and keep to a calendar.
    Controls,
    /// The stored changes of an instruction name the suspensions that hold it up.
    SuspensionObstacles,
    /// A participant stores the directory by the row, and its names have the same numbers at every node.
    DirectoryRows,
    /// A proposal outlasts the changes that do not conflict with it.
    ConcurrentProposals,
    /// An instruction expires as soon as that of a party which it needs has, or its last attempt has aborted.
    SharedExpiry,
    /// Twins log the expiry of a coordination that waits for its sides without a settle-by time.
    HeldCoordinations,
    /// A coordinator that is also a side may log both of its roles in one notice.
    CoordinatedInstructions,
    /// A participant closes an id through the log before it refuses a call that gave no expiry.
    RecordedRefusals,
    /// Requests, parcels and notices have their compact forms. The earlier forms are still read.
    CompactMessages,
    /// Offers are matched on their terms, and settle whole or in parts.
    Offers,
    /// Trades may be funded net, and settle in batches that a netting agent submits.
    Netting,
    /// A participant's store has a row for the protocol version.
    StoredProtocol,
    /// Each upload of a backup's part has a name of its own, which the catalog records.
    UniquePartNames,
    /// Each write to a sequencer's log says how far that was synced before it.
    SyncedThrough,
    /// Signatures on a retirement, or on one name's reference data, go stale as those on other changes do.
    StaleSignatures,
    /// Twins name an offer by what is the same at both.
    StableOffers,
    /// The first expiry that twins log for a coordination stands, unless its call is turned away.
    StandingCoordinations,
    /// The record of an id that has committed under mandates keeps a hash of each side's legs.
    DigestsOfSides,
    /// Two nodes come to agree on an instruction or an offer, whatever either has dropped or has read too late.
    AgreeingEnds,
    /// A coordinator tells the sides of a deadline or a date that they may not know of.
    SharedTimeLimits,
    /// The log orders what users are about to enter.
    Announcements,
    /// A node keeps when an account was first used, even if that was for lots alone.
    FirstUses,
    /// Votes keep the whole order of priorities, and a coordinator passes a side's cancellation on.
    Standing,
    /// The netting agent hears of a trade only once all of its parties have opted in.
    NettingConsent,
    /// Each trade in a batch may issue as many contracts as it could alone.
    BulkIssuesInBatches,
    /// A part of an offer goes by what its deliverer holds now, and not by what it held at its release.
    CurrentParts,
    /// The log decides whether a change takes effect: at most once, and never over one that its caller had not seen.
    OrderedChanges,
    /// A business date follows its day when the calendar changes, and a closed day stays as it was.
    BusinessDates,
    /// Each entry of a sequencer's log says how far that was known to be decided.
    DecidedIndex,
    /// The rules of format 7, on which later formats build. The log of an earlier format is replayed by those in `legacy`.
    LiveRules,
    /// The rules and the stored facts in which format 8 differs from format 7.
    RevisedRules,
}

impl Feature {
    pub fn since(self) -> Version {
        match self {
            Self::Controls => Version(5),
            Self::UniquePartNames => Version(5),
            Self::CompactMessages => Version(5),
            Self::Offers => Version(5),
            Self::Netting => Version(5),
            Self::StoredProtocol => Version(5),
            Self::RecordedRefusals => Version(5),
            Self::CoordinatedInstructions => Version(5),
            Self::HeldCoordinations => Version(5),
            Self::ConcurrentProposals => Version(5),
            Self::DirectoryRows => Version(5),
            Self::SharedExpiry => Version(5),
            Self::SuspensionObstacles => Version(5),
            Self::SyncedThrough => Version(6),
            Self::StaleSignatures => Version(6),
            Self::StableOffers => Version(6),
            Self::StandingCoordinations => Version(6),
            Self::DigestsOfSides => Version(6),
            Self::AgreeingEnds => Version(6),
            Self::SharedTimeLimits => Version(6),
            Self::NettingConsent => Version(6),
            Self::Announcements => Version(6),
            Self::FirstUses => Version(6),
            Self::Standing => Version(6),
            Self::BulkIssuesInBatches => Version(6),
            Self::CurrentParts => Version(6),
            Self::OrderedChanges => Version(6),
            Self::BusinessDates => Version(6),
            Self::DecidedIndex => Version(7),
            Self::LiveRules => Version(7),
            Self::RevisedRules => Version(8),
        }
    }
}

impl Protocol {
    /// A node writes under this until it has read any of the log, since every build reads that.
    pub const OLDEST: Self = Self(Version::OLDEST);

    pub const fn of(version: Version) -> Self {
        Self(version)
    }

    pub fn allows(self, feature: Feature) -> bool {
        self.0 >= feature.since()
    }

    /// A build trades only under its own format. Under an earlier one it replays, answers reads and takes the upgrade.
    pub fn is_current(self) -> bool {
        self.0 == Version::newest()
    }

    /// Whatever is stored or signed under this protocol is written in this version.
    pub fn version(self) -> Version {
        self.0
    }
}

/// A new ledger begins with the newest protocol.
impl Default for Protocol {
    fn default() -> Self {
        Self(Version::newest())
    }
}
