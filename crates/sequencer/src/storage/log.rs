//! Writing the log, and recovering it.
//!
//! **Invariant.** After a crash at any point, recovery yields a state that this replica really was
//! in, and unless the disk was damaged, one that includes every [`Write`] reported as done. It holds
//! because entries are only added or cut at the end, each cut is synced before anything is
//! written over it, and recovery keeps only an unbroken run of entries from a whole base.
//!
//! A torn tail looks like damage, so each write is followed by a high-water mark in a file of its own. A loss of
//! power may take those of empty entries, so each write also says how far the log was synced before it. A log that ends
//! short of either, or has no mark, is known to be damaged or new, and stays so across restarts until
//! it is marked again. A disk that is merely old looks intact, so the restart rule still treats every
//! disk as one that may have forgotten something.

use std::collections::VecDeque;
use std::io;

use base::NodeError;
use base::version::{Feature, Protocol, Version};
use stream::{MemberId, ONCE_WINDOW, Submission, Timestamp};

use super::Disk;
use super::files::{
    self, BASE, DRAFT, Header, INTACT, LOSS, NEXT_BASE, OVERWRITTEN, REPLAY, RETIRED, SPARE,
    STARTS, SegmentFile, TERM, segment_name,
};
use super::next_base::NextBase;
use super::quarantine::{self, ASIDE, Findings, Kept};
use super::recycling::{FreeFile, FreeFiles};
use super::reserve::{Reserve, is_for_want_of_room};
use crate::checked::{self, Salt};
use crate::consensus::{Loss, Marks, Retirement};
use crate::entry::{Base, Checkpoint, Draft, Entry, LogId, LostChanges, Origin, Stamp};
use crate::hinted_handoff::Excerpt;
use crate::{Seat, upgrades};

/// The file of marks is begun afresh once it holds this many.
const MAX_MARKS: usize = 1024;
/// Of those that come with a [`Write`], ten times a second at most.
const MARKS_PER_SYNC: usize = 10;

/// Changes to make durable. They must be made in order, alone or [merged](Self::merge).
#[derive(Clone, Debug, Default)]
pub struct Write {
    pub(crate) number: u64,
    pub(crate) term: Option<u64>,
    /// Replaces the whole log.
    pub(crate) snapshot: Option<Box<Base>>,
    /// They replace any from the first one's index on.
    pub(crate) entries: Vec<Entry>,
    /// Entries that the two above destroy, and of which a copy must be kept.
    pub(crate) overwritten: Vec<Entry>,
    /// Those may have been committed, so their copy goes into [quarantine].
    pub(crate) may_be_last_copy: bool,
    /// What comes before this is archived, and may go. With a [large registry](NextBase), it goes some writes later.
    pub(crate) discard: Option<Box<Base>>,
    /// That base has tags that are still in their window, so a start would not do for it.
    pub(crate) rewrites_base: bool,
    /// That base has gained excerpts that are older than the newest on the disk.
    pub(crate) rewrites_spare: bool,
    /// The disk lacks nothing that it has acknowledged, and will never hold less than this index.
    /// What is known of the other disks is kept with it.
    pub(crate) intact_through: Option<(u64, Marks)>,
    /// The disk has turned out to be an old one, and is not intact until it is marked again.
    pub(crate) is_suspect: bool,
    pub(crate) loss: Option<Loss>,
    pub(crate) lost_changes: Option<LostChanges>,
    pub(crate) retirement: Option<Retirement>,
}

impl Write {
    /// To report in [`crate::Input::Written`].
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn name_of_overwritten(&self) -> Option<String> {
        let offsets = || self.overwritten.iter().filter_map(|it| Some(it.stamp()?.position.offset));
        Some(format!("{OVERWRITTEN}{:020}-{:020}", offsets().min()?.0, offsets().max()?.0))
    }

    /// See [`upgrades::newest`].
    pub(crate) fn protocol(&self, known_changes: u64) -> Protocol {
        upgrades::newest(self.snapshot.as_deref(), &self.entries, known_changes)
    }

