//! A governor, as a reader of the log: it drafts changes, and sees them into the log.
//!
//! **Invariant:** a change is only ever drafted from the registry as the log has it, and names the
//! change before it. So two people who govern at once cannot undo each other: see [`stream::Charter`].

use std::time::Duration;

use commit::Amended;
use envelope::SecretKeys;
use ledger::Problem;
use shell::version::Mismatch;
use stream::{Amendment, Approval, Batch, Council, MemberId, Start, Submission, Timestamp};

use crate::directory_key::{DirectorySecret, KeyInUse, KeyName};
use crate::{Change, Publication, Registry};

/// A send that has not come back after this long has been lost, and is made again.
const SEND_WITHIN: Duration = Duration::from_secs(10);

/// Why a governor cannot read the log's registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("this key has never been a governor's on this ledger")]
    WrongKey,
    #[error(transparent)]
    Version(#[from] Mismatch),
}

pub struct Governor {
    keys: SecretKeys,
    registry: Registry,
    /// `None` until it has read its own appointment.
    secret: Option<DirectorySecret>,
    key_in_use: KeyInUse,
    /// Changes to the directory that wait for that secret.
    sealed: Vec<(KeyName, bytes::Bytes)>,
    changed_at: Timestamp,
    offset: Timestamp,
    head: Option<Timestamp>,
    /// Until the log is past this, or has another change, what was last sent may yet be sequenced.
    sent_until: Timestamp,
}

pub enum Standing {
    /// The registry has the change, as of this offset at the latest.
    Done(Timestamp),
    Send(Submission),
    Waiting,
}

impl Governor {
    pub const START: Start = Start::Recent(Duration::ZERO);

    pub fn new(keys: SecretKeys) -> Self {
        let (registry, sealed, changed_at, offset, sent_until) = Default::default();
        Self {
            keys,
            registry,
            secret: None,
            key_in_use: KeyInUse::default(),
            sealed,
            changed_at,
            offset,
            head: None,
            sent_until,
        }
    }

    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Call it once it has caught up.
    pub fn council(&self) -> &Council {
        self.registry.roster.charter.council.as_ref().expect("it has read its own appointment")
    }

    pub fn offset(&self) -> Timestamp {
        self.offset
    }

    pub fn is_caught_up(&self) -> bool {
        self.secret.is_some() && self.has_read_to_the_head()
    }

    fn has_read_to_the_head(&self) -> bool {
        self.head.is_some_and(|head| self.offset >= head)
    }

    pub fn on_head(&mut self, head: Timestamp) {
        self.head = Some(head);
    }

    /// It takes the founding on trust. Whatever it signed on top of a false one would name that, and
    /// so count on no true ledger.
    pub fn on_batch(&mut self, batch: &Batch) -> Result<(), Unreadable> {
        for delivery in batch.deliveries.iter().filter(|it| it.sender == MemberId::GOVERNANCE) {
            let (earlier, at) = (&self.registry.roster, delivery.timestamp);
            let change = Amendment::decode(&delivery.common);
            let Some(change) = change.filter(|it| earlier.charter.admits(it, at)) else { continue };
            let Amended { roster, directory } = earlier.after(&change, at)?;
            if let Some(sealed) = directory
                && let Ok(in_use) = KeyInUse::of(&sealed)
            {
                self.key_in_use = in_use;
                self.sealed.push((in_use.name, sealed));
            }
            let mut retired = roster.retired.iter().skip(earlier.retired.len());
            self.key_in_use.is_spent |= retired.any(|it| it.member >= MemberId::FIRST_PARTICIPANT);
            self.registry.roster = roster;
            if self.secret.is_none() {
                self.secret = DirectorySecret::open(&delivery.part, &self.keys);
            }
            (self.changed_at, self.sent_until) = (at, Timestamp::ZERO);
        }
        self.offset = batch.through.offset;
        match &self.secret {
            // What the nodes pass over, a governor does too.
            Some(secret) => {
                for (name, sealed) in self.sealed.drain(..) {
                    let change = secret.key(name).decrypt(&sealed);
                    let _ = change.and_then(|it| self.registry.directory.amend(it.delta));
                }
            }
            None if self.has_read_to_the_head() => return Err(Unreadable::WrongKey),
            None => {}
        }
        Ok(())
    }

    /// `None` if the registry has all of the change already. Call it once it has caught up.
    pub fn draft(&self, change: &Change) -> Result<Option<Publication>, Problem> {
        let secret = self.secret.as_ref().expect("it has read its own appointment");
        let wanted = change.applied_to(&self.registry)?;
        let draft = || {
            Publication::between(
                (&self.registry, &wanted),
                change.overlap(),
                change.nominees(),
                (secret, self.key_in_use),
            )
        };
        (wanted != self.registry).then(draft).transpose()
    }

    /// Call it after each batch until it is done. A change may be made twice, or taken up again
    /// after a crash: what the registry already has is not sent. `approve` is given each draft that
    /// is about to be sent, and the time at which that send expires.
    pub fn advance<E: From<Problem>>(
        &mut self,
        change: &Change,
        approve: impl FnOnce(&Self, &Publication, Timestamp) -> Result<Approval, E>,
    ) -> Result<Standing, E> {
        if !self.is_caught_up() || self.offset < self.sent_until {
            return Ok(Standing::Waiting);
        }
        let Some(draft) = self.draft(change)? else { return Ok(Standing::Done(self.changed_at)) };
        let send_by = self.offset.plus(SEND_WITHIN);
        let approval = approve(self, &draft, send_by)?;
        self.sent_until = send_by;
        Ok(Standing::Send(draft.submission(approval, send_by)))
    }

    /// As [`advance`](Self::advance), where all the governors who are to sign are at hand.
    pub fn advance_with(
        &mut self,
        change: &Change,
        signers: &[SecretKeys],
    ) -> Result<Standing, Problem> {
        self.advance(change, |_, draft, send_by| {
            let mut approval = Approval::until(send_by);
            signers.iter().for_each(|keys| crate::sign(&mut approval, draft.digest(), keys));
            Ok(approval)
        })
    }
}
