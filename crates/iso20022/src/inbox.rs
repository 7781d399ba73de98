//! Takes files from the inbox, each exactly once, and the oldest first.
//!
//! Files are first moved into a numbered folder, so that their writer can use their names again. The state
//! then takes their contents together with that number, and only then is the folder deleted.
//!
//! XML with one root is whole once that root has ended. So a file that reads well is taken at once, and any other
//! only once it has stopped changing.
//!
//! Nothing here waits for the node longer than a hold would, since one may be in the next file.

use std::collections::{HashMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use ledger::Party;

use crate::directory::Holder;
use crate::folder::{Folder, Stamp};
use crate::read::many::{MAX_FILE_BYTES, Piece, split};
use crate::read::{MAX_MESSAGE_BYTES, Unreadable, decode_within, read};
use crate::session::Session;
use crate::state::{Incoming, StatementOrder};
use crate::write::answers::receipt;
use crate::write::{MessageId, Outgoing};
use crate::{Gateway, GatewayError, blocking};

const LOOK_EVERY: Duration = Duration::from_millis(25);
const FILES_PER_CLAIM: usize = 1024;
/// A claim takes no more files once it has so many.
const MESSAGES_PER_CLAIM: usize = 16_384;
const FILES_PER_THREAD: usize = 64;
const CLAIM: &str = ".claim-";
/// Within a claim, when its files came into the inbox. Moving them there overwrites their own record of that.
const ARRIVALS: &str = ".arrivals";
const MAX_ARRIVALS_BYTES: u64 = 2 << 20;
const STATEMENTS: &str = ".statements";

/// What a file's message is called unless it has an id, and what it asks for.
type Taken = (String, Result<Incoming, Unreadable>);

/// Work on files holds this, and may outlive its session. So the next session waits for it.
pub type HeldInbox = tokio::sync::OwnedMutexGuard<Inbox>;

pub struct Inbox {
    folder: PathBuf,
    party: Option<Party>,
    patience: Duration,
    takes_many: bool,
    /// The files that do not read well, each with the time since which it has been as it is.
    unfinished: HashMap<OsString, (Stamp, Instant)>,
}

impl Inbox {
    pub fn of(gateway: &Gateway) -> Self {
        let (folder, party) = (gateway.folder.join("inbox"), gateway.party.clone());
        let takes_many = gateway.messages_per_file.is_some();
        Self { folder, party, takes_many, patience: gateway.patience, unfinished: HashMap::new() }
    }

    fn list(&mut self) -> io::Result<Vec<(Stamp, OsString)>> {
        let files = list(&Folder::open(&self.folder)?)?;
        let names = HashSet::<_>::from_iter(files.iter().map(|it| &it.1));
        self.unfinished.retain(|name, _| names.contains(name));
        Ok(files)
    }

    /// How many answers a file needs at least, if it is ready to be taken.
    fn messages_in(&mut self, inbox: &Folder, stamp: Stamp, name: &OsString) -> Option<usize> {
        if let Some((_, since)) = self.unfinished.get(name).filter(|it| it.0 == stamp) {
            let has_stopped = since.elapsed() >= self.patience
                && inbox.stamp(name).is_ok_and(|it| it == Some(stamp));
            return has_stopped.then_some(1);
        }
        if name.to_string_lossy().ends_with(STATEMENTS) {
            return Some(1);
        }
        let count = self.bytes_of(inbox, name).ok().and_then(|bytes| {
            let pieces = self.pieces_of(&bytes).map_or(0, |it| it.len());
            (pieces > 0 || read(&bytes).is_ok()).then_some(pieces.max(1))
        });
        if count.is_none() {
            self.unfinished.insert(name.clone(), (stamp, Instant::now()));
        }
        count
    }

    fn bytes_of(&self, folder: &Folder, name: &OsStr) -> Result<Vec<u8>, Unreadable> {
        let most = if self.takes_many { MAX_FILE_BYTES } else { MAX_MESSAGE_BYTES };
        let mut bytes = Vec::with_capacity(4096);
        match folder.file(name).and_then(|it| it.take(most as u64 + 1).read_to_end(&mut bytes)) {
            Ok(_) => Ok(bytes),
            Err(error) => {
                Err(Unreadable { id: None, why: format!("It is no readable file: {error}") })
            }
        }
    }

    /// There are none if the file is to be read as one message.
    fn pieces_of(&self, bytes: &[u8]) -> Result<Vec<Piece>, Unreadable> {
        if !self.takes_many {
            return Ok(Vec::new());
        }
        let pieces = split(&decode_within(("A file", MAX_FILE_BYTES), bytes)?);
        let pieces = pieces.map_err(|why| Unreadable { id: None, why })?;
        Ok(if pieces.len() > 1 { pieces } else { Vec::new() })
    }

    fn read(&self, folder: &Folder, name: &OsStr) -> Vec<Taken> {
        let (bytes, name) = (self.bytes_of(folder, name), name.to_string_lossy().into_owned());
        let whole = |bytes: &[u8]| Incoming::of_whole(self.party.as_ref(), bytes);
        let bytes = match bytes {
            Ok(bytes) => bytes,
            Err(unread) => return vec![(name, Err(unread))],
        };
        let pieces = match self.pieces_of(&bytes) {
            Ok(pieces) if pieces.is_empty() => return vec![(name, whole(&bytes))],
            Ok(pieces) => pieces,
            // A lone message may have its header last.
            Err(why) => {
                return vec![(name, whole(&bytes).map_err(|it| Unreadable { id: it.id, ..why }))];
            }
        };
        let taken = (1..).zip(pieces).map(|(number, piece)| {
            let line = piece.line;
            let placed = |Unreadable { id, why }| Unreadable {
                id,
                why: format!("Message {number}, from line {line} of its file: {why}"),
            };
            (
                format!("{name} #{number}"),
                Incoming::of_piece(self.party.as_ref(), &piece).map_err(placed),
            )
        });
        taken.collect()
    }

    /// Claims those of the first files that are ready, and leaves the rest in `files`. The claim gets the first number
    /// after `last` whose name is free.
    fn claim(
        &mut self,
        files: &mut VecDeque<(Stamp, OsString)>,
        last: u64,
    ) -> io::Result<Option<Claim>> {
        let (inbox, mut number) = (Folder::open(&self.folder)?, last.wrapping_add(1));
        let (mut ready, mut messages, mut bytes) = (Vec::new(), 0, 0);
        // A claim's files and their answers are all in memory at once.
        while let Some((stamp @ (_, length), name)) = files.front()
            && ready.len() < FILES_PER_CLAIM
            && messages < MESSAGES_PER_CLAIM
            && (ready.is_empty() || bytes + length <= MAX_FILE_BYTES as i128)
        {
            if let Some(count) = self.messages_in(&inbox, *stamp, name) {
                (messages, bytes) = (messages + count, bytes + length);
                ready.push(name.clone());
            }
            files.pop_front();
        }
        if ready.is_empty() {
            return Ok(None);
        }
        while !inbox.make_folder(&claim_name(number))? {
            number = number.wrapping_add(1);
        }
        // A move could otherwise reach the disk without the name of the folder that it leads to.
        inbox.sync()?;
        let folder = inbox.folder(claim_name(number))?;
        let times = ready.iter().flat_map(|name| inbox.touched_at(name).map(|it| (name, it)));
        let mut arrivals = folder.new_file(ARRIVALS)?;
        arrivals.write_all(&serde_json::to_vec(&Vec::from_iter(times))?)?;
        arrivals.sync_all()?;
        for name in &ready {
            match inbox.rename(name, &folder, name) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                moved => moved?,
            }
        }
        folder.sync()?;
        inbox.sync()?;
        Ok(Some(Claim { number, folder }))
    }

    /// The claims that an earlier session has not deleted. The one that the state took last comes first, since
    /// only its number tells that it was taken.
    fn claims_left(&self, last_taken: Option<u64>) -> io::Result<Vec<Claim>> {
        let (inbox, mut claims) = (Folder::open(&self.folder)?, Vec::new());
        for name in inbox.names()? {
            let name = name?;
            let number = name.to_str().and_then(|it| it.strip_prefix(CLAIM)?.parse().ok());
            if let Some(number) = number.filter(|it| name == *claim_name(*it))
                && inbox.stamp(&name)?.is_none()
            {
                claims.push(Claim { number, folder: inbox.folder(name)? });
            }
        }
        claims.sort_by_key(|it| (Some(it.number) != last_taken, it.number));
        Ok(claims)
    }

    /// On some disks, deleting a file that has been synced waits for a millisecond. Several threads overlap those waits.
    fn delete(&self, claim: &Claim, files: &[(Stamp, OsString)]) -> io::Result<()> {
        let remove = |share: &[(_, _)]| share.iter().try_for_each(|it| claim.folder.remove(&it.1));
        std::thread::scope(|scope| {
            let shares = files.chunks_exact(FILES_PER_THREAD);
            let rest = shares.remainder();
            let threads = Vec::from_iter(shares.map(|it| scope.spawn(move || remove(it))));
            remove(rest)?;
            threads.into_iter().try_for_each(|it| it.join().expect("work on files does not panic"))
        })?;
        // A claim may have been cut short before it had this.
        _ = claim.folder.remove(ARRIVALS);
        Folder::open(&self.folder)?.remove_empty_folder(&claim_name(claim.number))
    }
}