    /// Group commit: afterwards this does the work of both, with one sync.
    pub fn merge(&mut self, mut later: Self) {
        self.number = self.number.max(later.number);
        self.term = later.term.or(self.term);
        self.intact_through =
            later.intact_through.or(self.intact_through.filter(|_| !later.is_suspect));
        self.is_suspect |= later.is_suspect;
        self.rewrites_base |= later.rewrites_base;
        self.rewrites_spare |= later.rewrites_spare;
        self.retirement = later.retirement.or(self.retirement);
        self.loss = later.loss.or(self.loss);
        self.lost_changes = later.lost_changes.or(self.lost_changes.take());
        self.overwritten.append(&mut later.overwritten);
        self.may_be_last_copy |= later.may_be_last_copy;
        if later.snapshot.is_some() {
            (self.snapshot, self.discard) = (later.snapshot, None);
            self.entries.clear();
        }
        self.discard = later.discard.or(self.discard.take());
        if let Some(first) = later.entries.first() {
            let kept = self.entries.partition_point(|entry| entry.id.index < first.id.index);
            self.entries.truncate(kept);
            self.entries.append(&mut later.entries);
        }
    }
}

/// What a disk held at a start, all of it synced.
pub struct Recovered {
    pub(crate) seat: Seat,
    pub(crate) term: u64,
    pub(crate) base: Base,
    pub(crate) entries: Vec<Entry>,
    /// False if the disk is known to be new or damaged, and has not been repaired since.
    pub(crate) is_intact: bool,
    pub(crate) marks: Marks,
    pub(crate) loss: Option<Loss>,
    pub(crate) lost_changes: LostChanges,
    pub(crate) retirement: Retirement,
}

impl Recovered {
    /// Whether the log holds its founding entries, and has never had a leader.
    pub(crate) fn is_just_founded(&self) -> bool {
        self.term == 1 && !self.entries.is_empty()
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }
}

struct OpenSegment {
    after_index: u64,
    /// Where the header ends, and then each entry. It is updated before the file is, so that a
    /// retry knows to cut off what a failed attempt left behind.
    ends: Vec<u64>,
    salt: Salt,
    /// How long its file was before it was written over, if it is a recycled one.
    inherited_bytes: u64,
}

pub struct Log<D> {
    disk: D,
    seat: Seat,
    /// The newest that any entry has had. Files are written in its version.
    protocol: Protocol,
    segments: VecDeque<OpenSegment>,
    /// Where the last segment begins, if the disk had no room for its file at the start.
    unbegun: Option<Checkpoint>,
    free: FreeFiles,
    reserve: Reserve,
    /// How many changes to the registry the reserve allows for.
    registry_count: u64,
    /// The stamp of the checkpoint in the base file.
    base_stamp: Stamp,
    next_base: Option<NextBase>,
    /// The latest discard, until it is done.
    discard: Option<Box<Base>>,
    /// Whether the last write has failed, perhaps for want of the room that this discard would make.
    has_failed: bool,
    /// How many more marks may be appended to their file.
    marks_left: usize,
    /// How many of [`MARKS_PER_SYNC`] have come since that file was synced.
    unsynced_marks: usize,
    /// The highest mark that a start may find, unless the disk is suspect.
    marked: Option<(u64, Marks)>,
    /// Which of [`STARTS`] a recovery does not need.
    unused_start: usize,
    /// The offset of the last excerpt in their file, and the bytes of all, if it can be appended to.
    spare_end: Option<(Timestamp, usize)>,
}

impl<D: Disk> Log<D> {
    /// See [`crate::found`].
    pub fn found(
        mut disk: D,
        seat: Seat,
        founding: &[Submission],
        at: Timestamp,
    ) -> Result<Self, NodeError> {
        if !disk.list().map_err(unusable)?.is_empty() {
            let message = "the sequencer's data directory is not empty; choose a new one";
            return Err(NodeError::permanent("ALREADY_FOUNDED", message));
        }
        let (mut stamp, mut entries) = (Stamp::founding(founding, at), Vec::new());
        // The last entry is empty, so that even a log with no founding submissions has one.
        for (index, submission) in (1..).zip(founding.iter().map(Some).chain([None])) {
            let mut draft = Draft::new(stamp, at);
            if let Some(submission) = submission {
                let bad = |refusal| NodeError::permanent("BAD_FOUNDING", format!("{refusal}"));
                submission.check(MemberId::GOVERNANCE).map_err(bad)?;
                draft.push(
                    Origin { sender: MemberId::GOVERNANCE, outbox: 0, number: 0 },
                    submission,
                );
            }
            let data;
            (stamp, data) = draft.finish(false);
            entries.push(Entry { id: LogId { term: 1, index }, data: data.into() });
        }
        let (mut log, _) = Self::open(disk, seat)?;
        let intact_through = Some((entries.len() as u64, Marks::default()));
        let write = Write { term: Some(1), entries, intact_through, ..Write::default() };
        log.write(&write).map_err(unusable)?;
        Ok(log)
    }

