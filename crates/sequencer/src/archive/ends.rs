//! The archive's checkpoint, for disaster recovery.
//!
//! `ends/T` holds the base at the end of the newest segment, which ends at time `T`. It is stored
//! after that segment, so the log can go on from it when every disk has been lost. Its registry seldom
//! changes, and is [stored apart](super::registries). `abandoned/T` keeps, as evidence, a
//! segment of a history that an operator has given up.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use stream::{Position, Timestamp};

use super::key::Place;
use super::layout::Directory;
use super::notes::Note;
use super::pruning::PRUNED;
use super::records::if_found;
use super::registries::REGISTRIES;
use super::{Archive, Error, SEGMENTS, path};
use crate::entry::{Base, Boundary, Stamp};
use crate::lineage::{self, Epoch, Placement};
use crate::segment::Segment;

pub(super) const ENDS: &str = "ends";
const ABANDONED: &str = "abandoned";

/// How far the archive reaches.
pub struct End {
    pub(crate) base: Option<Base>,
    /// The latest that it holds. A crash may have left segments beyond the base.
    pub(crate) position: Position,
    /// What the leaders have noted.
    pub(crate) notes: Vec<Note>,
    /// The note that is damaged may have been the latest, so the others vouch for nothing.
    pub(crate) has_damaged_note: bool,
    /// An object without which `base` is earlier than it should be, or missing.
    pub(crate) damaged: Option<Path>,
}

/// What could be read of an archive that cannot vouch for a log. It still bears witness against one.
pub struct PartialEnd {
    /// Every one of these was committed.
    pub(crate) positions: Vec<Position>,
    /// The end of the newest segment is among them, if there is one.
    pub(crate) covers_segments: bool,
}

impl End {
    pub(crate) fn heads(&self) -> impl Iterator<Item = Position> {
        self.notes.iter().map(|note| note.head)
    }

    /// Every one of these was committed.
    pub(crate) fn positions(&self) -> impl Iterator<Item = Position> {
        self.heads().chain([self.position])
    }

    /// After which offset a log lacks commits that are known here, if that can be told better than by their times.
    pub(crate) fn fork_from(&self, epochs: &[Epoch], head: &Stamp) -> Option<Timestamp> {
        let Base { checkpoint, epochs: others, .. } = self.base.as_ref()?;
        match lineage::place(epochs, head, checkpoint.stamp.position) {
            Placement::Missing { .. } => return lineage::fork(epochs, head, others),
            Placement::OnLog => {}
            Placement::Foreign | Placement::Abandoned(_) => return None,
        }
        // A leader leaves a note only if its log has all of the archive, and no other log adds to that afterwards.
        let forks = self.heads().filter_map(|note| match lineage::place(epochs, head, note) {
            Placement::Missing { after }
                if note.offset > head.resumed.at
                    && lineage::lacks_epoch(epochs, note)
                    && lineage::was_running_at(epochs, head, note.offset) =>
            {
                Some(after.max(checkpoint.offset()))
            }
            _ => None,
        });
        forks.min()
    }
}

