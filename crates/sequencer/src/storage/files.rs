//! The format of the files, and reading as much of them as is intact.

use std::io;

use base::NodeError;
use base::version::{Frozen, Mismatch, Version};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::Disk;
use super::log::unusable;
use crate::Seat;
use crate::checked::{self, Salt};
use crate::consensus::{Loss, Marks, Retirement};
use crate::entry::{Base, Checkpoint, Entry, LastEnvelopes, LogId, LostChanges};
use crate::legacy::v4;
use crate::outline::{self, WHOLE_TAIL};
use crate::quotas::Quotas;

pub const TERM: &str = "term";
pub const BASE: &str = "base";
pub const NEXT_BASE: &str = "next-base";
/// Each discard overwrites the one that the last did not.
pub const STARTS: [&str; 2] = ["start-0", "start-1"];
pub const INTACT: &str = "intact";
pub const LOSS: &str = "loss";
pub const REPLAY: &str = "replay";
pub const RETIRED: &str = "retired";
pub const SPARE: &str = "spare";
pub const RESERVE: &str = "reserve";
/// Followed by the offsets of the first and the last entry in the file.
pub const OVERWRITTEN: &str = "overwritten-";
/// Where a file is written before it is renamed into place.
pub const DRAFT: &str = "draft";
const READ_ATTEMPTS: usize = 3;
/// A bad sector, and a file system's own checksums: Linux's `EIO`, `EBADMSG` and `EUCLEAN`.
const DAMAGE_ERRORS: [i32; 3] = [5, 74, 117];
const WHAT: &str = "the sequencer's data directory";

pub fn segment_name(after_index: u64) -> String {
    format!("{after_index:020}.log")
}

/// What a discarded segment's file is called until it is used again.
pub fn free_name(after_index: u64) -> String {
    format!("{after_index:020}.free")
}

pub fn is_free(name: &str) -> bool {
    name.ends_with(".free")
}

pub fn segment_index(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok().filter(|index| segment_name(*index) == name)
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    /// A build from before versions takes the mark for another format. It refuses the file only if
    /// this follows, which it reads as a checkpoint at the file's index, and would otherwise delete it.
    old_checkpoint: (u8, u64, [u8; 20]),
    pub seat: Seat,
    pub after: Checkpoint,
}

impl Header {
    pub fn new(seat: Seat, after: Checkpoint) -> Self {
        Self { old_checkpoint: (0, after.id.index, [0; 20]), seat, after }
    }
}

/// Returns the salt for the checksums of the segment's entries, which is the header's own checksum.
///
/// A recycled file goes on with the bytes of an older segment, and members chose most of those. The
/// header differs from that segment's, and holds a key that no member has. So nothing there can be
/// taken for an entry of this one.
pub fn put_header(buffer: &mut Vec<u8>, version: Version, header: &Header) -> Salt {
    let start = buffer.len();
    checked::put_value(buffer, version, header);
    Salt::of_record(&buffer[start..]).expect("it has just been written")
}

/// An empty record ends each write, and the next begins over it. It tells the rest of an older
/// segment, which is harmless, from a torn write or damage.
pub fn put_end(buffer: &mut Vec<u8>, salt: Salt) {
    checked::put_salted(buffer, salt, &[]);
}

/// After the end of a write: the log was synced through `index` before that write began, so no bad record up to
/// there is a torn one. It is no part of the log, and the next write begins over it.
pub fn put_synced_through(buffer: &mut Vec<u8>, salt: Salt, index: u64) {
    checked::put_salted(buffer, salt, &[&index.to_le_bytes()]);
}

/// The latest that [`put_synced_through`] has left in `bytes`, wherever their records begin.
fn find_synced_through(bytes: &Bytes, salt: Salt) -> Option<u64> {
    let mut end = Vec::new();
    put_end(&mut end, salt);
    let ends = bytes.windows(end.len()).enumerate().filter(|(_, it)| *it == end);
    let take = |at| checked::take_salted(&mut bytes.slice(at..), salt)?.try_get_u64_le().ok();
    ends.filter_map(|(at, _)| take(at + end.len())).max()
}

/// Whether entries were written after this header, which is then damaged and not torn if it cannot be read.
pub fn was_written_to(disk: &mut impl Disk, header: &Header) -> Result<bool, NodeError> {
    let disk = &mut Reading { disk, unreadable: Vec::new() };
    let bytes = read_if_present(disk, &segment_name(header.after.id.index))?.unwrap_or_default();
    let versions = (Version::OLDEST.0..=Version::newest().0).map(Version);
    let mut salts = versions.map(|version| put_header(&mut Vec::new(), version, header));
    Ok(salts.any(|salt| find_synced_through(&bytes, salt).is_some()))
}

