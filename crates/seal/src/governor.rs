//! Governance, as a reader of the log and the only author of the registry.
//!
//! **Invariant:** each change that is sequenced was made from the registry just before it, so two
//! people who govern at once cannot undo each other. It holds because a change is tagged with the
//! number of those before it, and expires within the sequencer's window for tags. A rival is either
//! among those that were read, or so recent that the sequencer drops the second.

use std::ops::RangeInclusive;
use std::time::Duration;

use commit::codec::decode;
use commit::{Announcement, Member, Message, Retired, Roster};
use envelope::{PublicKeys, SecretKeys};
use ledger::{Code, Instrument, Party, Problem};
use rand::CryptoRng;
use shell::version::Mismatch;
use stream::{Batch, MemberId, ONCE_WINDOW, OnceTag, Quota, Start, Submission, Terms, Timestamp};

use crate::{Directory, DirectoryKey, Listing, Registry};

/// Each only adds to the registry, or sets what is read once for each submission, at its own timestamp.
#[derive(Clone, Debug)]
pub enum Change {
    Admit { name: String, keys: PublicKeys, parties: Vec<Party>, quota: Quota },
    AddParty { party: Party, host: String },
    AddInstrument { instrument: Instrument, listing: Listing },
    RotateKeys { name: String, to: Announcement, overlap: Duration },
    MoveSequencer { replica: u8, address: String },
    DecisionTimeout(Duration),
    SetQuota { name: String, quota: Quota },
    ReleaseArchive { name: String, is_released: bool },
    WaiveLegs { name: String, requested_at: Timestamp },
}

impl Change {
    /// No vote or verdict can be on its way for longer than the longest decision timeout.
    pub const OVERLAPS: RangeInclusive<Duration> =
        *Roster::DECISION_TIMEOUTS.end()..=Duration::from_secs(30 * 24 * 3600);
}

/// Why governance cannot read the log's registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("the log's registry was not signed with this governance key")]
    WrongKey,
    #[error(transparent)]
    Version(#[from] Mismatch),
}

pub struct Governor {
    keys: SecretKeys,
    registry: Registry,
    changes_read: u128,
    changed_at: Timestamp,
    offset: Timestamp,
    head: Option<Timestamp>,
    /// Until the log is past this, or has another change, what was last sent may yet be sequenced.
    sent_until: Timestamp,
}

pub enum Standing {
    /// The registry has all of the change, as of this offset at the latest.
    Done(Timestamp),
    Send(Submission),
    Waiting,
}

impl Governor {
    pub const START: Start = Start::Recent(Duration::ZERO);

    pub fn new(keys: SecretKeys) -> Self {
        let (registry, changed_at, offset, sent_until) = Default::default();
        Self { keys, registry, changes_read: 0, changed_at, offset, head: None, sent_until }
    }

    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    pub fn is_caught_up(&self) -> bool {
        self.head.is_some_and(|head| self.offset >= head)
    }

    pub fn on_head(&mut self, head: Timestamp) {
        self.head = Some(head);
    }

    pub fn on_batch(&mut self, batch: &Batch) -> Result<(), Unreadable> {
        let (public, Registry { roster, directory }) = (self.keys.public(), &mut self.registry);
        for delivery in batch.deliveries.iter().filter(|it| it.sender == MemberId::GOVERNANCE) {
            match decode(&delivery.common) {
                Ok(Message::Roster { roster: delta, signature }) => {
                    match roster.amended(delivery.sender, &delta, &signature, &public)? {
                        Some(next) => *roster = next,
                        None if self.changes_read == 0 => return Err(Unreadable::WrongKey),
                        None => {}
                    }
                }
                Ok(Message::Directory { ciphertext, signature }) => {
                    // What the nodes pass over, governance does too.
                    let _ =
                        Directory::authenticate(delivery.sender, &ciphertext, &signature, &public)
                            .and_then(|()| {
                                directory.amend(&ciphertext, &DirectoryKey::of(&self.keys))
                            });
                }
                _ => {}
            }
            self.changes_read += 1;
            (self.changed_at, self.sent_until) = (delivery.timestamp, Timestamp::ZERO);
        }
        self.offset = batch.through.offset;
        Ok(())
    }

    /// Call it after each batch until it is done. A change may be made twice, or taken up again
    /// after a crash: what the registry already has is not sent.
    pub fn advance(
        &mut self,
        change: &Change,
        rng: &mut impl CryptoRng,
    ) -> Result<Standing, Problem> {
        if !self.is_caught_up() || self.offset < self.sent_until {
            return Ok(Standing::Waiting);
        }
        let mut wanted = self.wanted(change)?;
        // The roster goes first, so that nobody meets a party whose host has no keys.
        let Registry { roster, directory } = &self.registry;
        let submission = if wanted.roster != *roster {
            wanted.roster.edition += 1;
            wanted.publish_roster(roster, &self.keys, rng).map_err(refused)?
        } else if let Some(first) =
            wanted.directory.publish_since(directory, &self.keys).into_iter().next()
        {
            first
        } else {
            return Ok(Standing::Done(self.changed_at));
        };
        self.sent_until = self.send_by();
        let once = Some(OnceTag(self.changes_read.to_le_bytes()));
        Ok(Standing::Send(Submission { expires_at: self.sent_until, once, ..submission }))
    }