impl Archive<'_> {
    /// It takes the place of the earlier ends, and of damaged ones beyond both this replica's log and the
    /// segments. Any other stays until a later one is stored, since it may be put back, and members'
    /// anchors rest on it. Returns whether the archive is known to have this end, or a later one.
    pub(super) async fn store_end(&self, end: &Base) -> Result<bool, Error> {
        let (through, others) = (end.checkpoint.offset(), self.list(ENDS).await?);
        for &later in others.iter().rev().take_while(|time| **time >= through) {
            match if_found(self.get_end(later).await) {
                Ok(Some(None)) => {}
                // One that is gone has just been replaced by a still later one.
                Ok(_) => return Ok(true),
                Err(Error::Unreadable(_)) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        let (changed_at, older) =
            self.store_registry(&end.registry, others.last().copied(), through).await?;
        let mut rest = Base { registry: Vec::new(), ..end.clone() };
        self.key.mask(&mut rest.checkpoint.stamp.key);
        self.put_value(&path(ENDS, through), &(rest, changed_at)).await?;
        let mut reached = through.max(self.lineage.end());
        if others.last() > Some(&reached) {
            reached = reached.max(self.end_of_segments().await?);
        }
        let is_replaced = |time: &Timestamp| !(through..=reached).contains(time);
        let needless = others.into_iter().filter(is_replaced).map(|it| path(ENDS, it));
        for path in needless.chain(older.into_iter().map(|it| path(REGISTRIES, it))) {
            self.delete(&path).await?;
        }
        Ok(true)
    }

    /// No real checkpoint that was listed before this call is later, since each is stored after its segment.
    async fn end_of_segments(&self) -> Result<Timestamp, Error> {
        let Some(last) = self.list(SEGMENTS).await?.pop() else {
            return Ok(self.pruned().await?.at);
        };
        Ok(self.open_if_sound(last).await?.map_or(Timestamp::MAX, |it| it.directory.through.offset))
    }

    /// The base without its registry, and when that last changed. `None` if it is damaged.
    async fn get_end(&self, time: Timestamp) -> Result<Option<(Base, Timestamp)>, Error> {
        let mut end = self.get_value::<(Base, Timestamp)>(&path(ENDS, time)).await?;
        end.iter_mut().for_each(|(base, _)| self.key.mask(&mut base.checkpoint.stamp.key));
        Ok(end)
    }

    /// Whatever is damaged, all the rest still bears witness.
    pub(super) async fn end(&self) -> Result<End, Error> {
        let (mut base, mut position, mut damaged) = (None, Position::default(), None);
        for time in self.list(ENDS).await?.into_iter().rev() {
            let Some((rest, changed_at)) = self.get_end(time).await? else {
                damaged.get_or_insert(path(ENDS, time));
                continue;
            };
            position = rest.checkpoint.stamp.position;
            match self.get_registry(changed_at).await? {
                Some(registry) => base = Some(Base { registry, ..rest }),
                None => _ = damaged.get_or_insert(path(REGISTRIES, changed_at)),
            }
            break;
        }
        // Segments are uploaded side by side, so those beyond the base need not join up.
        let reached = position.offset;
        for after in self.list(SEGMENTS).await?.into_iter().rev().take_while(|it| *it >= reached) {
            if let Some(beyond) = self.open_if_sound(after).await? {
                position = std::cmp::max_by_key(position, beyond.directory.through, |it| it.offset);
                if reached == Timestamp::ZERO {
                    // Without an end to begin from, this would read the whole archive.
                    break;
                }
            }
        }
        let notes = self.notes_around(reached).await?;
        let has_damaged_note = notes.may_latest_be_damaged();
        Ok(End { base, position, notes: notes.all()?, has_damaged_note, damaged })
    }

    /// Reads what it can of the notes and the newest segment, for when [`Self::end`] has failed.
    pub(super) async fn partial_end(&self) -> Result<PartialEnd, Error> {
        let mut positions = Vec::from_iter(self.notes(Timestamp::MAX).await?.heads());
        let newest = match self.list(SEGMENTS).await?.pop() {
            Some(last) => self.open(last).await,
            None => Ok(None),
        };
        positions.extend(newest.iter().flatten().map(|opened| opened.directory.through));
        Ok(PartialEnd { positions, covers_segments: newest.is_ok() })
    }

    /// An abandoned history may have been archived, and even pruned, over the same stretch of time
    /// as `segment`. `end` is a base at or after its end.
    pub(super) async fn set_aside_abandoned(
        &self,
        segment: &Segment,
        end: &Base,
    ) -> Result<(), Error> {
        let span = segment.after().offset()..segment.through().offset;
        if !self.lineage.may_have_given_up(span.start) {
            return Ok(());
        }
        // It is then this replica's order that was void, and the archive holds the true log.
        if let Some(time) = self.list(ENDS).await?.pop()
            && self.get_end(time).await?.is_some_and(|(it, _)| self.lineage.is_overtaken_by(&it))
        {
            return Err(Error::Foreign(path(ENDS, time)));
        }
        for after in self.list(SEGMENTS).await?.into_iter().filter(|after| span.contains(after)) {
            let Some(opened) = self.open_if_sound(after).await? else { continue };
            if let Placement::Abandoned(_) | Placement::Missing { .. } =
                lineage::place(&end.epochs, &end.checkpoint.stamp, opened.directory.through)
            {
                let bytes = self.fetch(&opened.path, None).await?.bytes;
                // Another replica may have replaced it since it was opened, and may still do so.
                let read =
                    self.key.take::<Directory>(bytes.clone(), Place::start_of(&opened.path))?;
                if read.is_some_and(|it| it.through == opened.directory.through) {
                    self.store.put(&path(ABANDONED, after), bytes.into()).await?;
                }
                // So the name that both histories use is written over, and never deleted.
                match after == span.start {
                    true => self.upload(segment).await?,
                    false => self.delete(&opened.path).await?,
                }
            }
        }
        for time in self.list(PRUNED).await?.into_iter().filter(|time| *time > span.start) {
            // One that is further on would have this segment taken for needless.
            let marker = if_found(self.get_value::<Boundary>(&path(PRUNED, time)).await)?.flatten();
            if time < span.end || marker.is_some_and(|it| self.lineage.has_given_up(it.epoch, time))
            {
                self.put_boundary(PRUNED, segment.boundary()).await?;
                self.delete(&path(PRUNED, time)).await?;
            }
        }
        Ok(())
    }
}
