//! What the gateway keeps on its disk. Changes that wait together share one transaction and one sync.
//!
//! Rows are JSON, so a later release can add fields to them.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use ledger::{Offset, Party, Reference};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use crate::GatewayError;
use crate::read::{Particulars, PartyId};
use crate::requests::{Arrival, OwnChanges};
use crate::write::Outgoing;

const PLACE: TableDefinition<(), &[u8]> = TableDefinition::new("place");
const TASKS: TableDefinition<u64, &[u8]> = TableDefinition::new("tasks");
const TEXTS: TableDefinition<u64, &[u8]> = TableDefinition::new("texts");
const ORDERS: TableDefinition<u64, &[u8]> = TableDefinition::new("orders");
const OUTGOING: TableDefinition<u64, &[u8]> = TableDefinition::new("outgoing");
const NOTES: TableDefinition<(&str, &str), &[u8]> = TableDefinition::new("notes");
const ANSWERS: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("answers");
const OWNERS: TableDefinition<(&str, &str), &[u8]> = TableDefinition::new("owners");
const PARTIES: TableDefinition<&str, &[u8]> = TableDefinition::new("parties");
const CACHE_BYTES: usize = 128 << 20;

type Result<T> = std::result::Result<T, GatewayError>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    /// The ledger's founding, and a hash of whose messages these are.
    pub identity: Option<(Offset, [u8; 32])>,
    /// Every message about the stream up to here is in the outbox, or is queued for it.
    pub offset: Offset,
    /// The gateway began without any state, or without its list of parties, at this offset, so
    /// an earlier one may have reported what came before.
    pub doubted_through: Offset,
    /// The latest date whose statements have been begun at its close, such as 20270301.
    pub closed_date: i32,
    /// When that date closed. A state of format 5 does not say.
    pub closed_at: Option<Offset>,
    /// Dates that close after this get statements. If it is missing, `doubted_through` counts.
    pub stated_after: Option<Offset>,
    /// How often the ledger has given up history that the gateway had reported.
    pub retractions: u32,
    pub next_task: u64,
    pub next_order: u64,
    pub next_outgoing: u64,
    /// The last folder of files that has been taken from the inbox.
    pub claim: Option<u64>,
    /// Nothing up to here is reported. The state began after an upgrade, and cannot give an earlier release's ids.
    #[serde(default)]
    pub begins_after: Offset,
    /// Up to here, no event is left that a gateway of format 6 may have passed over.
    #[serde(default)]
    pub events_checked: Offset,
    /// How often the state has been opened.
    #[serde(default)]
    pub starts: u32,
}

/// A message that has been read, and has not been accepted.
pub struct Incoming {
    /// It is `None` if only the message can say.
    pub party: Option<Party>,
    pub xml: String,
    pub requests: usize,
    /// Whether any of them is a hold or a cancellation.
    pub withholds: bool,
    /// Whether any is a release or a priority, which may undo another change.
    pub may_undo: bool,
    /// These are set as it is accepted.
    pub came_at: Option<SystemTime>,
    pub is_posted: bool,
    pub seen_through: Option<Arrival>,
}

/// A request that has been accepted, and has not been answered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    /// It is `None` if only the message can say.
    pub party: Option<Party>,
    /// It is empty if the message has several requests, for which it is stored once.
    pub xml: String,
    /// That text, in a task that has just been read.
    #[serde(skip)]
    pub shared_xml: Option<String>,
    /// Which of the message's requests this is.
    pub index: usize,
    /// The `MakeOfferRequest` in hex, from before its first send. So a restart repeats the very same call.
    pub offer: Option<String>,
    /// The revision to which an earlier release has tied a modification that it may have sent.
    pub revision: Option<u32>,
    /// Every try of a modification or a cancellation gives this, so that it takes effect once.
    #[serde(default = "client::new_change_id")]
    pub change_id: String,
    /// When the message came, and whether over HTTPS.
    pub came_at: Option<SystemTime>,
    #[serde(default)]
    pub is_posted: bool,
    /// How far the sender can have seen the log when the message came.
    pub seen_through: Option<Arrival>,
}