    /// Keeps what is intact, for the other replicas to supply the rest. What damage has cut off is [set aside](quarantine).
    pub fn open(disk: D, seat: Seat) -> Result<(Self, Recovered), NodeError> {
        Self::open_within(disk, seat, usize::MAX)
    }

    /// As [`Self::open`], but a log of more than `resident_bytes` is left on the disk, to be paged in.
    pub fn open_within(
        mut disk: D,
        seat: Seat,
        resident_bytes: usize,
    ) -> Result<(Self, Recovered), NodeError> {
        let files::Contents {
            term,
            mut base,
            starts,
            intact_through,
            loss,
            lost_changes,
            retirement,
            mut segments,
            unreadable,
        } = files::read(&mut disk, resident_bytes)?;
        let mut seats = segments.iter().map(|segment| segment.header.seat);
        if let Some(Seat { replica, replica_count }) = seats.find(|writer| !seat.succeeds(*writer))
        {
            let message = format!(
                "the data directory was written by replica {replica} of {replica_count}; give this \
                 node its own directory, or an empty one"
            );
            return Err(NodeError::permanent("DATA_DIR_MISMATCH", message));
        }
        let protocol = upgrades::newest(Some(&base), segments.iter().flat_map(|it| &it.entries), 0);
        upgrades::check(protocol)?;
        // A start that had to set the whole log aside began an empty segment, which must not cut it off
        // once it has been put back.
        if segments.len() > 1 && segments[0].entries.is_empty() {
            segments.remove(0);
        }
        let joined = |pair: &[SegmentFile]| pair[0].end() == Some(pair[1].header.after);
        segments.truncate(1 + segments.windows(2).take_while(|pair| joined(pair)).count());
        let base_stamp = base.checkpoint.stamp;
        // The log begins at the first segment that the base or a discard speaks of.
        let start_of = |file: &SegmentFile| starts.iter().position(|it| it.0 == file.header.after);
        let is_base = |file: &SegmentFile| file.header.after == base.checkpoint;
        let first = segments.iter().position(|file| is_base(file) || start_of(file).is_some());
        segments.drain(..first.unwrap_or(segments.len()));
        let used_start = segments.first().filter(|first| !is_base(first)).and_then(start_of);
        match used_start.map(|used| starts[used].clone()) {
            None => {}
            Some(start) if could_have_discarded(&base, start.0, &segments) => {
                (base.checkpoint, base.last_envelopes, base.quotas) = start;
            }
            Some(_) => segments.clear(),
        }

        let last = segments.iter().flat_map(|segment| &segment.entries).next_back();
        let last = last.map_or(base.checkpoint.id, |entry| entry.id);
        // The mark lags, and cannot say what a file that follows the log held.
        let is_cut = unreadable.iter().any(|name| files::segment_index(name) >= Some(last.index));
        let reached = index_once_reached(&mut disk, seat, base.checkpoint, &segments)?;
        let marked_index = intact_through.map(|(index, _)| index.max(reached));
        let is_intact = term > 0 && !is_cut && marked_index.is_some_and(|it| it <= last.index);
        let marks = intact_through.unwrap_or_default().1;
        let found = Findings { kept: &segments, last_index: last.index, marked_index, unreadable };
        if quarantine::set_aside(&mut disk, found, is_intact).map_err(unusable)? == Kept::Fewer {
            return Self::open_within(disk, seat, resident_bytes);
        }
        files::make_tail_whole(&mut disk, &mut segments)?;
        if !is_intact {
            // Or a repair that got past the mark, and no further, would pass for a whole one.
            disk.remove(INTACT).map_err(unusable)?;
        }

        let unused_start = used_start.map_or(0, |used| 1 - used);
        let mut log = Self {
            disk,
            seat,
            protocol,
            segments: VecDeque::new(),
            unbegun: None,
            free: FreeFiles::default(),
            reserve: Reserve::default(),
            registry_count: 0,
            base_stamp,
            next_base: None,
            discard: None,
            has_failed: false,
            unused_start,
            marks_left: 0,
            unsynced_marks: 0,
            marked: intact_through.filter(|_| is_intact),
            spare_end: None,
        };
        log.tidy(base.checkpoint, &segments).map_err(unusable)?;
        let entries: Vec<_> = segments.into_iter().flat_map(|segment| segment.entries).collect();
        log.allow_for_base(&base);
        log.allow_for(&entries);
        let term = term.max(last.term);
        Ok((
            log,
            Recovered {
                seat,
                term,
                base,
                entries,
                is_intact,
                marks,
                loss,
                lost_changes,
                retirement,
            },
        ))
    }

