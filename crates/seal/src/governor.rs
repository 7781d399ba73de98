//! A governor, as a reader of the log: it drafts changes, and sees them into the log.
//!
//! **Invariant:** a change is only ever drafted from the registry as the log has it, and names the
//! change before it. So two people who govern at once cannot undo each other: see [`stream::Charter`].

use std::time::Duration;

use base::Fingerprint;
use base::version::{Feature, Mismatch};
use bytes::Bytes;
use commit::codec::{decode, encode};
use commit::{Amended, Roster};
use envelope::SecretKeys;
use ledger::{Calendar, Problem};
use stream::{Amendment, Approval, Batch, Council, MemberId, Start, Submission, Timestamp};

use crate::directory_key::{DirectorySecret, KeyInUse, OpenChange};
use crate::directory_log::DirectoryLog;
use crate::skimmed_change::SkimmedChange;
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

#[derive(Clone)]
pub struct Governor {
    keys: SecretKeys,
    roster: Roster,
    directory: DirectoryLog,
    /// The subject of the change after which what it drafts was proposed, unless that is the last.
    proposed_after: Option<Fingerprint>,
    /// `None` until it has read its own appointment.
    secret: Option<DirectorySecret>,
    key_in_use: KeyInUse,
    /// Changes to the directory that wait for that secret, or for a later one.
    sealed: Vec<(Timestamp, Bytes)>,
    /// With the days that have closed, which the last list no longer has.
    calendar: Calendar,
    /// The next secret, if the proposer of the next change has made it.
    offered: Option<DirectorySecret>,
    founded_at: Option<Timestamp>,
    is_for_tests: bool,
    /// The digests of all the changes that it has read.
    chain: Vec<Fingerprint>,
    /// The names of all who have ever had a seat.
    seated: Vec<String>,
    replayed: usize,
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
        let (roster, directory, sealed, changed_at, offset, sent_until) = Default::default();
        Self {
            keys,
            roster,
            directory,
            proposed_after: None,
            secret: None,
            key_in_use: KeyInUse::default(),
            sealed,
            calendar: Calendar::default(),
            offered: None,
            founded_at: None,
            is_for_tests: false,
            chain: Vec::new(),
            seated: Vec::new(),
            replayed: 0,
            changed_at,
            offset,
            head: None,
            sent_until,
        }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// It adds up the whole directory, which no command needs.
    pub fn registry(&self) -> Registry {
        let mut directory = self.directory.whole();
        if self.roster.protocol().allows(Feature::DirectoryRows) {
            directory.share_numbers();
        }
        Registry { roster: self.roster.clone(), directory }
    }

    /// The registry with as much of the directory as `change` concerns.
    pub fn registry_for(&self, change: &Change) -> Registry {
        Registry { roster: self.roster.clone(), directory: self.directory.excerpt_for(change) }
    }

    /// The calendar as the nodes have it, and the offset of the founding, from which they have statements.
    pub fn calendar(&self) -> (&Calendar, Timestamp) {
        (&self.calendar, self.founded_at.unwrap_or_default())
    }

    /// How far ahead a maturity must lie. The nodes would put an earlier one off.
    pub fn notice_of_maturity(&self) -> Duration {
        if self.is_for_tests { Duration::ZERO } else { ledger::Maturity::NOTICE }
    }

    /// Call it once it has caught up.
    pub fn council(&self) -> &Council {
        self.roster.charter.council.as_ref().expect("it has read its own appointment")
    }

    pub fn offset(&self) -> Timestamp {
        self.offset
    }

    pub fn has_read(&self, change: &Amendment) -> bool {
        self.chain.contains(&change.digest())
    }