impl Task {
    pub fn posted_at(&self) -> Option<SystemTime> {
        self.came_at.filter(|_| self.is_posted)
    }
}

/// A date's statements that are owed to a party. They have a queue of their own, so that they hold up no request.
#[derive(Clone, Serialize, Deserialize)]
pub struct StatementOrder {
    pub party: Party,
    pub date: String,
    /// The period ends here at the latest. A bank's order gets it in its turn, since that takes a call which may wait.
    pub asked_at: Option<Offset>,
}

/// What the gateway knows of one of a party's offers.
#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    /// The task that first made the offer.
    pub made_by: Option<u64>,
    /// The offer's own note overrides them. An offer from before format 7 has none.
    pub particulars: Option<Particulars>,
    /// A hash of the instruction as it was read, by which a repeat is known whatever the reference data has become.
    pub instruction: Option<u64>,
    /// The offset of its last change in the stream, or zero.
    pub changed_at: Offset,
    /// These are hashes of the statuses that the stream last gave, and of those that were last sent.
    pub streamed: u64,
    pub sent: u64,
    /// For each confirmation, its offset, and the quantity and the cash that had settled by then.
    pub confirmed: Vec<(Offset, u64, u64)>,
    /// The requests to cancel that await the counterparty, each with the offset as of which it does.
    pub cancellations: Vec<(String, Offset)>,
    /// Those that have had their final answer, each with its offset, which the ledger may yet give up.
    #[serde(default)]
    pub decided: Vec<(String, Offset)>,
    /// The ledger has given up its last change, and perhaps the whole offer.
    #[serde(default)]
    pub is_void: bool,
    /// The tasks of the holds and cancellations that were let pass other requests.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub passing: BTreeSet<u64>,
    /// The last of the tasks that have held the offer and given it a priority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ranked_by: Option<u64>,
    /// The reference is that of a move between own accounts, and of no offer.
    #[serde(default)]
    pub is_move: bool,
    #[serde(default, skip_serializing_if = "OwnChanges::is_empty")]
    pub own_changes: OwnChanges,
}

/// The hash that a note keeps of a text.
pub fn digest(text: &str) -> u64 {
    let hash = blake3::hash(text.as_bytes());
    hash.as_bytes().iter().take(8).fold(0, |sum, byte| sum << 8 | u64::from(*byte))
}

pub struct Table<'t, K: redb::Key + 'static, V>(redb::Table<'t, K, &'static [u8]>, PhantomData<V>);

impl<'t, K: redb::Key + 'static, V: Serialize + DeserializeOwned> Table<'t, K, V> {
    fn open(
        within: &'t WriteTransaction,
        table: TableDefinition<K, &'static [u8]>,
    ) -> Result<Self> {
        Ok(Self(within.open_table(table).map_err(broken)?, PhantomData))
    }

    pub fn get(&self, key: K::SelfType<'_>) -> Result<Option<V>> {
        self.0.get(key).map_err(broken)?.map(|it| decode(it.value())).transpose()
    }

    pub fn put(&mut self, key: K::SelfType<'_>, value: &V) -> Result<()> {
        self.0.insert(key, &*serde_json::to_vec(value).map_err(broken)?).map(drop).map_err(broken)
    }

    pub fn remove(&mut self, key: K::SelfType<'_>) -> Result<()> {
        self.0.remove(key).map(drop).map_err(broken)
    }
}

pub struct Tasks<'t> {
    rows: Table<'t, u64, Task>,
    /// The messages that have several requests, each under the number of its first task.
    texts: Table<'t, u64, String>,
}