pub fn put_entry(buffer: &mut Vec<u8>, salt: Salt, entry: &Entry) {
    let LogId { term, index } = entry.id;
    checked::put_salted(buffer, salt, &[&term.to_le_bytes(), &index.to_le_bytes(), &entry.data]);
}

fn take_entry(bytes: &mut Bytes, salt: Salt) -> Option<Entry> {
    let mut data = checked::take_salted(bytes, salt)?;
    let id = LogId { term: data.try_get_u64_le().ok()?, index: data.try_get_u64_le().ok()? };
    Some(Entry { id, data })
}

/// A segment file up to its first bad record.
pub struct SegmentFile {
    pub header: Header,
    pub entries: Vec<Entry>,
    /// Where the header ends, and then each entry.
    pub ends: Vec<u64>,
    pub salt: Salt,
    /// Whether the entries stop anywhere but at the end of a write.
    pub is_torn: bool,
    /// An index that the log once reached, if what follows the entries shows one.
    pub synced_through: Option<u64>,
}

impl SegmentFile {
    fn parse(mut bytes: Bytes) -> Result<Option<Self>, Mismatch> {
        let (whole, length) = (bytes.clone(), bytes.len() as u64);
        let header = checked::take_value::<Header>(&mut bytes, WHAT)?;
        let Some((header, salt)) = header.zip(Salt::of_record(&whole)) else {
            return Ok(None);
        };
        let (mut entries, mut ends) = (Vec::new(), vec![length - bytes.len() as u64]);
        let mut previous = header.after.id;
        while let Some(entry) = take_entry(&mut bytes, salt)
            && previous.index.checked_add(1) == Some(entry.id.index)
            && previous.term <= entry.id.term
        {
            previous = entry.id;
            entries.push(entry);
            ends.push(length - bytes.len() as u64);
        }
        let mut rest = whole.slice(ends[entries.len()] as usize..);
        let is_torn = !rest.is_empty()
            && checked::take_salted(&mut rest, salt).is_none_or(|record| !record.is_empty());
        let mut file = Self { header, entries, ends, salt, is_torn, synced_through: None };
        if file.end().is_none() {
            file.synced_through = find_synced_through(&rest, salt);
        }
        Ok(Some(file))
    }

    /// Where the next segment begins, if this one is complete.
    pub fn end(&self) -> Option<Checkpoint> {
        let last = self.entries.last()?;
        let stamp = last.stamp().filter(|stamp| stamp.footer.closes_segment())?;
        Some(Checkpoint { id: last.id, stamp })
    }
}

/// Whatever is missing or damaged reads as it would on an empty disk.
pub struct Contents {
    pub term: u64,
    pub base: Base,
    /// What the files in [`STARTS`] hold.
    pub starts: [(Checkpoint, LastEnvelopes, Quotas); 2],
    pub intact_through: Option<(u64, Marks)>,
    pub loss: Option<Loss>,
    pub lost_changes: LostChanges,
    pub retirement: Retirement,
    /// Those from the base on, in order, whether or not they join up.
    pub segments: Vec<SegmentFile>,
    /// The files that failed every attempt to read them.
    pub unreadable: Vec<String>,
}

/// Fails if any file has another version, even one that would not be kept. Beyond the first `resident_bytes` of the log,
/// only outlines are kept.
pub fn read(disk: &mut impl Disk, mut resident_bytes: usize) -> Result<Contents, NodeError> {
    let disk = &mut Reading { disk, unreadable: Vec::new() };
    let term = read_value(disk, TERM, checked::take_value)?;
    let mut base = read_value(disk, BASE, take_base)?;
    base.spare = read_values(disk, SPARE, checked::take_value)?;
    let [first, second] = STARTS.map(|name| read_value(disk, name, checked::take_value));
    let starts = [first?, second?];
    let retirement = read_value(disk, RETIRED, checked::take_value)?;
    let loss = read_value(disk, LOSS, checked::take_value)?;
    let lost_changes = read_value(disk, REPLAY, checked::take_value)?;
    let intact_through = read_values(disk, INTACT, take_mark)?.pop();
    let names = disk.disk.list().map_err(unusable)?;
    for name in names.iter().filter(|name| is_free(name)) {
        let mut bytes = read_if_present(disk, name)?.unwrap_or_default();
        checked::take_value::<Header>(&mut bytes, WHAT)?;
    }
    let mut indices: Vec<u64> = names.iter().filter_map(|n| segment_index(n)).collect();
    indices.sort_unstable();
    let mut segments = Vec::new();
    for index in indices {
        let Some(bytes) = read_if_present(disk, &segment_name(index))? else { continue };
        resident_bytes = resident_bytes.saturating_sub(bytes.len());
        let mut segment = SegmentFile::parse(bytes)?.filter(|_| index >= base.checkpoint.id.index);
        if let Some(cold) = segment.as_mut().filter(|_| resident_bytes == 0) {
            outline::reduce(&mut cold.entries, cold.header.after.stamp.registry_count);
        }
        segments.extend(segment.filter(|segment| segment.header.after.id.index == index));
    }
    // A free file holds nothing that is needed, and goes at every start.
    let unreadable = disk.unreadable.drain(..).filter(|name| !is_free(name)).collect();
    Ok(Contents {
        term,
        base,
        starts,
        intact_through,
        loss,
        lost_changes,
        retirement,
        segments,
        unreadable,
    })
}