    /// How many lost changes the log began with when it was last resumed.
    pub fn replayed(&self) -> usize {
        self.replayed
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
            if let Some(resumed) = self.roster.resumed_by(delivery) {
                (self.roster, self.replayed) = (resumed, 0);
            }
            if let Some(change) = self.roster.admitted(delivery) {
                self.follow(&change, &delivery.part, delivery.timestamp)?;
                self.chain.push(self.roster.charter.last);
                self.replayed += usize::from(delivery.is_replayed());
            }
        }
        self.offset = batch.through.offset;
        if self.secret.is_none() && self.has_read_to_the_head() {
            return Err(Unreadable::WrongKey);
        }
        Ok(())
    }

    pub fn has_ever_seated(&self, name: &str) -> bool {
        self.seated.iter().any(|it| it == name)
    }

    fn follow(&mut self, change: &Amendment, part: &[u8], at: Timestamp) -> Result<(), Mismatch> {
        let Amended { roster, directory } = self.roster.after(change, at)?;
        let mut retired = roster.retired.iter().skip(self.roster.retired.len());
        let has_retired = retired.any(|it| it.member >= MemberId::FIRST_PARTICIPANT);
        if let Some(sealed) = directory {
            self.read_directory(sealed, part, at);
            self.directory.set_subject(roster.charter.last_subject());
        }
        self.key_in_use.is_spent |= has_retired;
        self.seated.extend(change.council.iter().flat_map(|it| it.governors.keys().cloned()));
        self.roster = roster;
        self.founded_at.get_or_insert(at);
        (self.changed_at, self.sent_until) = (at, Timestamp::ZERO);
        self.offered.take_if(|_| {
            !self.key_in_use.needs_new_secret(&self.roster.charter) || change.council.is_some()
        });
        Ok(())
    }

    /// A reader cannot check its `part` against the signatures, so a secret in it counts only if it opens the change.
    fn read_directory(&mut self, change: Bytes, part: &[u8], at: Timestamp) {
        self.sealed.push((at, change.clone()));
        let secrets =
            self.secret.clone().into_iter().chain(DirectorySecret::open(part, &self.keys));
        let mut opening = secrets.filter_map(|secret| Some((secret.key_of(&change)?, secret)));
        let Some(((key, plaintext), secret)) = opening.next() else { return };
        let in_use = &mut self.key_in_use;
        (self.secret, in_use.name, in_use.is_spent) = (Some(secret), key.name, false);
        let (times, changes): (Vec<_>, Vec<_>) = self.sealed.drain(..).unzip();
        if changes.len() == 1
            && let Some(skimmed) = SkimmedChange::of(plaintext)
        {
            return self.directory.push_skimmed(skimmed);
        }
        for (at, opened) in times.into_iter().zip(key.open_chain(&changes)) {
            let Some(OpenChange { delta, holders, .. }) = opened else { continue };
            self.is_for_tests |= delta.is_for_tests && self.founded_at.is_none_or(|it| it == at);
            if let Some(listed) = &delta.calendar {
                self.calendar = self.calendar.joined_with(listed, at);
            }
            self.directory.push(delta);
            if let Some(holders) = holders {
                in_use.holders = holders;
            }
        }
    }

    /// Has it draft as the proposer did, who had read up to the change with this subject.
    pub fn draft_as_proposed_after(&mut self, after: Fingerprint) {
        self.proposed_after = Some(after);
    }

    pub fn has_changed_since_proposal(&self) -> bool {
        self.after() != self.roster.charter.last_subject()
    }

    fn after(&self) -> Fingerprint {
        self.proposed_after.unwrap_or(self.roster.charter.last_subject())
    }

    /// `None` if it has no seat, and so must not know it.
    fn next_secret(&self) -> Option<DirectorySecret> {
        let (charter, own) = (&self.roster.charter, self.keys.public());
        self.key_in_use.seated(charter).find(|it| it.keys.sealing == own.sealing)?;
        Some(
            self.offered.clone().unwrap_or_else(|| DirectorySecret::next(&self.keys, self.after())),
        )
    }

    /// What the other governors need in order to draft the next change just as this one does, if anything.
    pub fn offer(&self) -> Option<Vec<u8>> {
        let (charter, in_use) = (&self.roster.charter, &self.key_in_use);
        let next = self.next_secret().filter(|_| in_use.needs_new_secret(charter))?;
        let copies =
            in_use.seated(charter).map(|it| next.offer(&self.keys, &it.keys, self.after()));
        Some(encode(&Vec::from_iter(copies)))
    }

    /// Returns false unless a present governor has made that [`offer`](Self::offer) for the next change.
    pub fn accept(&mut self, offer: &[u8]) -> bool {
        let (charter, copies) = (&self.roster.charter, decode::<Vec<Bytes>>(offer));
        let copies = copies.unwrap_or_default();
        self.offered = (self.key_in_use.seated(charter))
            .find_map(|it| DirectorySecret::among(&copies, &it.keys, &self.keys, self.after()));
        self.offered.is_some()
    }

    /// `None` if the registry has all of the change already. Call it once it has caught up.
    pub fn draft(&self, change: &Change) -> Result<Option<Publication>, Problem> {
        let secret = self.secret.as_ref().expect("it has read its own appointment");
        let registry = self.registry_for(change);
        let wanted = change.applied_to(&registry)?;
        if wanted == registry {
            return Ok(None);
        }
        if let Change::SetMaturity { maturity, .. } = change
            && maturity.at <= self.offset.plus(self.notice_of_maturity())
        {
            let what = match self.is_for_tests {
                true => format!("A maturity must lie ahead, and offset {} has passed", maturity.at),
                false => format!(
                    "A maturity must lie three days ahead, to give holders notice, so after offset {}. Only a \
                     ledger founded with `for_tests = true` takes an earlier one",
                    self.offset.plus(self.notice_of_maturity())
                ),
            };
            return Err(crate::change::refused(what));
        }
        let mut draft = Publication::between(
            (&registry, &wanted),
            Some((change, self.after())),
            change.nominees(),
            (secret, &self.key_in_use, self.next_secret().as_ref()),
            false,
        )?;
        if self.has_changed_since_proposal() {
            let latest_first = self.roster.charter.recent.iter().rev().map(|(subject, _)| *subject);
            let since = latest_first.take_while(|it| *it != self.after()).collect();
            let delta = wanted.directory.changes_since(&registry.directory);
            draft.overwrites = self.directory.overwritten_by(&delta, &since);
        }
        Ok(Some(draft))
    }

    /// A draft for each [piece](Change::pieces) that the registry lacks, as it will be once those before it are made.
    pub fn drafts(&self, change: &Change) -> Result<Vec<Publication>, Problem> {
        let (mut ahead, mut drafts) = (self.clone(), Vec::new());
        ahead.draft_as_proposed_after(self.after());
        for piece in change.pieces() {
            if let Some(draft) = ahead.draft(&piece)? {
                let (amendment, part) = draft.as_read_by_governors();
                ahead.follow(amendment, part, self.offset).map_err(crate::version_problem)?;
                drafts.push(draft);
            }
        }
        Ok(drafts)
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
        let send_by = match change {
            Change::SetMaturity { maturity, .. } => {
                self.offset.plus(SEND_WITHIN).min(maturity.at.minus(self.notice_of_maturity()))
            }
            _ => self.offset.plus(SEND_WITHIN),
        };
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