impl Tasks<'_> {
    pub fn get(&self, number: u64) -> Result<Option<Task>> {
        self.rows.get(number)
    }

    pub fn put(&mut self, number: u64, task: &Task) -> Result<()> {
        self.rows.put(number, task)
    }

    /// It does nothing to a task that has ended.
    pub fn change(&mut self, number: u64, change: impl FnOnce(&mut Task)) -> Result<()> {
        let Some(mut task) = self.get(number)? else { return Ok(()) };
        change(&mut task);
        self.put(number, &task)
    }

    /// A message's text goes with the last of its tasks.
    pub fn remove(&mut self, number: u64) -> Result<()> {
        self.rows.remove(number)?;
        let text = self.texts.0.range(..=number).map_err(broken)?.next_back();
        let Some(first) = text.transpose().map_err(broken)?.map(|it| it.0.value()) else {
            return Ok(());
        };
        let is_needed = match self.rows.0.range(first..).map_err(broken)?.next() {
            Some(row) => {
                let (next, task) = row.map_err(broken)?;
                first + decode::<Task>(task.value())?.index as u64 == next.value()
            }
            None => false,
        };
        if is_needed { Ok(()) } else { self.texts.remove(first) }
    }
}

pub struct Tables<'t> {
    pub place: Place,
    pub tasks: Tasks<'t>,
    pub orders: Table<'t, u64, StatementOrder>,
    pub outgoing: Table<'t, u64, Outgoing>,
    /// By party and reference.
    pub notes: Table<'t, (&'static str, &'static str), Note>,
    /// The answers to the cancellations and modifications that were carried out, by a hash of the request and its id.
    pub answers: Table<'t, [u8; 32], Outgoing>,
    /// By reference and party, how the instruction named its party. Governance may since have changed those ids.
    pub owners: Table<'t, (&'static str, &'static str), Vec<PartyId>>,
    /// Those that a gateway of several parties has served. One that a token has lacked is reported only up to this offset.
    pub parties: Table<'t, &'static str, Option<Offset>>,
}

impl Tables<'_> {
    /// Makes a task of each request, and returns their numbers.
    pub fn accept(
        &mut self,
        Incoming { party, mut xml, requests, came_at, is_posted, seen_through, .. }: Incoming,
    ) -> Result<Range<u64>> {
        let first = self.place.next_task;
        if requests > 1 {
            self.tasks.texts.put(self.place.next_task, &std::mem::take(&mut xml))?;
        }
        for index in 0..requests {
            let (party, xml, change_id) = (party.clone(), xml.clone(), client::new_change_id());
            let task = Task {
                party,
                xml,
                shared_xml: None,
                index,
                offer: None,
                revision: None,
                came_at,
                is_posted,
                seen_through,
                change_id,
            };
            self.tasks.put(self.place.next_task, &task)?;
            self.place.next_task += 1;
        }
        Ok(first..self.place.next_task)
    }

    pub fn order(&mut self, order: &StatementOrder) -> Result<()> {
        self.place.next_order += 1;
        self.orders.put(self.place.next_order - 1, order)
    }

    pub fn send(&mut self, message: &Outgoing) -> Result<()> {
        self.place.next_outgoing += 1;
        self.outgoing.put(self.place.next_outgoing - 1, message)
    }

    /// A request whose answer is forgotten is carried out if it comes again.
    pub fn forget_answers_after(&mut self, offset: Offset) -> Result<()> {
        let stays = |_, row: &[u8]| decode::<Outgoing>(row).is_ok_and(|it| it.dated() <= offset);
        self.answers.0.retain(stays).map_err(broken)
    }

    pub fn all_parties(&self) -> Result<BTreeMap<Party, Option<Offset>>> {
        let rows = self.parties.0.iter().map_err(broken)?.map(|row| {
            let (party, place) = row.map_err(broken)?;
            Ok((party.value().parse()?, decode(place.value())?))
        });
        rows.collect()
    }

    pub fn notes_changed_after(&self, offset: Offset) -> Result<Vec<(Party, Reference, Note)>> {
        let mut found = Vec::new();
        for row in self.notes.0.iter().map_err(broken)? {
            let (key, note) = row.map_err(broken)?;
            let ((party, reference), note) = (key.value(), decode::<Note>(note.value())?);
            if offset < note.changed_at {
                found.push((party.parse()?, reference.parse()?, note));
            }
        }
        Ok(found)
    }
}

/// It returns what is to be done once its transaction has committed.
type Change = Box<dyn FnOnce(&mut Tables) -> Result<Box<dyn FnOnce() + Send>> + Send>;