    /// The registry as the change would leave it, or why it cannot be made.
    pub fn wanted(&self, change: &Change) -> Result<Registry, Problem> {
        let mut registry = self.registry.clone();
        let Registry { roster, directory } = &mut registry;
        match change {
            Change::Admit { name, keys, parties, quota } => {
                let member = admit(roster, name, keys, *quota)?;
                parties.iter().try_for_each(|party| add_party(directory, party, member))?;
            }
            Change::AddParty { party, host } => add_party(directory, party, named(roster, host)?)?,
            Change::AddInstrument { instrument, listing } => {
                directory.host(&listing.issuer)?;
                let listed = directory.instruments.entry(instrument.clone());
                if listed.or_insert_with(|| listing.clone()) != listing {
                    return Err(refused(format!("{instrument} has another kind or issuer")));
                }
            }
            Change::RotateKeys { name, to, overlap } => {
                let overlap = (*overlap).clamp(*Change::OVERLAPS.start(), *Change::OVERLAPS.end());
                rotate(roster, named(roster, name)?, to, self.send_by().plus(overlap))?;
            }
            Change::MoveSequencer { replica, address } => {
                roster.moved_sequencers.insert(*replica, address.clone());
            }
            Change::DecisionTimeout(timeout) => roster.decision_timeout = *timeout,
            Change::SetQuota { name, quota } => terms(roster, name)?.quota = *quota,
            Change::ReleaseArchive { name, is_released } => {
                terms(roster, name)?.is_archive_released = *is_released;
            }
            Change::WaiveLegs { name, requested_at } => {
                terms(roster, name)?.waived_request = Some(*requested_at);
            }
        }
        Ok(registry)
    }

    fn send_by(&self) -> Timestamp {
        self.offset.plus(ONCE_WINDOW)
    }
}

fn admit(
    roster: &mut Roster,
    name: &str,
    keys: &PublicKeys,
    quota: Quota,
) -> Result<MemberId, Problem> {
    if let Some(member) = roster.named(name) {
        if !roster.keys_ever(member).any(|ever| ever == keys) {
            return Err(refused(format!("There is already a member {name}, with other keys")));
        }
        return Ok(member);
    }
    check_new(roster, keys)?;
    let member = roster.next_member();
    if member == MemberId::SEQUENCER {
        return Err(refused("There is no room for another member"));
    }
    roster.members.insert(member, Member { name: name.to_owned(), keys: *keys });
    if quota != Quota::default() {
        terms(roster, name)?.quota = quota;
    }
    Ok(member)
}

fn terms<'a>(roster: &'a mut Roster, name: &str) -> Result<&'a mut Terms, Problem> {
    let member = named(roster, name)?;
    if member < MemberId::FIRST_PARTICIPANT {
        return Err(refused("Only a participant has a quota, holds the archive, or confirms legs"));
    }
    Ok(roster.terms.entry(member).or_default())
}

fn add_party(directory: &mut Directory, party: &Party, host: MemberId) -> Result<(), Problem> {
    if host < MemberId::FIRST_PARTICIPANT {
        return Err(refused("Only a participant hosts parties"));
    }
    if *directory.parties.entry(party.clone()).or_insert(host) != host {
        return Err(refused(format!("{party} has another host, which stores its contracts")));
    }
    Ok(())
}

fn rotate(
    roster: &mut Roster,
    member: MemberId,
    to: &Announcement,
    until: Timestamp,
) -> Result<(), Problem> {
    if roster.keys(member) == Some(&to.keys) {
        return Ok(());
    }
    check_new(roster, &to.keys)?;
    let listed = roster.members.get_mut(&member).expect("it was found by its name");
    let keys = std::mem::replace(&mut listed.keys, to.keys);
    roster.retired.push(Retired { member, keys, last_edition: roster.edition, until });
    roster.passes.insert(member, to.pass);
    Ok(())
}

/// Keys that nobody can seal for would leave their member without the directory, and without its views.
fn check_new(roster: &Roster, keys: &PublicKeys) -> Result<(), Problem> {
    if roster.members.keys().flat_map(|member| roster.keys_ever(*member)).any(|it| it == keys) {
        return Err(refused("Those keys have been announced before"));
    }
    if keys.are_usable() { Ok(()) } else { Err(refused("Those keys are not usable")) }
}

fn named(roster: &Roster, name: &str) -> Result<MemberId, Problem> {
    roster.named(name).ok_or_else(|| refused(format!("There is no member {name}")))
}

fn refused(why: impl std::fmt::Display) -> Problem {
    Problem::new(Code::InvalidRequest, why)
}