    /// Makes the disk hold exactly `kept`, synced: after a crash of the process alone, what was
    /// read may have come from the kernel's cache.
    fn tidy(&mut self, base: Checkpoint, kept: &[SegmentFile]) -> io::Result<()> {
        self.disk.sync_directory()?;
        self.free.remove_all(&mut self.disk)?;
        let is_kept = |index: &u64| kept.iter().any(|file| file.header.after.id.index == *index);
        let mut names = self.disk.list()?;
        if names.iter().any(|it| it == NEXT_BASE) {
            self.disk.remove(NEXT_BASE)?;
        }
        names.retain(|name| files::segment_index(name).is_some_and(|index| !is_kept(&index)));
        names.sort_unstable();
        for name in names.iter().rev() {
            tracing::warn!(name, "removing a segment that is not part of the log");
            self.disk.remove(name)?;
        }
        self.disk.sync_directory()?;
        for file in kept {
            let after_index = file.header.after.id.index;
            let name = segment_name(after_index);
            if file.is_torn {
                tracing::warn!(name, "cutting off a torn or damaged tail");
            }
            // Even what seems to end well may be followed by later parts of a write that was torn.
            self.disk.truncate(&name, file.ends[file.entries.len()])?;
            self.disk.sync(&name)?;
            let (ends, salt) = (file.ends.clone(), file.salt);
            self.segments.push_back(OpenSegment { after_index, ends, salt, inherited_bytes: 0 });
        }
        self.unbegun = kept.last().map_or(Some(base), SegmentFile::end);
        match self.begin_last_segment() {
            Err(error) if is_for_want_of_room(&error) => Ok(()),
            begun => begun,
        }
    }

    fn begin_last_segment(&mut self) -> io::Result<()> {
        let Some(after) = self.unbegun else { return Ok(()) };
        self.begin_segment(after).inspect_err(|_| _ = self.segments.pop_back())?;
        self.unbegun = None;
        Ok(())
    }

    /// When this returns `Ok`, all of `write` is durable. After an error, try the same write again,
    /// merged with later ones or not: it starts over, and trusts nothing that a failed sync covered.
    pub fn write(&mut self, write: &Write) -> io::Result<()> {
        // Entries that replace others may hold another change under the same count.
        let next = self.segments.back().map(|it| it.after_index + it.ends.len() as u64);
        let is_appended = write.entries.first().map(|it| it.id.index) == next;
        let known_changes = if is_appended { self.registry_count } else { 0 };
        self.protocol = self.protocol.max(write.protocol(known_changes));
        let written = self.try_to_write(write);
        self.has_failed = written.is_err();
        // The disk may be full, and the next attempt may then succeed in the room that this makes.
        written.inspect_err(|_| _ = self.free.remove_all(&mut self.disk))
    }