#[derive(Clone)]
pub struct State {
    database: Arc<Database>,
    /// The number of callers bounds it, since each waits for its change.
    changes: mpsc::UnboundedSender<Change>,
    place: watch::Receiver<Place>,
}

impl State {
    /// The second value makes the changes, and ends only if the disk fails.
    pub fn open(file: &Path) -> Result<(Self, impl Future<Output = GatewayError> + use<>)> {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(file);
        let database = Arc::new(database.map_err(broken)?);
        let start: Change = Box::new(|tables| {
            tables.place.starts += 1;
            Ok(Box::new(|| ()))
        });
        let (committed, place) = watch::channel(commit(&database, vec![start])?.0);
        let (changes, mut queue) = mpsc::unbounded_channel();
        let state = Self { database: database.clone(), changes, place };
        let writer = async move {
            loop {
                let (database, mut waiting) = (database.clone(), Vec::new());
                queue.recv_many(&mut waiting, usize::MAX).await;
                match crate::blocking(move || commit(&database, waiting)).await {
                    Ok((place, replies)) => {
                        committed.send_replace(place);
                        replies.into_iter().for_each(|reply| reply());
                    }
                    Err(error) => return error,
                }
            }
        };
        Ok((state, writer))
    }

    pub fn place(&self) -> Place {
        *self.place.borrow()
    }

    pub fn note(&self, party: &Party, reference: &Reference) -> Result<Option<Note>> {
        let notes =
            self.database.begin_read().map_err(broken)?.open_table(NOTES).map_err(broken)?;
        let row = notes.get((party.as_str(), reference.as_str())).map_err(broken)?;
        row.map(|it| decode(it.value())).transpose()
    }

    /// The parties that have instructed under this reference, each with the ids by which it named itself.
    pub fn owners(&self, reference: &Reference) -> Result<Vec<(Party, Vec<PartyId>)>> {
        let owners =
            self.database.begin_read().map_err(broken)?.open_table(OWNERS).map_err(broken)?;
        let mut found = Vec::new();
        for row in owners.range((reference.as_str(), "")..).map_err(broken)? {
            let (key, ids) = row.map_err(broken)?;
            if key.value().0 != reference.as_str() {
                break;
            }
            found.push((key.value().1.parse()?, decode(ids.value())?));
        }
        Ok(found)
    }

    /// The task must not have ended.
    pub fn task(&self, number: u64) -> Result<Task> {
        let tasks =
            self.database.begin_read().map_err(broken)?.open_table(TASKS).map_err(broken)?;
        let row = tasks.get(number).map_err(broken)?.ok_or_else(|| broken("a task is gone"))?;
        self.with_text(number, decode(row.value())?)
    }

    fn with_text(&self, number: u64, mut task: Task) -> Result<Task> {
        if task.xml.is_empty() {
            let texts =
                self.database.begin_read().map_err(broken)?.open_table(TEXTS).map_err(broken)?;
            let row = texts.get(number - task.index as u64).map_err(broken)?;
            task.shared_xml =
                Some(decode(row.ok_or_else(|| broken("a message is gone"))?.value())?);
        }
        Ok(task)
    }