struct Claim {
    number: u64,
    folder: Folder,
}

impl Claim {
    /// When each file came into the inbox. An earlier release's claim does not say.
    fn arrivals(&self) -> HashMap<OsString, SystemTime> {
        let read = |file: std::fs::File| {
            serde_json::from_reader(io::BufReader::new(file.take(MAX_ARRIVALS_BYTES))).ok()
        };
        let times: Option<Vec<_>> = self.folder.file(ARRIVALS).ok().and_then(read);
        times.into_iter().flatten().collect()
    }
}

fn claim_name(number: u64) -> String {
    format!("{CLAIM}{number}")
}

fn list_into(folder: &Folder, files: &mut HashMap<OsString, Stamp>) -> io::Result<()> {
    for name in folder.names()? {
        let name = name?;
        let text = name.to_string_lossy();
        let is_draft = text.starts_with('.')
            || [".tmp", ".part", ".filepart"].iter().any(|it| text.ends_with(it));
        if !is_draft && !files.contains_key(&name) {
            files.extend(folder.stamp(&name)?.map(|stamp| (name, stamp)));
        }
    }
    Ok(())
}

/// A listing may miss a file that appears meanwhile, and yet show a later one. A second listing finds it.
fn list(folder: &Folder) -> io::Result<Vec<(Stamp, OsString)>> {
    let mut files = HashMap::new();
    list_into(folder, &mut files)?;
    let Some(newest) = files.values().map(|it| it.0).max() else { return Ok(Vec::new()) };
    list_into(folder, &mut files)?;
    let files = files.into_iter().map(|(name, stamp)| (stamp, name));
    let mut files = Vec::from_iter(files.filter(|((changed_at, _), _)| *changed_at <= newest));
    files.sort_by(|one, other| (one.0.0, &one.1).cmp(&(other.0.0, &other.1)));
    Ok(files)
}

