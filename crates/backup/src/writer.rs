//! Extends one replica's chain, checks it, replaces it when it is long or damaged, and tidies up.

use store::{Read, Store, StoreError};
use stream::Timestamp;

use crate::chain::{Name, Piece};
use crate::journal::{self, Bookmark, OWN_ROWS, Place};
use crate::rows::Encoder;
use crate::{BackupError, Damage, Vault};

/// In judging a chain's length, a piece counts as at least this share of a full one, for the round
/// trip that it costs a restore. A chain may also outgrow its copy by this many full pieces.
const SLACK: u64 = 16;

/// Pieces read back for each backup. It is more than a quiet node adds, so the check comes round.
const CHECKED_AT_ONCE: usize = 2;

/// Dropping a long journal is done in writes of this many entries.
const MAX_DROPPED_AT_ONCE: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// About the largest object, and so the memory that a backup takes.
    pub piece_bytes: usize,
    /// While the object store is away the journal may grow to this. Then it is dropped, and the next
    /// backup is a full one.
    pub journal_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { piece_bytes: 4 << 20, journal_bytes: 1 << 30 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advanced {
    /// Advance again without waiting.
    Partly,
    /// Every recorded write up to here is in a fully stored backup, and there was no other. This is
    /// what the sequencer may be told.
    BackedUp(Timestamp),
    /// The chain is no good and a new one has begun. Advance again without waiting.
    Found(Damage),
}

pub struct Writer {
    limits: Limits,
    /// The chain up to the bookmark's tip, oldest first. `None` when it is time for a listing.
    chain: Option<Vec<Piece>>,
    /// How many of those have been read back.
    checked: usize,
    /// How much of the journal has been measured since it was last trimmed: up to where, and bytes.
    backlog: Option<(Place, u64)>,
    /// Of the chain, about how much the store has deleted since.
    removed_bytes: u64,
    /// A twin may be restoring from one of them.
    pub(crate) keeps_old_chains: bool,
}

impl Writer {
    /// A writer serves one store, from one opening of it until it is closed.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            chain: None,
            checked: 0,
            backlog: None,
            removed_bytes: 0,
            keeps_old_chains: false,
        }
    }

    /// The store has shrunk by about this much, which a chain does only by beginning afresh.
    pub fn note_removed(&mut self, bytes: u64) {
        self.removed_bytes += bytes;
    }

    /// Stores at most one piece. The store's owner may go on writing meanwhile.
    pub async fn advance(
        &mut self,
        vault: &Vault,
        store: &dyn Store,
    ) -> Result<Advanced, BackupError> {
        let advanced = self.try_to_advance(vault, store).await;
        if let Err(BackupError::Objects(_) | BackupError::Version(_)) = advanced {
            self.wait(store)?;
        }
        advanced
    }

    async fn try_to_advance(
        &mut self,
        vault: &Vault,
        store: &dyn Store,
    ) -> Result<Advanced, BackupError> {
        let mut bookmark = Bookmark::read(&*store.snapshot())?;
        if bookmark.tip.is_some_and(|tip| tip.replica != vault.replica) {
            // The store came from a twin, which may delete that chain at any time.
            bookmark = Bookmark::new_chain(bookmark.journal_from);
        }
        // Storing a piece checks as much.
        if self.chain.is_none() || is_idle(vault, store, &bookmark)? {
            let mut lost_through = Timestamp::ZERO;
            if let Some(tip) = bookmark.tip
                && !vault.has(&tip).await?
            {
                (self.chain, lost_through) = (None, tip.offset);
            }
            // A chain that has lost its end may betray an older copy of the store.
            vault.check_against(lost_through, bookmark.journal_from.offset).await?;
        }
        let mut chain = match self.chain.take() {
            Some(chain) => chain,
            None => match survey(vault, bookmark.tip, self.keeps_old_chains).await? {
                Ok(chain) => chain,
                Err(damage) => return abandon(vault, store, &bookmark, damage).await,
            },
        };

        if self.is_stale(&chain)
            || (self.is_long(&chain, store) && !is_idle(vault, store, &bookmark)?)
        {
            self.removed_bytes = 0;
            (bookmark, chain) = (Bookmark::new_chain(bookmark.journal_from), Vec::new());
        }
        let is_first = !chain.iter().any(|piece| piece.name.is_backup);
        if !is_idle(vault, store, &bookmark)? {
            let piece = self.extend(vault, store, &mut bookmark).await?;
            chain.push(piece);
            if !piece.name.is_backup {
                self.chain = Some(chain);
                return Ok(Advanced::Partly);
            }
        }

        // So that rot is met while there is still a disk to copy from.
        let due = chain.iter().skip(self.checked).take(CHECKED_AT_ONCE);
        if let Err(damage) = read_back(vault, due).await? {
            return abandon(vault, store, &bookmark, damage).await;
        }
        self.checked += CHECKED_AT_ONCE;
        // A listing is due after each round, and when an older chain may have become needless.
        if is_first || self.checked >= chain.len() {
            self.checked = 0;
        } else {
            self.chain = Some(chain);
        }
        Ok(Advanced::BackedUp(bookmark.journal_from.offset))
    }

    /// Whether restoring it would cost more than twice what its first backup did, and well more than
    /// a copy made now. Starting afresh then keeps space and restore time in proportion to the store,
    /// whatever its age, while a store that only grows is not copied again and again.
    fn is_long(&self, chain: &[Piece], store: &dyn Store) -> bool {
        let piece_bytes = self.limits.piece_bytes as u64;
        let cost = |pieces: &[Piece]| -> u64 {
            pieces.iter().map(|piece| piece.bytes.max(piece_bytes / SLACK)).sum()
        };
        let first = chain.iter().position(|piece| piece.name.is_backup);
        let exceeds = |bytes| cost(chain) > bytes + SLACK * piece_bytes;
        first.is_some_and(|first| exceeds(2 * cost(&chain[..=first])))
            && exceeds(store.approximate_bytes() * 3 / 2)
    }

    /// Whether a third of it, and more than a piece, is of rows that have been deleted since.
    fn is_stale(&self, chain: &[Piece]) -> bool {
        let bytes: u64 = chain.iter().map(|piece| piece.bytes).sum();
        chain.iter().any(|piece| piece.name.is_backup)
            && self.removed_bytes > (bytes / 3).max(self.limits.piece_bytes as u64)
    }

    async fn extend(
        &mut self,
        vault: &Vault,
        store: &dyn Store,
        bookmark: &mut Bookmark,
    ) -> Result<Piece, BackupError> {
        let (rows, taken, is_backup) = self.gather(&*store.snapshot(), bookmark)?;
        let piece = vault.put(bookmark.tip, bookmark.journal_from.offset, is_backup, &rows).await?;
        bookmark.tip = Some(piece.name);
        store.write(&bookmark.with_trimming(&taken))?;
        self.backlog = None;
        Ok(piece)
    }

    /// The journal goes first and the copy fills up the rest. Returns the rows, the entries that are
    /// among them, and whether nothing was left over.
    fn gather(
        &self,
        db: &dyn Read,
        bookmark: &mut Bookmark,
    ) -> Result<(Vec<u8>, Vec<Place>, bool), StoreError> {
        let (mut rows, mut taken) = (Vec::new(), Vec::new());
        for entry in journal::entries(db, bookmark.journal_from) {
            let (place, entry) = entry?;
            if rows.len() >= self.limits.piece_bytes {
                return Ok((rows, taken, false));
            }
            rows.extend_from_slice(&entry);
            taken.push(place);
            bookmark.journal_from = place.next();
        }
        let Some(copy_from) = bookmark.copy_from.take() else { return Ok((rows, taken, true)) };
        let mut rows = Encoder::after(rows);
        for row in db.scan(copy_from..vec![OWN_ROWS]) {
            let (key, value) = row?;
            if rows.bytes.len() >= self.limits.piece_bytes {
                bookmark.copy_from = Some(key);
                break;
            }
            rows.push(&key, Some(&value));
        }
        Ok((rows.bytes, taken, bookmark.copy_from.is_none()))
    }

    /// Takes the place of [`Self::advance`] while the object store is known to be away, and keeps the
    /// journal bounded. Dropping it loses nothing: the log keeps whatever no backup covers.
    pub fn wait(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        // What comes back may not be what went away.
        self.chain = None;
        let mut start = Bookmark::read(&*store.snapshot())?.journal_from;
        let (mut end, mut bytes) = self.backlog.take().unwrap_or((start, 0));
        for entry in journal::entries(&*store.snapshot(), end) {
            let (place, entry) = entry?;
            (end, bytes) = (place.next(), bytes + entry.len() as u64);
        }
        if bytes <= self.limits.journal_bytes {
            self.backlog = Some((end, bytes));
            return Ok(());
        }
        while start < end {
            let dropped = journal::entries(&*store.snapshot(), start)
                .take(MAX_DROPPED_AT_ONCE)
                .map(|entry| entry.map(|(place, _)| place))
                .collect::<Result<Vec<_>, _>>()?;
            start = dropped.last().map_or(end, |place| place.next());
            store.write(&Bookmark::new_chain(start).with_trimming(&dropped))?;
        }
        Ok(())
    }
}