    /// Returns once the change is on the disk.
    pub async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Tables) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, replied) = oneshot::channel();
        _ = self.changes.send(Box::new(|tables| {
            let value = change(tables)?;
            Ok(Box::new(|| _ = reply.send(value)))
        }));
        replied.await.map_err(broken)
    }

    pub async fn wait_until(&self, condition: impl FnMut(&Place) -> bool) -> Result<()> {
        self.place.clone().wait_for(condition).await.map(drop).map_err(broken)
    }

    /// Waits for tasks from the number `next` on, and moves that past those which it returns.
    pub async fn tasks(&self, next: &mut u64, most: usize) -> Result<Vec<(u64, Task)>> {
        let rows = self.rows(TASKS, |it| it.next_task, next, most).await?;
        rows.into_iter().map(|(number, task)| Ok((number, self.with_text(number, task)?))).collect()
    }

    /// The same for the statements that are owed.
    pub async fn orders(&self, next: &mut u64, most: usize) -> Result<Vec<(u64, StatementOrder)>> {
        self.rows(ORDERS, |it| it.next_order, next, most).await
    }

    /// The same for the messages that are queued for the outbox.
    pub async fn outgoing(&self, next: &mut u64, most: usize) -> Result<Vec<(u64, Outgoing)>> {
        self.rows(OUTGOING, |it| it.next_outgoing, next, most).await
    }

    async fn rows<V: DeserializeOwned + Send + 'static>(
        &self,
        table: TableDefinition<'static, u64, &'static [u8]>,
        end_of: fn(&Place) -> u64,
        next: &mut u64,
        most: usize,
    ) -> Result<Vec<(u64, V)>> {
        let (database, first) = (self.database.clone(), *next);
        self.wait_until(|it| first < end_of(it)).await?;
        let end = end_of(&self.place());
        let read = move || {
            let table = database.begin_read().map_err(broken)?.open_table(table).map_err(broken)?;
            let rows = table.range(first..end).map_err(broken)?.take(most).map(|row| {
                let (number, value) = row.map_err(broken)?;
                Ok((number.value(), decode(value.value())?))
            });
            rows.collect::<Result<Vec<_>>>()
        };
        let rows = crate::blocking(read).await?;
        *next = rows.last().map_or(end, |it| it.0 + 1);
        Ok(rows)
    }
}

type Replies = Vec<Box<dyn FnOnce() + Send>>;

fn commit(database: &Database, changes: Vec<Change>) -> Result<(Place, Replies)> {
    let transaction = database.begin_write().map_err(broken)?;
    let done = {
        let mut place = Table::open(&transaction, PLACE)?;
        let mut tables = Tables {
            place: place.get(())?.unwrap_or_default(),
            tasks: Tasks {
                rows: Table::open(&transaction, TASKS)?,
                texts: Table::open(&transaction, TEXTS)?,
            },
            orders: Table::open(&transaction, ORDERS)?,
            outgoing: Table::open(&transaction, OUTGOING)?,
            notes: Table::open(&transaction, NOTES)?,
            answers: Table::open(&transaction, ANSWERS)?,
            owners: Table::open(&transaction, OWNERS)?,
            parties: Table::open(&transaction, PARTIES)?,
        };
        let replies = changes.into_iter().map(|it| it(&mut tables)).collect::<Result<_>>()?;
        place.put((), &tables.place)?;
        (tables.place, replies)
    };
    transaction.commit().map_err(broken)?;
    Ok(done)
}

fn decode<V: DeserializeOwned>(row: &[u8]) -> Result<V> {
    serde_json::from_slice(row).map_err(broken)
}

pub fn broken(error: impl std::fmt::Display) -> GatewayError {
    GatewayError::Folder(format!("its state cannot be used ({error})"))
}

#[cfg(test)]
mod tests {
    use redb::ReadableTableMetadata;

    use super::*;

    #[test]
    fn a_message_is_stored_once_and_for_as_long_as_any_of_its_requests_is_open() {
        let backend = redb::backends::InMemoryBackend::new();
        let database = Database::builder().create_with_backend(backend).unwrap();
        let change: Change = Box::new(|tables| {
            for requests in [3, 1, 2] {
                tables.accept(Incoming {
                    party: None,
                    xml: "<a/>".into(),
                    requests,
                    withholds: true,
                    may_undo: false,
                    came_at: None,
                    is_posted: false,
                    seen_through: None,
                })?;
            }
            let copies = (0..6).filter(|it| tables.tasks.get(*it).unwrap().unwrap().xml == "<a/>");
            assert_eq!(Vec::from_iter(copies), [3]);
            for (number, texts) in [(0, 2), (3, 2), (2, 2), (5, 2), (1, 1), (4, 0)] {
                tables.tasks.remove(number)?;
                assert_eq!(tables.tasks.texts.0.len().unwrap(), texts, "after {number}");
            }
            Ok(Box::new(|| ()))
        });
        commit(&database, vec![change]).map(drop).unwrap();
    }
}