    /// Takes the latest discard a step further, or to its end.
    fn go_on_discarding(&mut self, write: &Write) -> io::Result<()> {
        self.discard = write.discard.clone().or(self.discard.take());
        let Some(base) = self.discard.clone() else { return Ok(()) };
        self.spare_end.take_if(|_| write.rewrites_spare);
        let is_urgent = self.has_failed
            || write.rewrites_base
            || write.rewrites_spare
            || write.snapshot.is_some();
        if !have_same_base(&base.checkpoint.stamp, &self.base_stamp) && NextBase::is_worth_it(&base)
        {
            if !is_urgent && self.write_next_base(&base).is_ok() {
                return Ok(());
            }
            self.next_base = None;
            self.disk.remove(NEXT_BASE)?;
        }
        let spared = self.write_spare(&base.spare);
        if write.rewrites_base && self.base_stamp != base.checkpoint.stamp {
            self.replace_base(&base)?;
        }
        self.discard_before(&base)?;
        spared.or_else(|_| self.write_spare(&base.spare))?;
        self.discard = None;
        Ok(())
    }

    /// One that has been begun is finished, even if the `latest` discard needs yet another.
    fn write_next_base(&mut self, latest: &Base) -> io::Result<()> {
        let mut next =
            self.next_base.take().unwrap_or_else(|| NextBase::new(latest.clone().into()));
        // A start passes over the segments before the base, so what is needed of them is kept first.
        self.write_spare(&next.base.spare)?;
        match next.write_slice(&mut self.disk, self.protocol.version())? {
            true => self.base_stamp = next.base.checkpoint.stamp,
            false => self.next_base = Some(next),
        }
        Ok(())
    }

    fn try_to_write(&mut self, write: &Write) -> io::Result<()> {
        // No segment may go until the one that follows them is there.
        match self.begin_last_segment() {
            Err(error) if is_for_want_of_room(&error) => {
                self.reserve.give_up(&mut self.disk)?;
                self.begin_last_segment()?;
            }
            begun => begun?,
        }
        // Before the rest, because on a full disk this is what makes room.
        self.go_on_discarding(write)?;
        if write.is_suspect {
            (self.marks_left, self.marked) = (0, None);
            self.disk.remove(INTACT)?;
            self.disk.sync_directory()?;
        }
        if let Some(term) = write.term {
            self.replace(TERM, |buffer, version| checked::put_value(buffer, version, &term))?;
        }
        // Before the entry that resumes the log, so that no disk has that without these.
        if let Some(lost) = &write.lost_changes {
            self.replace(REPLAY, |buffer, version| checked::put_value(buffer, version, lost))?;
        }
        self.lower_mark_for(write)?;
        match (self.keep_overwritten(write), &write.snapshot) {
            (Ok(()), None) => {}
            (Ok(()), Some(base)) => self.install(base)?,
            // The log that the snapshot replaces may be what fills the disk.
            (Err(error), Some(base)) if is_for_want_of_room(&error) => {
                self.set_overwritten_segments_aside(write)?;
                self.install(base)?;
                self.keep_overwritten(write)?;
            }
            (Err(error), _) => return Err(error),
        }
        if let Some(retirement) = &write.retirement {
            self.replace(RETIRED, |buffer, version| {
                checked::put_value(buffer, version, retirement)
            })?;
        }
        if write.loss.is_some() {
            self.replace(LOSS, |buffer, version| checked::put_value(buffer, version, &write.loss))?;
        }
        self.allow_for(&write.entries);
        // Until a segment has closed, there is nothing to discard.
        if self.segments.len() > 1 {
            let log_bytes = self.segments.iter().filter_map(|it| it.ends.last()).sum();
            self.reserve.fill(&mut self.disk, log_bytes);
        }
        self.append(&write.entries)?;
        self.mark_after(write)
    }

    /// Until there is room for a copy of the overwritten entries, the segments that hold them stand in for it.
    fn set_overwritten_segments_aside(&mut self, write: &Write) -> io::Result<()> {
        let Some(stem) = write.name_of_overwritten() else { return Ok(()) };
        let names = self.disk.list()?;
        for OpenSegment { after_index, ends, .. } in self.segments.iter().rev() {
            let (name, held) =
                (segment_name(*after_index), after_index + 1..after_index + ends.len() as u64);
            let aside = format!("{stem}-in-{name}{ASIDE}1");
            if write.overwritten.iter().any(|it| held.contains(&it.id.index))
                && names.contains(&name)
                && !names.contains(&aside)
            {
                self.disk.rename(&name, &aside)?;
                self.disk.sync_directory()?;
            }
        }
        Ok(())
    }

