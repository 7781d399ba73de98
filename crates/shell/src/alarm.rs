//! What an operator should see to, though the node can work meanwhile.

use crate::Health;

/// Each has a section of docs/operate/runbook.md, and a rule in monitoring/alerts.yml.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alarm {
    /// A party here has not opened `*` since the log was resumed.
    AccountsFrozen,
    ArchiveFailing,
    /// The archive has used most of its budget.
    ArchiveFilling,
    /// The archive has lost envelopes that no backup covers.
    ArchiveGap,
    BackupFailing,
    /// An owner's node and an issuer's disagree about the contracts that they share. Which
    /// instrument it is, the API tells those whose token may read it.
    BooksDiffer,
    /// A peer's statements of those contracts have not come, or not all, for several rounds.
    BooksUncompared,
    /// The certificate of a participant's API is in its last month, or is not valid at all.
    CertificateExpiring,
    IdentityProviderFailing,
    /// A trade has committed that this member's keys approved, and this node did not.
    KeysStolen,
    /// A sequencer has found its log damaged, and has set files aside.
    LogDamaged,
    /// The sequencer has halted, because its log may lack committed entries.
    LogLost,
    /// A mediator's or a participant's link, disk or processor is much slower than most members'.
    NodeSlow,
    NoMediator,
    /// A twin has matched, settled or ended an offer otherwise, and it is still open here.
    OffersDiffer,
    /// A member's backups have long kept the archive from being pruned.
    PruningHeld,
    /// A member has used more than half of the burst that its quota allows.
    QuotaLow,
    /// The node has refused a link or some data of another format version.
    VersionMismatch,
    /// A replica's link, disk or processor is much slower than its peers'.
    SequencerSlow,
    /// The leader passes submissions over, as the room for what members have yet to sync is full.
    SpareFull,
}

impl Alarm {
    pub const ALL: [Self; 20] = [
        Self::AccountsFrozen,
        Self::ArchiveFailing,
        Self::ArchiveFilling,
        Self::ArchiveGap,
        Self::BackupFailing,
        Self::BooksDiffer,
        Self::BooksUncompared,
        Self::CertificateExpiring,
        Self::IdentityProviderFailing,
        Self::KeysStolen,
        Self::LogDamaged,
        Self::LogLost,
        Self::NodeSlow,
        Self::NoMediator,
        Self::OffersDiffer,
        Self::PruningHeld,
        Self::QuotaLow,
        Self::VersionMismatch,
        Self::SequencerSlow,
        Self::SpareFull,
    ];

    pub const fn code(self) -> &'static str {
        match self {
            Self::AccountsFrozen => "ACCOUNTS_FROZEN",
            Self::ArchiveFailing => "ARCHIVE_FAILING",
            Self::ArchiveFilling => "ARCHIVE_FILLING",
            Self::ArchiveGap => "ARCHIVE_GAP",
            Self::BackupFailing => "BACKUP_FAILING",
            Self::BooksDiffer => "BOOKS_DIFFER",
            Self::BooksUncompared => "BOOKS_UNCOMPARED",
            Self::CertificateExpiring => "CERTIFICATE_EXPIRING",
            Self::IdentityProviderFailing => "IDENTITY_PROVIDER_FAILING",
            Self::KeysStolen => "KEYS_STOLEN",
            Self::LogDamaged => "LOG_DAMAGED",
            Self::LogLost => "LOG_LOST",
            Self::NodeSlow => "NODE_SLOW",
            Self::NoMediator => "NO_MEDIATOR",
            Self::OffersDiffer => "OFFERS_DIFFER",
            Self::PruningHeld => "PRUNING_HELD",
            Self::QuotaLow => "QUOTA_LOW",
            Self::VersionMismatch => base::version::Mismatch::CODE,
            Self::SequencerSlow => "SEQUENCER_SLOW",
            Self::SpareFull => "SPARE_FULL",
        }
    }
}

impl Health {
    /// Raises an alarm, or with `None` clears it, and logs the change. Anybody who reaches the health
    /// port can read `what`, so it names no party or instrument.
    pub fn set_alarm(&mut self, alarm: Alarm, what: Option<String>) {
        let code = alarm.code();
        match what {
            Some(what) => {
                if self.alarms.insert(code.to_owned(), what.clone()).is_none() {
                    tracing::warn!(code, what, "alarm raised");
                }
            }
            None => {
                if self.alarms.remove(code).is_some() {
                    tracing::info!(code, "alarm cleared");
                }
            }
        }
    }
}
