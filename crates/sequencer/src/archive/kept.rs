//! Log compaction: the envelopes that one member still needs outlast their segments, so that the rest can go.
//!
//! `kept/MEMBER-AFTER-THROUGH` holds what the member was sent between those times, and what it sent to
//! the mediator, which it may have to read back. A member's objects follow one another without a hole
//! for as long as it needs any of them.
//!
//! **Invariant.** An object is confirmed before its segments are deleted, and before a smaller one that
//! it has absorbed is. Each says which envelope came before it, so a reader is never served past one that is missing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use futures::future::join_all;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use stream::{Batch, MemberId, Position, StreamError, Timestamp};

use super::pruning::REQUESTS_IN_FLIGHT;
use super::records::if_found;
use super::{Archive, Backups, Boundary, Error, Opened, Pruning, Stretch, is_covered};

pub(super) const KEPT: &str = "kept";
/// An object that is smaller is absorbed by the next, or each round of pruning would leave one.
const ABSORBED_BYTES: u64 = 64 << 10;

/// Which of a member's envelopes a reader wants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Received,
    SentToMediator,
}

/// An object, as a listing shows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kept {
    pub member: MemberId,
    pub after: Timestamp,
    pub through: Timestamp,
    pub bytes: u64,
}

impl Kept {
    pub fn path(&self) -> Path {
        format!("{KEPT}/{}-{:020}-{:020}", self.member.0, self.after.0, self.through.0).into()
    }