    /// It never spends the reserve, which it would not give back.
    fn keep_overwritten(&mut self, write: &Write) -> io::Result<()> {
        let Some(stem) = write.name_of_overwritten() else { return Ok(()) };
        let name = if write.may_be_last_copy { format!("{stem}{ASIDE}1") } else { stem.clone() };
        let entries = &write.overwritten;
        let mut buffer = Vec::new();
        entries
            .iter()
            .for_each(|entry| checked::put_value(&mut buffer, self.protocol.version(), entry));
        replace_file(&mut self.disk, &name, &buffer)
            .inspect_err(|_| _ = self.disk.remove(DRAFT))?;
        for stand_in in self.disk.list()?.iter().filter(|it| it.starts_with(&format!("{stem}-in-")))
        {
            self.disk.remove(stand_in)?;
            self.disk.sync_directory()?;
        }
        tracing::warn!(
            name,
            "set aside entries that the leader lacks; they were never committed, unless most \
             sequencers have been put back to old copies since"
        );
        Ok(())
    }

    fn allow_for_base(&mut self, base: &Base) {
        self.reserve.registry_bytes = base.registry.iter().map(|it| it.submission.weight()).sum();
        self.registry_count = base.checkpoint.stamp.registry_count;
    }

    fn allow_for(&mut self, entries: &[Entry]) {
        for entry in entries {
            let Some(Stamp { registry_count, .. }) = entry.stamp() else { continue };
            if registry_count > std::mem::replace(&mut self.registry_count, registry_count) {
                self.reserve.registry_bytes += entry.data.len();
            }
        }
    }

    /// Entries that are marked need not be committed, so a leader may replace them.
    fn lower_mark_for(&mut self, write: &Write) -> io::Result<()> {
        let snapshot = write.snapshot.as_ref().map(|base| base.checkpoint.id.index);
        let kept = snapshot.or(write.entries.first().map(|first| first.id.index - 1));
        match self.marked.zip(kept) {
            Some(((index, marks), kept)) if kept < index => self.begin_marks((kept, marks)),
            _ => Ok(()),
        }
    }

    /// A mark of submissions is synced, or damage to them could pass for a torn write after a loss of power.
    /// Most others are not. One that is lost leaves an earlier one, which is true.
    fn mark_after(&mut self, write: &Write) -> io::Result<()> {
        let last = write.entries.last().map(|entry| entry.id.index);
        let Some((index, marks)) = write.intact_through.or(last.and(self.marked)) else {
            return Ok(());
        };
        let reached = last.max(self.marked.map(|(index, _)| index));
        let mark = *self.marked.insert((index.max(reached.unwrap_or(0)), marks));
        let Some(left) = std::mem::take(&mut self.marks_left).checked_sub(1) else {
            return self.begin_marks(mark);
        };
        let mut buffer = Vec::new();
        files::put_mark(&mut buffer, self.protocol.version(), &mark);
        self.disk.append(INTACT, &buffer)?;
        self.unsynced_marks += usize::from(write.intact_through.is_some());
        if self.unsynced_marks >= MARKS_PER_SYNC
            || write.entries.iter().any(Entry::holds_submissions)
        {
            self.disk.sync(INTACT)?;
            self.unsynced_marks = 0;
        }
        self.marks_left = left;
        Ok(())
    }

    fn begin_marks(&mut self, mark: (u64, Marks)) -> io::Result<()> {
        self.marks_left = 0;
        self.replace(INTACT, |buffer, version| files::put_mark(buffer, version, &mark))?;
        (self.marks_left, self.unsynced_marks, self.marked) = (MAX_MARKS, 0, Some(mark));
        Ok(())
    }

    pub fn disk(&mut self) -> &mut D {
        &mut self.disk
    }

    pub fn into_disk(self) -> D {
        self.disk
    }

    fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        let Some(first) = entries.first() else { return Ok(()) };
        self.remove_segments_from(first.id.index)?;
        let closes = |entry: &Entry| entry.stamp().filter(|stamp| stamp.footer.closes_segment());
        for run in entries.split_inclusive(|entry| closes(entry).is_some()) {
            let segment = self.segments.back_mut().expect("committed entries are never replaced");
            let name = segment_name(segment.after_index);
            let kept = (run[0].id.index - segment.after_index) as usize;
            let start = *segment.ends.get(kept - 1).expect("Raft leaves no gap in its log");
            if segment.ends.len() > kept {
                self.disk.truncate(&name, start)?;
                self.disk.sync(&name)?;
                segment.ends.truncate(kept);
            }
            // With room for the headers and the end, so that it is not moved for those.
            let mut buffer = Vec::with_capacity(run.iter().map(|it| it.data.len() + 128).sum());
            for entry in run {
                files::put_entry(&mut buffer, segment.salt, entry);
                segment.ends.push(start + buffer.len() as u64);
            }
            files::put_end(&mut buffer, segment.salt);
            if self.protocol.allows(Feature::SyncedThrough) {
                files::put_synced_through(&mut buffer, segment.salt, run[0].id.index - 1);
            }
            self.disk.write_at(&name, start, &buffer)?;
            self.disk.sync(&name)?;
            let last = &run[run.len() - 1];
            if let Some(stamp) = closes(last) {
                self.begin_segment(Checkpoint { id: last.id, stamp })?;
            }
        }
        Ok(())
    }

    fn begin_segment(&mut self, after: Checkpoint) -> io::Result<()> {
        let after_index = after.id.index;
        let (name, mut buffer) = (segment_name(after_index), Vec::new());
        let salt =
            files::put_header(&mut buffer, self.protocol.version(), &Header::new(self.seat, after));
        let ends = vec![buffer.len() as u64];
        files::put_end(&mut buffer, salt);
        let recycled = self.free.take(after_index);
        let inherited_bytes = recycled.as_ref().map_or(0, |file| file.bytes);
        self.segments.push_back(OpenSegment { after_index, ends, salt, inherited_bytes });
        if let Some(file) = recycled {
            self.disk.rename(&file.name(), &name)?;
        }
        self.disk.write_at(&name, 0, &buffer)?;
        self.disk.sync(&name)?;
        self.disk.sync_directory()
    }

    /// Newest first, so that a crash leaves a shorter log and not one with a hole.
    fn remove_segments_from(&mut self, index: u64) -> io::Result<()> {
        while let Some(last) = self.segments.back().filter(|last| last.after_index >= index) {
            self.disk.remove(&segment_name(last.after_index))?;
            self.disk.sync_directory()?;
            self.segments.pop_back();
        }
        Ok(())
    }

    fn install(&mut self, base: &Base) -> io::Result<()> {
        // These disagree with the snapshot, and must not be taken for what follows it.
        self.remove_segments_from(base.checkpoint.id.index)?;
        self.spare_end = None;
        let spared = self.write_spare(&base.spare);
        self.replace_base(base)?;
        self.discard_before(base)?;
        spared.or_else(|_| self.write_spare(&base.spare))?;
        self.allow_for_base(base);
        self.begin_segment(base.checkpoint)
    }

    /// Usually this writes no base, since a small file says all that has changed.
    /// Oldest first, so that what a crash leaves still joins up.
    fn discard_before(&mut self, base: &Base) -> io::Result<()> {
        if !have_same_base(&base.checkpoint.stamp, &self.base_stamp) {
            self.replace_base(base)?;
        }
        let index = base.checkpoint.id.index;
        if self.segments.front().is_some_and(|first| first.after_index < index) {
            self.write_start(base)?;
        }
        let kept = self.segments.iter().filter(|segment| segment.after_index >= index).count();
        while let Some(first) = self.segments.front().filter(|first| first.after_index < index) {
            let used_bytes = *first.ends.last().expect("a segment has a header");
            let bytes = used_bytes.max(first.inherited_bytes);
            let file = FreeFile { after_index: first.after_index, bytes };
            self.free.keep_or_remove(&mut self.disk, file, used_bytes, kept)?;
            self.disk.sync_directory()?;
            self.segments.pop_front();
        }
        Ok(())
    }

    /// Appends those that are new. The file is written afresh once half of it is no longer needed.
    fn write_spare(&mut self, spare: &[Excerpt]) -> io::Result<()> {
        let bytes_of = |excerpts: &[Excerpt]| excerpts.iter().map(|it| it.data.len()).sum();
        let version = self.protocol.version();
        let put = |buffer: &mut Vec<u8>, excerpts: &[Excerpt]| {
            excerpts.iter().for_each(|excerpt| checked::put_value(buffer, version, excerpt));
        };
        let (needed, end): (usize, _) = (bytes_of(spare), self.spare_end.take());
        let Some(newest) = spare.last().map(|it| it.position.offset) else {
            return self.disk.remove(SPARE);
        };
        self.spare_end = Some(match end.filter(|(_, bytes)| *bytes <= 2 * needed) {
            Some((last, bytes)) if last >= newest => (last, bytes),
            Some((last, bytes)) => {
                let new = &spare[spare.partition_point(|it| it.position.offset <= last)..];
                let mut buffer = Vec::new();
                put(&mut buffer, new);
                self.disk.append(SPARE, &buffer)?;
                self.disk.sync(SPARE)?;
                (newest, bytes + bytes_of(new))
            }
            None => {
                let mut buffer = Vec::new();
                put(&mut buffer, spare);
                // It may have grown, and would then never give the reserve back.
                replace_file(&mut self.disk, SPARE, &buffer)?;
                (newest, needed)
            }
        });
        Ok(())
    }

    fn write_start(&mut self, base: &Base) -> io::Result<()> {
        let (name, mut buffer) = (STARTS[self.unused_start], Vec::new());
        checked::put_value(
            &mut buffer,
            self.protocol.version(),
            &(base.checkpoint, &base.last_envelopes, &base.quotas),
        );
        self.reserve.spend_on(&mut self.disk, |disk| {
            disk.remove(name)?;
            disk.append(name, &buffer)?;
            disk.sync(name)
        })?;
        self.disk.sync_directory()?;
        self.unused_start = 1 - self.unused_start;
        Ok(())
    }

    fn replace_base(&mut self, base: &Base) -> io::Result<()> {
        self.replace(BASE, |buffer, version| files::put_base(buffer, version, base))?;
        self.base_stamp = base.checkpoint.stamp;
        Ok(())
    }

    fn replace(&mut self, name: &str, fill: impl FnOnce(&mut Vec<u8>, Version)) -> io::Result<()> {
        let mut buffer = Vec::new();
        fill(&mut buffer, self.protocol.version());
        self.reserve.spend_on(&mut self.disk, |disk| replace_file(disk, name, &buffer))
    }
}