impl Session {
    pub async fn keep_reading_inbox(
        &self,
        mut inbox: HeldInbox,
    ) -> Result<Infallible, GatewayError> {
        for claim in inbox.claims_left(self.state.place().claim)? {
            inbox = self.take_claim(inbox, claim).await?;
        }
        loop {
            let files;
            (files, inbox) = blocking(move || (inbox.list(), inbox)).await;
            let mut files = VecDeque::from(files?);
            while !files.is_empty() {
                self.wait_for_room().await;
                let last = self.state.place().claim.unwrap_or_default();
                let claim;
                (claim, files, inbox) =
                    blocking(move || (inbox.claim(&mut files, last), files, inbox)).await;
                let Some(claim) = claim? else { continue };
                inbox = self.take_claim(inbox, claim).await?;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn take_claim(&self, inbox: HeldInbox, claim: Claim) -> Result<HeldInbox, GatewayError> {
        let number = claim.number;
        let read = move || {
            let (files, arrivals) = (list(&claim.folder)?, claim.arrivals());
            let mut contents = Vec::new();
            for (_, name) in &files {
                let came_at = arrivals.get(name).copied();
                let came_at = came_at
                    .or_else(|| claim.folder.touched_at(name).ok())
                    .unwrap_or_else(SystemTime::now);
                contents
                    .extend(inbox.read(&claim.folder, name).into_iter().map(|it| (it, came_at)));
            }
            io::Result::Ok((contents, files, claim, inbox))
        };
        let (contents, files, claim, inbox) = blocking(read).await?;
        let (mut messages, mut orders, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        for ((name, asked), came_at) in contents {
            let taken = match name.strip_suffix(STATEMENTS) {
                Some(stem) => self.statements_named(stem).map(|it| orders.push(it)),
                None => asked.map(|it| messages.push(Incoming { came_at: Some(came_at), ..it })),
            };
            refused.extend(taken.err().map(|it| (name, it)));
        }
        if messages.iter().any(|it| it.may_undo) {
            let seen_through = self.clock_of_arrivals(&self.client.before_change()).await?;
            messages.iter_mut().for_each(|it| it.seen_through = it.came_at.and_then(&seen_through));
        }
        let to = match inbox.party.as_ref().filter(|_| !refused.is_empty()) {
            Some(party) => Some(self.persist(|| self.directory_for_holds.holder(party)).await?),
            None => None,
        };
        let at = self.state.place().offset.max(self.opened_at);
        let take = self.state.change(move |tables| {
            if tables.place.claim.replace(number) != Some(number) {
                messages.into_iter().try_for_each(|it| tables.accept(it).map(drop))?;
                orders.iter().try_for_each(|it| tables.order(it))?;
                for (name, why) in refused {
                    let id = MessageId::new(at, format_args!("unreadable {number} {name}"), 0);
                    tables.send(&refusal(id, to.as_ref(), &name, why))?;
                }
            }
            Ok(())
        });
        take.await?;
        Ok(blocking(move || inbox.delete(&claim, &files).map(|()| inbox)).await?)
    }

    /// A file's name is `DATE.statements`, or `PARTY.DATE.statements`.
    fn statements_named(&self, stem: &str) -> Result<StatementOrder, Unreadable> {
        let (party, date) = match stem.split_once('.') {
            Some((party, date)) => (party.parse().ok().filter(|it| self.gateway.serves(it)), date),
            None => (self.gateway.party.clone(), stem),
        };
        let why = "Name the file PARTY.DATE.statements".into();
        let party = party.ok_or(Unreadable { id: None, why })?;
        Ok(StatementOrder { party, date: date.into(), asked_at: None })
    }

    /// The admi.007 for what came under this name, for a caller that may wait.
    pub async fn refusal(
        &self,
        party: Option<&Party>,
        name: &str,
        why: Unreadable,
    ) -> Result<Outgoing, GatewayError> {
        let to = self.addressee(party).await?;
        let id = MessageId::new(self.now().await?, format_args!("unreadable {name}"), 0);
        Ok(refusal(id, to.as_ref(), name, why))
    }
}

fn refusal(
    id: MessageId,
    to: Option<&Holder>,
    name: &str,
    Unreadable { id: own, why }: Unreadable,
) -> Outgoing {
    let subject = own.as_deref().unwrap_or(name);
    let document = receipt(&id, subject, "RJCT", &why);
    Outgoing::new(id, to, subject, document)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_is_bounded_by_its_messages_and_leaves_the_other_files_in_their_order() {
        let folder = tempfile::tempdir().unwrap();
        let text = format!("<All>{}</All>", "<Document/>".repeat(MESSAGES_PER_CLAIM / 2));
        (0..5)
            .for_each(|it| std::fs::write(folder.path().join(format!("{it}.xml")), &text).unwrap());
        let mut inbox = Inbox {
            folder: folder.path().into(),
            party: None,
            patience: Duration::MAX,
            takes_many: true,
            unfinished: HashMap::new(),
        };
        let mut files = VecDeque::from(inbox.list().unwrap());
        let claims = std::iter::from_fn(|| inbox.claim(&mut files, 0).unwrap());
        let names =
            claims.map(|it| Vec::from_iter(list(&it.folder).unwrap().into_iter().map(|it| it.1)));
        assert_eq!(
            Vec::from_iter(names),
            [&["0.xml", "1.xml"][..], &["2.xml", "3.xml"], &["4.xml"]]
        );
    }

    #[test]
    fn a_claim_that_a_kill_has_left_knows_when_its_files_came() {
        let folder = tempfile::tempdir().unwrap();
        let name = OsString::from("2030-01-02.statements");
        std::fs::write(folder.path().join(&name), "").unwrap();
        let came_at = Folder::open(folder.path()).unwrap().touched_at(&name).unwrap();
        std::thread::sleep(Duration::from_millis(20));
        let mut inbox = Inbox {
            folder: folder.path().into(),
            party: None,
            patience: Duration::MAX,
            takes_many: false,
            unfinished: HashMap::new(),
        };
        let mut files = VecDeque::from(inbox.list().unwrap());
        inbox.claim(&mut files, 0).unwrap();
        let left = inbox.claims_left(None).unwrap().remove(0);
        assert_eq!(left.arrivals(), HashMap::from([(name, came_at)]));
        inbox.delete(&left, &list(&left.folder).unwrap()).unwrap();
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