    fn parse(path: &Path, bytes: u64) -> Option<Self> {
        let mut fields = path.filename()?.split('-');
        let kept = Self {
            member: MemberId(fields.next()?.parse().ok()?),
            after: Timestamp(fields.next()?.parse().ok()?),
            through: Timestamp(fields.next()?.parse().ok()?),
            bytes,
        };
        (kept.path() == *path).then_some(kept)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct KeptEnvelopes {
    /// When the member's last envelope before these was.
    previous: Timestamp,
    end: Position,
    received: Vec<Batch>,
    sent: Vec<Batch>,
}

/// For each member, where its new object begins, and what it holds.
type Gathered = BTreeMap<MemberId, (Timestamp, KeptEnvelopes)>;

/// For each member, where its first object begins, and its last envelope before that. It saves reading that object again.
pub(super) type Beginnings = Mutex<BTreeMap<MemberId, (Timestamp, Timestamp)>>;

impl Archive<'_> {
    /// Takes each member's last envelope in the segments that are `gone` back to the last that is not kept either.
    pub(super) async fn without_kept(
        &self,
        mut gone: BTreeMap<MemberId, Timestamp>,
        listed: &[Kept],
        anchors: &Backups,
    ) -> Result<BTreeMap<MemberId, Timestamp>, Error> {
        let firsts = listed.chunk_by(|one, next| one.member == next.member).map(|all| all[0]);
        let each = firsts.filter(|first| gone.contains_key(&first.member)).map(async |first| {
            // The member's anchor then covers whatever it was, so the object need not be read.
            let previous = match is_covered(anchors, first.member, first.after) {
                true => None,
                false => self.envelope_before(first).await?,
            };
            Ok::<_, Error>((first.member, previous.unwrap_or_default()))
        });
        let each = iter(Vec::from_iter(each)).buffered(REQUESTS_IN_FLIGHT);
        for (member, previous) in each.try_collect::<Vec<_>>().await? {
            gone.entry(member).and_modify(|last| *last = previous.min(*last));
        }
        Ok(gone)
    }

    /// Returns `None` if the object cannot say.
    async fn envelope_before(&self, first: Kept) -> Result<Option<Timestamp>, Error> {
        let beginnings = || self.beginnings.lock().expect("no holder of this lock panics");
        if let Some(known) = beginnings().get(&first.member).filter(|it| it.0 == first.after) {
            return Ok(Some(known.1));
        }
        let found = match if_found(self.get_value::<KeptEnvelopes>(&first.path()).await) {
            Err(Error::Unreadable(_)) => None,
            found => found?.flatten().map(|it| it.previous),
        };
        beginnings().extend(found.map(|previous| (first.member, (first.after, previous))));
        Ok(found)
    }

    /// One that has been absorbed since it was listed counts as sound.
    pub(super) async fn is_sound(&self, kept: Kept) -> Result<bool, Error> {
        Ok(!matches!(if_found(self.get_value::<KeptEnvelopes>(&kept.path()).await)?, Some(None)))
    }

    pub(super) async fn list_kept(&self) -> Result<Vec<Kept>, Error> {
        let objects: Vec<_> = self.store.list(Some(&KEPT.into())).try_collect().await?;
        let mut kept =
            Vec::from_iter(objects.iter().filter_map(|it| Kept::parse(&it.location, it.size)));
        kept.sort_unstable();
        Ok(kept)
    }

    /// What follows `from`, which the segments lack up to `lost_through`. A reader is never told that it
    /// has lost what is kept, since it would then wait for a backup that nobody has.
    pub(super) async fn read_kept(
        &self,
        member: MemberId,
        direction: Direction,
        from: Timestamp,
        mut lost_through: Timestamp,
    ) -> Result<Stretch, Error> {
        // A listing that is under way can miss both a new object and the one that it has absorbed.
        let mut listed = [self.list_kept().await?, self.list_kept().await?].concat();
        listed.sort_unstable();
        listed.dedup();
        for kept in listed.iter().filter(|it| it.member == member && it.through > from) {
            let Some(found) = self.get_value::<KeptEnvelopes>(&kept.path()).await? else {
                continue;
            };
            let (complete_after, mut batches) = match direction {
                Direction::Received => (found.previous, found.received),
                Direction::SentToMediator => (kept.after, found.sent),
            };
            if complete_after > from {
                lost_through = lost_through.min(complete_after);
                break;
            }
            if batches.last().is_none_or(|last| last.through != found.end) {
                batches.push(Batch { deliveries: Vec::new(), through: found.end });
            }
            batches.retain(|Batch { through, .. }| {
                through.offset > from && !self.lineage.has_given_up(through.epoch, through.offset)
            });
            batches.iter_mut().for_each(|it| it.deliveries.retain(|it| it.timestamp > from));
            if !batches.is_empty() {
                return Ok(Stretch::Batches(batches));
            }
        }
        Ok(Stretch::Broken(StreamError::Pruned { through: lost_through }))
    }

    /// Deletes those that `anchors` have made needless, and returns the others.
    pub(super) async fn review_kept(
        &self,
        mut listed: Vec<Kept>,
        anchors: &Backups,
        pruned: &Boundary,
    ) -> Result<Vec<Kept>, Error> {
        let needless = listed.extract_if(.., |kept| {
            let last = pruned.last_envelopes.get(&kept.member).copied();
            let last = last.filter(|_| kept.through <= pruned.at).unwrap_or(Timestamp::MAX);
            is_covered(anchors, kept.member, last.min(kept.through))
        });
        self.delete_each(Vec::from_iter(needless.map(|it| it.path()))).await?;
        Ok(listed)
    }

    /// Stores what `anchors` do not cover of `segments`, which follow one another. Returns how many of
    /// those, from the first on, may now be deleted, and whether the store was full.
    pub(super) async fn keep_apart(
        &self,
        segments: &[Arc<Opened>],
        pruning: &Pruning,
        listed: &[Kept],
    ) -> Result<(usize, bool), Error> {
        let anchors = &pruning.anchors;
        let store = async |gathered: Option<(Gathered, usize)>| {
            let Some((gathered, count)) = gathered else { return Ok(0) };
            self.store_kept(gathered).await.map(|()| count)
        };
        let attempt =
            async |count| store(self.gather(&segments[..count], anchors, listed).await?).await;
        let is_refused = |stored: &Result<usize, Error>| matches!(stored, Err(Error::Refused(_)));
        let mut stored = attempt(segments.len()).await;
        if !is_refused(&stored) {
            return Ok((stored?, false));
        }
        for piece in self.list_reserve().await? {
            // The other half is for the votes.
            let mut room = Some(piece.size / 2);
            let fitting = segments.iter().take_while(|opened| {
                room = room.and_then(|room| room.checked_sub(opened.weight_beyond(anchors)));
                room.is_some()
            });
            // An upload that has been refused keeps trying, and fills the reserve. So the copy must be at hand.
            let gathered =
                self.gather(&segments[..fitting.count().max(1)], anchors, listed).await?;
            self.delete(&piece.location).await?;
            stored = store(gathered).await;
            if !is_refused(&stored) {
                return Ok((stored?, true));
            }
        }
        self.make_room(segments[0].directory.boundary.at, pruning).await?;
        stored = attempt(segments.len()).await;
        if is_refused(&stored) && segments.len() > 1 {
            stored = attempt(1).await;
        }
        Ok((stored?, true))
    }

    /// Returns how many segments that is of, unless it is none. One with a damaged share is taken
    /// alone, and gets a note of a gap, behind which it stays.
    async fn gather(
        &self,
        segments: &[Arc<Opened>],
        anchors: &Backups,
        listed: &[Kept],
    ) -> Result<Option<(Gathered, usize)>, Error> {
        let mut gathered = Gathered::new();
        for (count, opened) in segments.iter().enumerate() {
            let (directory, from) = (&opened.directory, opened.directory.boundary.at);
            let uncovered = directory.recipients().filter(|it| !is_covered(anchors, it.0, it.1));
            let mut members = Vec::from_iter(uncovered.map(|(member, _)| member));
            members.extend(gathered.keys().copied().chain(listed.iter().map(|it| it.member)));
            members.sort_unstable();
            members.dedup();

            let has_votes = members.iter().any(|member| directory.voters.contains(member));
            let readers = members.iter().copied().chain(has_votes.then_some(MemberId::MEDIATOR));
            let shares = join_all(readers.clone().map(|it| self.share(opened, it, from))).await;
            let mut sound = BTreeMap::new();
            for (reader, share) in readers.zip(shares) {
                match share {
                    Ok(batches) => _ = sound.insert(reader, batches),
                    Err(Error::Damaged(_)) if count > 0 => return Ok(Some((gathered, count))),
                    Err(Error::Damaged(_)) => {
                        let last = directory.shares[&reader].last_envelope;
                        self.note_damage(opened, reader, last).await?;
                    }
                    Err(error) => return Err(error),
                }
            }
            let is_damaged = sound.len() < members.len() + usize::from(has_votes);
            let votes = sound.remove(&MemberId::MEDIATOR);
            for (member, received) in sound {
                let previous = directory.boundary.last_envelopes.get(&member).copied();
                let new =
                    KeptEnvelopes { previous: previous.unwrap_or_default(), ..Default::default() };
                // Without its votes, the object begins too late to pass for having them.
                let lacks_votes = votes.is_none() && directory.voters.contains(&member);
                let after = if lacks_votes { directory.through.offset } else { from };
                let (_, kept) = gathered.entry(member).or_insert((after, new));
                let sent = votes.iter().flatten().map(|batch| {
                    let own = batch.deliveries.iter().filter(|it| it.sender == member);
                    Batch { deliveries: own.cloned().collect(), through: batch.through }
                });
                kept.sent.extend(sent.filter(|it| !it.deliveries.is_empty()));
                kept.received.extend(received.into_iter().filter(|it| !it.deliveries.is_empty()));
                kept.end = directory.through;
            }
            if is_damaged {
                return Ok(Some((gathered, 1)));
            }
        }
        Ok((!segments.is_empty()).then_some((gathered, segments.len())))
    }

    async fn store_kept(&self, gathered: Gathered) -> Result<(), Error> {
        let listed = &if gathered.is_empty() { Vec::new() } else { self.list_kept().await? };
        let each = gathered.into_iter().map(async |(member, (after, mut new))| {
            let mut kept = Kept { member, after, through: new.end.offset, bytes: 0 };
            self.skip_what_is_stored(&mut kept, &mut new, listed).await?;
            if kept.after > after && kept.after >= kept.through {
                return Ok(());
            }
            let is_absorbed = |it: &&Kept| {
                (it.member, it.through) == (member, kept.after) && it.bytes < ABSORBED_BYTES
            };
            self.store_one(kept, &new, listed.iter().find(is_absorbed)).await
        });
        iter(Vec::from_iter(each)).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// An attempt that was refused another member's object may have stored this one's. That is built on, once it has been
    /// read back and confirmed.
    async fn skip_what_is_stored(
        &self,
        kept: &mut Kept,
        new: &mut KeptEnvelopes,
        listed: &[Kept],
    ) -> Result<(), Error> {
        for stored in listed.iter().filter(|it| it.member == kept.member) {
            if (stored.after..stored.through).contains(&kept.after)
                && kept.after < kept.through
                && let Some(Some(KeptEnvelopes { end, .. })) =
                    if_found(self.get_value(&stored.path()).await)?
                && !self.lineage.has_given_up(end.epoch, end.offset)
            {
                self.guard.check_unchanged(self.store, self.serial).await?;
                let is_stored = |batch: &mut Batch| batch.through.offset <= stored.through;
                let skipped = new.received.extract_if(.., is_stored).flat_map(|it| it.deliveries);
                new.previous = skipped.last().map_or(new.previous, |it| it.timestamp);
                new.sent.retain_mut(|batch| !is_stored(batch));
                kept.after = stored.through;
            }
        }
        Ok(())
    }

    async fn store_one(
        &self,
        kept: Kept,
        new: &KeptEnvelopes,
        absorbed: Option<&Kept>,
    ) -> Result<(), Error> {
        if let Some(absorbed) = absorbed.filter(|it| it.through < kept.through)
            && let Some(Some(mut all)) =
                if_found(self.get_value::<KeptEnvelopes>(&absorbed.path()).await)?
        {
            all.received.extend_from_slice(&new.received);
            all.sent.extend_from_slice(&new.sent);
            all.end = new.end;
            match self.put_confirmed(&Kept { after: absorbed.after, ..kept }.path(), &all).await {
                Ok(()) => return self.delete(&absorbed.path()).await,
                // There may be room for the new ones alone.
                Err(Error::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.put_confirmed(&kept.path(), new).await
    }
}
