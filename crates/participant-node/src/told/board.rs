//! Group commit for the participants of one machine: a file on which they post how far they have read in one epoch.
//!
//! A position is the same for every member, and proves a loss whoever shows it. So a node that finds a neighbour's at or
//! beyond its own only syncs the file, and the disk takes one write for an entry of the log, and not one for each reader.
//!
//! **Invariant.** The greatest sound position on a board never falls. A node writes only over the lesser of its own two
//! slots, and only once the greater is synced. So there is no lock, and a neighbour that is paused holds up nobody.
//!
//! Each node has a hard link to the board, which keeps it for that node's next start. Its data folder has only the path of
//! that link, so a copy of the folder neither shows the neighbours' positions nor writes over them when it is put back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use ledger::Offset;
use link::Slots;
use stream::{MemberId, Position};

const PATH_FILE: &str = "told-seat";
/// An offset, its MAC, and a checksum of the whole position.
const SLOT_BYTES: usize = 32;
type Slot = [u8; SLOT_BYTES];
const REPLICAS: usize = 2;
/// The whole board is read for each sync.
const MAX_SEATS: usize = 2048;

/// Where a node's two slots are.
#[derive(Clone, Copy)]
pub struct Seat(usize);

impl Seat {
    pub fn of(member: MemberId, replica: u8) -> Option<Self> {
        let seat = usize::from(member.0) * REPLICAS + usize::from(replica);
        (usize::from(replica) < REPLICAS && seat < MAX_SEATS).then_some(Self(seat))
    }
}

pub struct Board {
    file: File,
    /// The slot that it writes next.
    slot: usize,
    /// What the file held when it was last read.
    bytes: Vec<u8>,
}

impl Board {
    /// Replaces the node's link to an earlier board, so `synced` must be on its disk already.
    pub fn join(folder: &Path, data_dir: &Path, seat: Seat, synced: Position) -> io::Result<Self> {
        let (common, link) = (folder.join(name(synced)), folder.join(format!("seat-{}", seat.0)));
        let above = File::open(folder.parent().ok_or(io::ErrorKind::NotFound)?)?;
        // Another disk could be lost or put back apart from the node's.
        if above.metadata()?.dev() != fs::metadata(data_dir)?.dev() {
            return Err(io::ErrorKind::CrossesDevices.into());
        }
        fs::create_dir_all(folder)?;
        File::options().append(true).create(true).open(&common)?;
        remove(&link)?;
        fs::hard_link(common, &link)?;
        let file = File::options().read(true).write(true).open(&link)?;
        // An earlier run may have been killed between a write and its sync.
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
        above.sync_all()?;
        Slots::open(&data_dir.join(PATH_FILE))?.0.save(&link)?;
        let mut board = Self { file, slot: 2 * seat.0, bytes: Vec::new() };
        board.read()?;
        let slots = board.bytes.as_chunks().0;
        let own = |slot: &usize| slots.get(*slot).and_then(|it| decode(it, synced));
        board.slot += usize::from(own(&board.slot) > own(&(board.slot + 1)));
        // After a sync has failed, the kernel's cache may have a position that the disk lacks.
        board.write(greatest(&board.bytes, synced))?;
        Ok(board)
    }

    /// The greatest position in the epoch of `own` that the node may have relied on, or else that one.
    pub fn recall(data_dir: &Path, own: Position) -> io::Result<Position> {
        let path_file = data_dir.join(PATH_FILE);
        let link = path_file.try_exists()?.then(|| Slots::<PathBuf>::open(&path_file));
        let Some((_, Some(link))) = link.transpose()? else { return Ok(own) };
        match fs::read(link) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(own),
            Err(error) if store::is_unreadable(&error) => Ok(own),
            read => Ok(greatest(&read?, own)),
        }
    }

    pub fn leave(data_dir: &Path) -> io::Result<()> {
        remove(&data_dir.join(PATH_FILE))
    }

    /// Those who are still on the board of that epoch keep it by their links.
    pub fn close(folder: &Path, of: Position) {
        let _ = fs::remove_file(folder.join(name(of)));
    }

    /// Returns once the disk has this position of the board's epoch, or a later one.
    pub fn save(&mut self, position: Position) -> io::Result<()> {
        self.read()?;
        let mut later = self.bytes.as_chunks().0.iter().filter(|it| offset(it) >= position.offset);
        match later.any(|it| decode(it, position).is_some()) {
            true => self.file.sync_data(),
            false => self.write(position),
        }
    }

    fn read(&mut self) -> io::Result<()> {
        loop {
            let length = self.file.read_at(&mut self.bytes, 0)?;
            if length < self.bytes.len() || length == 2 * MAX_SEATS * SLOT_BYTES {
                self.bytes[length..].fill(0);
                return Ok(());
            }
            self.bytes.resize(length + 4096, 0);
        }
    }

    fn write(&mut self, position: Position) -> io::Result<()> {
        self.file.write_all_at(&encode(position), (self.slot * SLOT_BYTES) as u64)?;
        self.file.sync_data().inspect(|()| self.slot ^= 1)
    }
}

pub fn is_one_epoch(a: Position, b: Position) -> bool {
    (a.epoch, a.run) == (b.epoch, b.run)
}

fn remove(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn name(of: Position) -> String {
    hex::encode(of.epoch)
}

fn greatest(board: &[u8], own: Position) -> Position {
    let later = board.as_chunks().0.iter().filter(|it| offset(it) > own.offset);
    later.filter_map(|it| decode(it, own)).max().unwrap_or(own)
}

fn encode(position: Position) -> Slot {
    let whole = postcard::to_stdvec(&position).expect("a position can be encoded");
    let mut slot = *blake3::hash(&whole).as_bytes();
    slot[..8].copy_from_slice(&position.offset.0.to_le_bytes());
    slot[8..16].copy_from_slice(&position.mac);
    slot
}

fn offset(slot: &Slot) -> Offset {
    Offset(u64::from_le_bytes(slot.as_chunks().0[0]))
}

/// `None` if it is empty, torn, or of another epoch than `like`.
fn decode(slot: &Slot, like: Position) -> Option<Position> {
    let position = Position { offset: offset(slot), mac: slot.as_chunks().0[1], ..like };
    (encode(position) == *slot).then_some(position)
}