/// Finds the chain that ends in `tip`, and deletes what it has made needless.
async fn survey(
    vault: &Vault,
    tip: Option<Name>,
    keeps_old_chains: bool,
) -> Result<Result<Vec<Piece>, Damage>, BackupError> {
    // Also before a new chain, which must not begin beside one of another version.
    let mut listing = vault.list().await?;
    let Some(tip) = tip else { return Ok(Ok(Vec::new())) };
    let is_own = |name: &Name| name.replica == vault.replica;
    let reach = listing.names().filter(|name| is_own(name) && name.is_backup);
    let reach = reach.map(|name| name.rank()).max();
    let chain = match listing.take_chain(&tip) {
        Ok(chain) => chain,
        Err(hash) => return Ok(Err(vault.missing(tip.replica, hash))),
    };
    if !keeps_old_chains && tip.is_backup && Some(tip.rank()) >= reach {
        // No backup is given up for one that has not been read back.
        if listing.names().any(|name| is_own(&name) && name.is_backup)
            && let Err(damage) = read_back(vault, &chain).await?
        {
            return Ok(Err(damage));
        }
        for name in listing.names().filter(is_own) {
            vault.delete(&name).await?;
        }
    }
    Ok(Ok(chain))
}

async fn read_back(
    vault: &Vault,
    pieces: impl IntoIterator<Item = &Piece>,
) -> Result<Result<(), Damage>, BackupError> {
    for piece in pieces {
        if let Err(damage) = vault.get(&piece.name).await? {
            return Ok(Err(damage));
        }
    }
    Ok(Ok(()))
}

async fn abandon(
    vault: &Vault,
    store: &dyn Store,
    old: &Bookmark,
    damage: Damage,
) -> Result<Advanced, BackupError> {
    // A share that has just gone away is no reason for a full backup.
    vault.check().await?;
    store.write(&Bookmark::new_chain(old.journal_from).with_trimming(&[]))?;
    Ok(Advanced::Found(damage))
}

/// After a rotation a piece is due even if nothing has changed, to vouch for the chain under the new keys.
fn is_idle(vault: &Vault, store: &dyn Store, bookmark: &Bookmark) -> Result<bool, StoreError> {
    let is_new = bookmark.journal_from.offset == Timestamp::ZERO;
    let is_whole =
        is_new || bookmark.tip.is_some_and(|tip| tip.is_backup && tip.key_epoch >= vault.key_epoch);
    let db = store.snapshot();
    let next = journal::entries(&*db, bookmark.journal_from).next().transpose()?;
    Ok(is_whole && next.is_none())
}
