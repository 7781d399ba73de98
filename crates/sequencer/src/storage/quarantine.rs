//! Quarantine: what damage cuts off the log gets another name, and stays until an operator removes it.
//!
//! **Invariant.** A start destroys only what a crash leaves behind: a torn last write, a segment that was being
//! begun, and segments that were being discarded. Anything else may be the last copy of a commit, since the
//! other disks may be old or damaged too, and an error in reading may pass.

use std::io;

use super::Disk;
use super::files::{DRAFT, INTACT, SegmentFile, segment_index, segment_name};
use super::log::replace_file;
use super::reserve::is_for_want_of_room;

/// It comes between a file's old name and a number, which is the same for all that one start sets aside.
pub const ASIDE: &str = ".aside-";

/// What a start has read from the disk.
pub struct Findings<'a> {
    /// The segments that join up, each as far as its first bad record.
    pub kept: &'a [SegmentFile],
    pub last_index: u64,
    /// The log once reached this index, if the file of marks says.
    pub marked_index: Option<u64>,
    pub unreadable: Vec<String>,
}

impl Findings<'_> {
    /// A segment is synced before the next is begun, and an entry before it is marked.
    fn show_damage(&self, names: &[String]) -> bool {
        let has_marks = names.iter().any(|name| name == INTACT);
        !self.unreadable.is_empty()
            || self.marked_index.map_or(has_marks, |index| index > self.last_index)
            || names.iter().any(|name| segment_index(name) > Some(self.last_index))
    }
}

/// Which of the [kept](Findings::kept) segments are still there.
#[derive(PartialEq, Eq)]
pub enum Kept {
    All,
    /// There was no room for a copy of the damaged segment, so its sound beginning has gone aside with it.
    Fewer,
}

pub fn files_set_aside(disk: &mut impl Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.contains(ASIDE)).collect())
}

/// Whatever shows the damage goes last, so that a start that is cut short meets it again.
pub fn set_aside(disk: &mut impl Disk, found: Findings, is_intact: bool) -> io::Result<Kept> {
    let names = disk.list()?;
    let name_of = |file: &SegmentFile| segment_name(file.header.after.id.index);
    let kept = Vec::from_iter(found.kept.iter().map(name_of));
    let is_cut_off = |name: &&String| {
        segment_index(name).is_some() && !kept.contains(name) && !found.unreadable.contains(name)
    };
    let cut_off = Vec::from_iter(names.iter().filter(is_cut_off).cloned());
    // A write that the disk has lost leaves a clean end, and later entries may follow it.
    let damaged = found.kept.last().filter(|file| file.end().is_none());
    let is_short = !cut_off.is_empty() || found.marked_index > Some(found.last_index);
    let damaged = damaged.filter(|file| file.is_torn || is_short).map(name_of);
    let is_whole = damaged.is_none() && cut_off.is_empty() && found.unreadable.is_empty();
    if is_whole || !found.show_damage(&names) {
        return Ok(Kept::All);
    }

    let is_free = |suffix: &String| !names.iter().any(|name| name.ends_with(suffix));
    let suffix = (1..).map(|it| format!("{ASIDE}{it}")).find(is_free).expect("numbers never end");
    let uncopied = match damaged {
        Some(name) if !copy(disk, &name, &suffix)? => vec![name],
        _ => Vec::new(),
    };
    let outcome = if uncopied.is_empty() { Kept::All } else { Kept::Fewer };
    let marks = names.iter().filter(|name| *name == INTACT && !found.unreadable.contains(name));
    let marks = marks.filter(|_| !is_intact || outcome == Kept::Fewer).cloned().collect();
    for names in [uncopied, cut_off, marks, found.unreadable] {
        for name in names {
            tracing::error!(name, suffix, "setting a file aside, as the log is damaged");
            disk.rename(&name, &format!("{name}{suffix}"))?;
        }
        disk.sync_directory()?;
    }
    Ok(outcome)
}

/// Returns false if there is no room.
fn copy(disk: &mut impl Disk, name: &str, suffix: &str) -> io::Result<bool> {
    tracing::error!(name, suffix, "setting a copy of a damaged segment aside");
    let bytes = disk.read(name)?;
    match replace_file(disk, &format!("{name}{suffix}"), &bytes) {
        Err(error) if is_for_want_of_room(&error) => disk.remove(DRAFT).map(|()| false),
        copied => copied.map(|()| true),
    }
}
