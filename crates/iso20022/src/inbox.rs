//! Takes files from the inbox, each exactly once, and the oldest first.
//!
//! Files are first moved into a numbered folder, so that their writer can use their names again. The state
//! then takes their contents together with that number, and only then is the folder deleted.
//!
//! XML with one root is whole once that root has ended. So a file that reads well is taken at once, and any other
//! only once it has stopped changing.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use ledger::Party;
use rustix::fs::{Mode, OFlags};

use crate::read::{MAX_MESSAGE_BYTES, Unreadable};
use crate::requests::tasks_of;
use crate::session::Session;
use crate::state::{StatementOrder, Task};
use crate::write::answers::receipt;
use crate::write::{MessageId, Outgoing};
use crate::{Gateway, GatewayError, blocking};

const LOOK_EVERY: Duration = Duration::from_millis(25);
const FILES_PER_CLAIM: usize = 1024;
const FILES_PER_THREAD: usize = 64;
const CLAIM: &str = ".claim-";
const STATEMENTS: &str = ".statements";

/// A file's time of change and its length.
type Stamp = (SystemTime, u64);

/// A file's name, and what it asks for.
type Taken = (String, Result<Vec<Task>, Unreadable>);

/// Work on files holds this, and may outlive its session. So the next session waits for it.
pub type HeldInbox = tokio::sync::OwnedMutexGuard<Inbox>;

pub struct Inbox {
    folder: PathBuf,
    party: Option<Party>,
    patience: Duration,
    /// The files that do not read well, each with the time since which it has been as it is.
    unfinished: HashMap<OsString, (Stamp, Instant)>,
}

impl Inbox {
    pub fn of(gateway: &Gateway) -> Self {
        let (folder, party) = (gateway.folder.join("inbox"), gateway.party.clone());
        Self { folder, party, patience: gateway.patience, unfinished: HashMap::new() }
    }