/// The entries that are intact of the segment that follows `after_index`.
pub fn read_entries(disk: &mut impl Disk, after_index: u64) -> Result<Vec<Entry>, NodeError> {
    let disk = &mut Reading { disk, unreadable: Vec::new() };
    let bytes = read_if_present(disk, &segment_name(after_index))?.unwrap_or_default();
    Ok(SegmentFile::parse(bytes)?.map(|file| file.entries).unwrap_or_default())
}

/// Reads the last segments again if they are outlines. Where the log ends is known only once all have been read.
pub fn make_tail_whole(disk: &mut impl Disk, log: &mut [SegmentFile]) -> Result<(), NodeError> {
    let mut count = 0;
    for file in log.iter_mut().rev() {
        if count < WHOLE_TAIL && file.entries.iter().any(Entry::is_outline) {
            let whole = read_entries(disk, file.header.after.id.index)?;
            file.entries.iter_mut().zip(whole).for_each(|(outline, whole)| *outline = whole);
        }
        count += file.entries.len();
    }
    Ok(())
}

/// The base without its registry, the number of changes to that, and then each of them.
pub fn put_base(buffer: &mut Vec<u8>, version: Version, base: &Base) {
    put_base_header(buffer, version, base);
    base.registry.iter().for_each(|change| checked::put_value(buffer, version, change));
}

pub fn put_base_header(buffer: &mut Vec<u8>, version: Version, base: &Base) {
    let rest = Base { registry: Vec::new(), ..base.clone() };
    checked::put_value(buffer, version, &(rest, base.registry.len()));
}

fn take_base(bytes: &mut Bytes, what: &'static str) -> Result<Option<Base>, Mismatch> {
    let Some((base, count)) = checked::take_value::<(Base, usize)>(bytes, what)? else {
        return Ok(None);
    };
    let changes = (0..count).map(|_| checked::take_value(bytes, what));
    Ok(changes.collect::<Result<Option<_>, _>>()?.map(|registry| Base { registry, ..base }))
}

pub fn put_mark(buffer: &mut Vec<u8>, version: Version, mark: &(u64, Marks)) {
    checked::put_marked(buffer, version, &v4::Intact::encode(version, mark));
}

fn take_mark(bytes: &mut Bytes, what: &'static str) -> Result<Option<(u64, Marks)>, Mismatch> {
    let marked = checked::take_marked(bytes, what)?;
    Ok(marked.and_then(|(version, value)| v4::Intact::decode(version, &value)))
}

fn read_value<T: Default>(
    disk: &mut Reading<impl Disk>,
    name: &str,
    take: impl Fn(&mut Bytes, &'static str) -> Result<Option<T>, Mismatch>,
) -> Result<T, NodeError> {
    let Some(mut bytes) = read_if_present(disk, name)? else { return Ok(T::default()) };
    Ok(take(&mut bytes, WHAT)?.unwrap_or_else(|| {
        tracing::warn!(name, "ignoring a damaged file");
        T::default()
    }))
}

/// Up to the first that is torn or damaged.
fn read_values<T>(
    disk: &mut Reading<impl Disk>,
    name: &str,
    take: impl Fn(&mut Bytes, &'static str) -> Result<Option<T>, Mismatch>,
) -> Result<Vec<T>, NodeError> {
    let mut bytes = read_if_present(disk, name)?.unwrap_or_default();
    let values = std::iter::from_fn(|| take(&mut bytes, WHAT).transpose());
    Ok(values.collect::<Result<_, _>>()?)
}

/// A disk, and the files on it that could not be read.
struct Reading<'a, D> {
    disk: &'a mut D,
    unreadable: Vec<String>,
}

fn read_if_present(from: &mut Reading<impl Disk>, name: &str) -> Result<Option<Bytes>, NodeError> {
    for _ in 0..READ_ATTEMPTS {
        match from.disk.read(name) {
            Ok(bytes) => return Ok(Some(bytes.into())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if error.raw_os_error().is_some_and(|it| DAMAGE_ERRORS.contains(&it)) => {
                tracing::warn!(name, %error, "cannot read a file");
            }
            Err(error) => return Err(unusable(error)),
        }
    }
    from.unreadable.push(name.to_owned());
    Ok(None)
}