/// As far as what follows the last sound record shows.
fn index_once_reached(
    disk: &mut impl Disk,
    seat: Seat,
    base: Checkpoint,
    segments: &[SegmentFile],
) -> Result<u64, NodeError> {
    let Some(end) = segments.last().map_or(Some(base), SegmentFile::end) else {
        return Ok(segments.last().and_then(|file| file.synced_through).unwrap_or(0));
    };
    Ok(end.id.index + u64::from(files::was_written_to(disk, &Header::new(seat, end))?))
}

pub(super) fn replace_file(disk: &mut impl Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    disk.remove(DRAFT)?;
    disk.append(DRAFT, bytes)?;
    disk.sync(DRAFT)?;
    disk.rename(DRAFT, name)?;
    disk.sync_directory()
}

/// Whether no change to the registry and no new epoch lies between the two.
fn have_same_base(a: &Stamp, b: &Stamp) -> bool {
    (a.registry_count, a.epoch_count) == (b.registry_count, b.epoch_count)
}

/// Segments are discarded without a new base only if they add nothing to it, and hold no tag that is
/// still in its window. A gap of any other kind is damage.
fn could_have_discarded(base: &Base, start: Checkpoint, segments: &[SegmentFile]) -> bool {
    let last = segments.iter().flat_map(|segment| &segment.entries).rev().find_map(Entry::stamp);
    have_same_base(&start.stamp, &base.checkpoint.stamp)
        && last.is_some_and(|last| last.position.offset > start.offset().plus(ONCE_WINDOW))
}

pub(super) fn unusable(error: io::Error) -> NodeError {
    let message = format!("cannot use the data directory ({error}); check its disk and free space");
    NodeError::transient("DATA_DIR_UNUSABLE", message)
}