    fn list_into(&self, files: &mut HashMap<OsString, Stamp>) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            let name = entry.file_name();
            let text = name.to_string_lossy();
            let is_draft = text.starts_with('.')
                || [".tmp", ".part", ".filepart"].iter().any(|it| text.ends_with(it));
            if is_draft || files.contains_key(&name) {
                continue;
            }
            match entry.metadata() {
                Ok(file) if !file.is_dir() => {
                    _ = files.insert(name, (file.modified()?, file.len()))
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// A listing may miss a file that appears meanwhile, and yet show a later one. A second listing finds it.
    fn list(&mut self) -> io::Result<Vec<(Stamp, OsString)>> {
        let mut files = HashMap::new();
        self.list_into(&mut files)?;
        self.unfinished.retain(|name, _| files.contains_key(name));
        let Some(newest) = files.values().map(|it| it.0).max() else { return Ok(Vec::new()) };
        self.list_into(&mut files)?;
        let files = files.into_iter().map(|(name, stamp)| (stamp, name));
        let mut files = Vec::from_iter(files.filter(|((changed_at, _), _)| *changed_at <= newest));
        files.sort_by(|one, other| (one.0.0, &one.1).cmp(&(other.0.0, &other.1)));
        Ok(files)
    }

    fn is_ready(&mut self, stamp: Stamp, name: &OsString) -> bool {
        if let Some((_, since)) = self.unfinished.get(name).filter(|it| it.0 == stamp) {
            let now = fs::symlink_metadata(self.folder.join(name))
                .and_then(|it| Ok((it.modified()?, it.len())));
            return since.elapsed() >= self.patience && now.is_ok_and(|it| it == stamp);
        }
        let is_whole = name.to_string_lossy().ends_with(STATEMENTS)
            || self.read(&self.folder.join(name)).1.is_ok();
        if !is_whole {
            self.unfinished.insert(name.clone(), (stamp, Instant::now()));
        }
        is_whole
    }

    /// It follows no link, since the gateway may be able to read files that the inbox's writer may not.
    fn read(&self, file: &Path) -> Taken {
        let read = || {
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let (file, mut bytes) =
                (rustix::fs::open(file, flags, Mode::empty())?, Vec::with_capacity(4096));
            File::from(file)
                .take(MAX_MESSAGE_BYTES as u64 + 1)
                .read_to_end(&mut bytes)
                .map(|_| bytes)
        };
        let bytes = read().map_err(|error| Unreadable {
            id: None,
            why: format!("It is no readable file: {error}"),
        });
        let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
        (name, bytes.and_then(|it| tasks_of(&it, self.party.as_ref())))
    }

    fn claim(&mut self, files: &[(Stamp, OsString)], claim: &Path) -> io::Result<()> {
        let ready =
            Vec::from_iter(files.iter().filter(|(stamp, name)| self.is_ready(*stamp, name)));
        if ready.is_empty() {
            return Ok(());
        }
        fs::create_dir(claim)?;
        for (_, name) in ready {
            match fs::rename(self.folder.join(name), claim.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                moved => moved?,
            }
        }
        File::open(claim)?.sync_all()?;
        File::open(&self.folder)?.sync_all()
    }

    /// The files of a claim, in the order in which they were found.
    fn contents(&self, claim: &Path) -> io::Result<Vec<Taken>> {
        let (folder, party) = (claim.into(), self.party.clone());
        let mut claimed = Self { folder, party, unfinished: HashMap::new(), ..*self };
        Ok(claimed.list()?.iter().map(|(_, name)| self.read(&claim.join(name))).collect())
    }
}

/// On some disks, deleting a file that has been synced waits for a millisecond. Several threads overlap those waits.
fn delete(claim: &Path) -> io::Result<()> {
    let files = fs::read_dir(claim)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    std::thread::scope(|scope| {
        for share in files.chunks_exact(FILES_PER_THREAD) {
            scope.spawn(|| share.iter().try_for_each(fs::remove_file));
        }
    });
    fs::remove_dir_all(claim)
}

impl Session {
    pub async fn keep_reading_inbox(
        &self,
        mut inbox: HeldInbox,
    ) -> Result<Infallible, GatewayError> {
        // A claim's number must differ from that of the last one taken, even if that was by another state.
        let mut number = self.state.place().claim.unwrap_or_default();
        for entry in fs::read_dir(&inbox.folder)? {
            let name = entry?.file_name();
            if let Some(left) = name.to_str().and_then(|it| it.strip_prefix(CLAIM)?.parse().ok()) {
                (inbox, number) =
                    (self.take_claim(inbox, left, Vec::new()).await?, number.max(left));
            }
        }
        loop {
            let files;
            (files, inbox) = blocking(move || (inbox.list(), inbox)).await;
            for files in files?.chunks(FILES_PER_CLAIM) {
                self.wait_for_room().await;
                number += 1;
                inbox = self.take_claim(inbox, number, files.to_vec()).await?;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn take_claim(
        &self,
        mut inbox: HeldInbox,
        number: u64,
        files: Vec<(Stamp, OsString)>,
    ) -> Result<HeldInbox, GatewayError> {
        let claim = inbox.folder.join(format!("{CLAIM}{number}"));
        let fill = move || {
            inbox.claim(&files, &claim)?;
            let contents = claim.try_exists()?.then(|| inbox.contents(&claim)).transpose()?;
            io::Result::Ok((contents, claim, inbox))
        };
        let (contents, claim, inbox) = blocking(fill).await?;
        let Some(contents) = contents else { return Ok(inbox) };
        let (mut tasks, mut orders, mut receipts) = (Vec::new(), Vec::new(), Vec::new());
        for (name, asked) in contents {
            let taken = match name.strip_suffix(STATEMENTS) {
                Some(stem) => self.statements_named(stem).await?.map(|it| orders.push(it)),
                None => asked.map(|it| tasks.extend(it)),
            };
            if let Err(unreadable) = taken {
                receipts.push(self.refusal(inbox.party.as_ref(), &name, unreadable).await?);
            }
        }
        let take = self.state.change(move |tables| {
            if tables.place.claim.replace(number) != Some(number) {
                tasks.iter().try_for_each(|it| tables.accept(it))?;
                orders.iter().try_for_each(|it| tables.order(it))?;
                receipts.iter().try_for_each(|it| tables.send(it))?;
            }
            Ok(())
        });
        take.await?;
        Ok(blocking(move || delete(&claim).map(|()| inbox)).await?)
    }

    /// A file's name is `DATE.statements`, or `PARTY.DATE.statements`.
    async fn statements_named(
        &self,
        stem: &str,
    ) -> Result<Result<StatementOrder, Unreadable>, GatewayError> {
        let (party, date) = match stem.split_once('.') {
            Some((party, date)) => (party.parse().ok().filter(|it| self.gateway.serves(it)), date),
            None => (self.gateway.party.clone(), stem),
        };
        let Some(party) = party else {
            return Ok(Err(Unreadable {
                id: None,
                why: "Name the file PARTY.DATE.statements".into(),
            }));
        };
        let asked_at = self.present().await?;
        Ok(Ok(StatementOrder { party, date: date.into(), asked_at }))
    }

    /// The admi.007 for what came under this name.
    pub async fn refusal(
        &self,
        party: Option<&Party>,
        name: &str,
        Unreadable { id, why }: Unreadable,
    ) -> Result<Outgoing, GatewayError> {
        let (subject, to) = (id.as_deref().unwrap_or(name), self.addressee(party).await?);
        let id = MessageId::new(self.now().await?, format_args!("unreadable {name}"), 0);
        let document = receipt(&id, subject, "RJCT", &why);
        Ok(Outgoing::new(id, to.as_ref(), subject, document))
    }
}
