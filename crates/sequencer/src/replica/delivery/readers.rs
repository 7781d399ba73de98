//! Serving each member its own slice of the committed log.
//!
//! **Invariant.** A batch holds all of its reader's envelopes between its two positions, and nobody
//! else's; the only exception is the past that a [`stream::Start::Recent`] asked to skip. A reader
//! is nothing but a cursor into the log, so one that is slow or frozen costs what was already sent
//! to it and no more. An entry costs work only for its recipients.
//!
//! A member may also read back what it has sent to the mediator. That is a reader of the mediator's
//! slice, from whose batches all other senders' envelopes are removed.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stream::wire::Reply;
use stream::{Batch, EpochHistory, MemberId, Position, StreamError, Timestamp};

use crate::Output;
use crate::archive::{Stretch, Task};
use crate::branches::{self, Branches};
use crate::consensus::Loss;
use crate::lineage::{self, Placement};
use crate::replica::delivery::connections::{ConnectionId, Connections};
use crate::replica::delivery::rereading::Rereading;
use crate::replica::flow_control::failure_detector::FAR_BEHIND;
use crate::replica::history::History;
use crate::replica::{HEARTBEAT, TICK};

/// For a reader that has said that it is quiet. It leaves a quarter of a second of the reader's
/// patience, and as much of the leader's, since each batch also prompts the member's report.
const QUIET_HEARTBEAT: Duration = Duration::from_millis(145);

struct Arrival {
    /// Of [`crate::replica::delivery::read_index::ReadIndex`].
    question: u64,
    after: Position,
    epochs: EpochHistory,
    recent: Option<Duration>,
    reads_sent: bool,
}

struct Reader {
    member: MemberId,
    /// The member that has asked, if it reads back what it sent.
    only_from: Option<MemberId>,
    /// Where the last batch ended.
    position: Position,
    /// The last epoch of the history that it has been sent.
    told_epoch: Option<[u8; 8]>,
    /// Between `position` and here, it gets only changes to the registry.
    from: Timestamp,
    /// It asked only for the recent past and has had none of it, so it can as well begin later.
    may_begin_later: bool,
    is_fetching: bool,
    /// At most its share of one archived segment, or a few megabytes from several.
    fetched: VecDeque<Batch>,
    sent_at: Duration,
    heartbeat: Duration,
    /// It is sent no batch before then.
    rests_until: Duration,
    /// Where the log was when it subscribed.
    head: Timestamp,
    /// It has been made to wait for its member's quota, and is sent one batch after that, whatever others take.
    has_waited: bool,
    /// It has been told to prefer another replica, since there last was none.
    is_sent_away: bool,
    told_neighbour: Option<u8>,
}

#[derive(Default)]
pub struct Readers {
    arrivals: BTreeMap<ConnectionId, Arrival>,
    readers: BTreeMap<ConnectionId, Reader>,
    /// Those for whom there may be something to send.
    due: BTreeSet<ConnectionId>,
    /// Those who are due once they have rested.
    resting: BTreeSet<(Duration, ConnectionId)>,
    admitted_through: (u64, bool),
    rereading: Rereading,
}

impl Readers {
    pub fn has(&self, connection: ConnectionId) -> bool {
        self.arrivals.contains_key(&connection) || self.readers.contains_key(&connection)
    }

    /// Those that have been given a head.
    pub fn admitted(&self) -> impl Iterator<Item = ConnectionId> {
        self.readers.keys().copied()
    }

    pub fn subscribe(
        &mut self,
        connection: ConnectionId,
        question: u64,
        after: Position,
        epochs: EpochHistory,
        recent: Option<Duration>,
    ) {
        self.arrivals
            .insert(connection, Arrival { question, after, epochs, recent, reads_sent: false });
    }

    pub fn read_sent(&mut self, connection: ConnectionId, question: u64, after: Timestamp) {
        let after = Position { offset: after, ..Position::default() };
        self.arrivals.insert(
            connection,
            Arrival {
                question,
                after,
                epochs: EpochHistory::default(),
                recent: None,
                reads_sent: true,
            },
        );
    }

    pub fn set_quiet(&mut self, connection: ConnectionId, is_quiet: bool) {
        if let Some(reader) = self.readers.get_mut(&connection) {
            reader.heartbeat = if is_quiet { QUIET_HEARTBEAT } else { HEARTBEAT };
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.arrivals.remove(&connection);
        self.readers.remove(&connection);
    }

    /// They go on at another replica. Only those that it has been serving are sent to its `neighbour`, or one that
    /// cannot reach that replica could go back and forth for ever.
    pub fn dismiss(&mut self, neighbour: Option<u8>, connections: &mut Connections) {
        if let Some(neighbour) = neighbour {
            self.readers.keys().for_each(|it| connections.send(*it, Reply::Redirect(neighbour)));
        }
        self.arrivals.keys().chain(self.readers.keys()).for_each(|it| connections.close(*it));
        self.arrivals.clear();
        self.readers.clear();
    }

    /// Shares so many more of them out among `helpers`, if there are any.
    pub fn suggest(&mut self, helpers: &[u8], count: usize, connections: &mut Connections) {
        if helpers.is_empty() {
            self.readers.values_mut().for_each(|reader| reader.is_sent_away = false);
        }
        let staying = self.readers.iter_mut().filter(|(_, reader)| !reader.is_sent_away);
        for ((connection, reader), helper) in staying.zip(helpers.iter().cycle()).take(count) {
            reader.is_sent_away = true;
            connections.send(*connection, Reply::Prefer(*helper));
        }
    }

    /// So that they can stay in this site if this replica fails.
    pub fn name_neighbour(&mut self, neighbour: u8, connections: &mut Connections) {
        for (connection, reader) in self.readers.iter_mut().filter(|it| it.1.only_from.is_none()) {
            if reader.told_neighbour.replace(neighbour) != Some(neighbour) {
                connections.send(*connection, Reply::Neighbour(neighbour));
            }
        }
    }

    pub fn wake(&mut self, connections: impl IntoIterator<Item = ConnectionId>) {
        self.due.extend(connections.into_iter().filter(|it| self.readers.contains_key(it)));
    }

    pub fn wake_all(&mut self) {
        self.due.extend(self.readers.keys());
    }

    /// Starts those who were waiting for `history` to reach a confirmed head. Returns the losses that
    /// their positions prove.
    /// Until it `may_show` the log, it only turns away those whose positions the log lacks.
    pub fn admit(
        &mut self,
        reached: u64,
        may_show: bool,
        helpers: &[u8],
        history: &History,
        connections: &mut Connections,
    ) -> Vec<Loss> {
        let mut losses = Vec::new();
        if std::mem::replace(&mut self.admitted_through, (reached, may_show)) == (reached, may_show)
        {
            return losses;
        }
        let admitted = self.arrivals.extract_if(.., |_, it| {
            it.question <= reached && (may_show || !(it.reads_sent || history.contains(it.after)))
        });
        for (connection, Arrival { after, epochs, recent, reads_sent, .. }) in admitted {
            let Some(member) = connections.member(connection) else { continue };
            let fork = StreamError::Fork { at: after.offset };
            let mut shown = Branches::default();
            shown.hear(epochs, history.epochs(), &history.head);
            let placement = match member {
                // It has no clients that an order could have sent back too little.
                MemberId::MEDIATOR => history.place(after),
                _ => lineage::place_reader(history.epochs(), &history.head, after, &shown),
            };
            let error = match placement {
                // One that reads back what it sent names only a time.
                _ if reads_sent => None,
                Placement::OnLog => None,
                Placement::Foreign => Some(fork),
                Placement::Abandoned(range) => Some(StreamError::Abandoned(range)),
                Placement::Missing { .. }
                    if lineage::is_untraceable(history.epochs(), &history.head, after, &shown) =>
                {
                    losses.push(Loss::proved_by(after, lineage::founded_at(history.epochs())));
                    Some(fork)
                }
                Placement::Missing { after: forked_at } => {
                    losses.push(Loss::proved_by(after, forked_at));
                    Some(fork)
                }
            };
            if let Some(error) = error {
                connections.close_with(connection, Reply::Broken(error));
                continue;
            }
            if !helpers.is_empty() {
                let helper = helpers[usize::from(member.0) % helpers.len()];
                connections.send(connection, Reply::Prefer(helper));
            }
            let (head, abandoned) = (history.offset(), history.abandoned());
            if !abandoned.is_empty() && !reads_sent {
                connections.send(connection, Reply::Abandoned(abandoned));
            }
            connections.send(connection, Reply::Head(head));
            let reader = Reader {
                member: if reads_sent { MemberId::MEDIATOR } else { member },
                only_from: reads_sent.then_some(member),
                position: after,
                told_epoch: None,
                from: recent.map_or(after.offset, |span| after.offset.max(head.minus(span))),
                may_begin_later: recent.is_some(),
                is_fetching: false,
                fetched: VecDeque::new(),
                sent_at: Duration::ZERO,
                heartbeat: HEARTBEAT,
                rests_until: Duration::ZERO,
                head,
                has_waited: false,
                is_sent_away: !helpers.is_empty(),
                told_neighbour: None,
            };
            self.readers.insert(connection, reader);
            self.due.insert(connection);
        }
        losses
    }

    /// Those that wait for the archive are better served by a replica that can read it.
    pub fn dismiss_those_fetching(&self, connections: &mut Connections) {
        let fetching = self.readers.iter().filter(|(_, reader)| reader.is_fetching);
        fetching.for_each(|(connection, _)| connections.close(*connection));
    }

    /// Only while the log is moving. Silence is how readers learn to try another replica.
    pub fn heartbeat(&mut self, now: Duration, head: Timestamp, connections: &mut Connections) {
        for (&connection, reader) in &mut self.readers {
            if now < reader.sent_at + reader.heartbeat || !connections.has_room(connection) {
                continue;
            }
            let is_held = reader.has_waited && now < reader.rests_until;
            if reader.from < head && !reader.is_fetching && !is_held {
                self.due.insert(connection);
            } else {
                reader.sent_at = now;
                connections.send(connection, Reply::Alive);
            }
        }
    }

    pub fn fetched(
        &mut self,
        connection: ConnectionId,
        stretch: Result<Stretch, String>,
        history: &History,
        connections: &mut Connections,
    ) {
        let Some(reader) = self.readers.get_mut(&connection) else { return };
        reader.is_fetching = false;
        self.due.insert(connection);
        match stretch {
            // The archive may be ahead of this replica, and past a rotation that shuts the reader out.
            // It may also still hold the beginning of a history that was abandoned.
            Ok(Stretch::Batches(batches)) => {
                reader.fetched =
                    batches.into_iter().take_while(|it| history.contains(it.through)).collect();
            }
            Ok(Stretch::NothingLost { through }) => reader.from = through,
            Ok(Stretch::Broken(StreamError::Pruned { through })) if reader.may_begin_later => {
                reader.from = through;
            }
            Ok(Stretch::Broken(error)) => connections.close_with(connection, Reply::Broken(error)),
            // Another replica may still have it, or be able to reach the store.
            Err(_) => connections.close(connection),
        }
    }

    pub fn serve(&mut self, now: Duration, history: &History, connections: &mut Connections) {
        let rested = self.resting.extract_if(..=(now, ConnectionId(u64::MAX)), |_| true);
        self.due.extend(rested.map(|(_, connection)| connection));
        let epochs = LazyCell::new(|| branches::describe(history.epochs(), &history.head));
        while let Some(connection) = self.due.pop_first() {
            let Some(reader) = self.readers.get_mut(&connection) else { continue };
            if now < reader.rests_until {
                self.resting.insert((reader.rests_until, connection));
                continue;
            }
            let epoch = history.head.position.epoch;
            if reader.only_from.is_none() && reader.told_epoch.replace(epoch) != Some(epoch) {
                connections.send(connection, Reply::Epochs(EpochHistory::clone(&epochs)));
            }
            while connections.has_room(connection) && !reader.is_fetching {
                let (member, policy) = (reader.only_from.unwrap_or(reader.member), &history.policy);
                if !reader.has_waited
                    && (reader.only_from.is_some()
                        || self.rereading.applies(member, reader.position.offset, reader.head))
                    && let Some(wait) = self.rereading.wait(now, member, policy)
                {
                    (reader.has_waited, reader.rests_until) = (true, now.saturating_add(wait));
                    self.resting.insert((reader.rests_until, connection));
                    break;
                }
                if let Some(mut batch) = reader.next_batch(history) {
                    reader.has_waited = false;
                    if let Some(sender) = reader.only_from {
                        batch.deliveries.retain(|it| it.sender == sender);
                        self.rereading.count_through(now, member, Timestamp::MAX, &batch, policy);
                    } else {
                        self.rereading.count(now, member, reader.head, &batch, policy);
                    }
                    reader.may_begin_later &= batch.through.offset <= reader.from;
                    let after = std::mem::replace(&mut reader.position, batch.through);
                    (reader.from, reader.sent_at) = (reader.from.max(batch.through.offset), now);
                    if batch.is_governed()
                        && let Some(attestation) = history.attestation_at(batch.through.offset)
                    {
                        connections.send(connection, Reply::Attestation(attestation));
                    }
                    connections.send(connection, Reply::Batch { after, batch });
                    // Its batches are dear to make and nearly empty, so its connection is no brake.
                    if reader.only_from.is_some() {
                        reader.rests_until = now + TICK;
                        self.resting.insert((reader.rests_until, connection));
                        break;
                    }
                } else if reader.from < history.start().offset() {
                    // The archive is not asked about a stretch in which the reader was sent nothing.
                    let last_envelope = history.boundary().last_envelopes.get(&reader.member);
                    if last_envelope.is_none_or(|last| *last <= reader.from) {
                        reader.from = history.start().offset();
                        continue;
                    }
                    reader.is_fetching = true;
                    let from = reader.from;
                    let task = match reader.only_from {
                        Some(member) => Task::ReadSent { connection, member, from },
                        None => Task::Read { connection, member: reader.member, from },
                    };
                    connections.outputs.push(Output::Archive(history.archive_job(task)));
                } else {
                    break;
                }
            }
        }
    }
}

impl Reader {
    /// The reader's own envelopes, merged with the changes to the registry. A change ends its batch,
    /// so that no number of them makes a batch too large.
    fn next_batch(&mut self, history: &History) -> Option<Batch> {
        let change = history.registry_change_after(self.position.offset);
        let mut deliveries = Vec::new();
        if change.is_none_or(|it| it.position.offset > self.from) {
            let mut batch = self.next_envelopes(history)?;
            let Some(change) = change.filter(|it| it.position.offset <= batch.through.offset)
            else {
                return Some(batch);
            };
            let earlier =
                batch.deliveries.partition_point(|it| it.timestamp < change.position.offset);
            deliveries.extend(batch.deliveries.drain(..earlier));
            if batch.through != change.position {
                self.fetched.push_front(batch);
            }
        }
        let change = change?;
        deliveries.push(change.delivery_to(self.member));
        Some(Batch { deliveries, through: change.position })
    }

    fn next_envelopes(&mut self, history: &History) -> Option<Batch> {
        self.fetched.pop_front().or_else(|| {
            if self.from < history.start().offset() {
                return history.spare.batch(self.member, self.from);
            }
            let is_behind = self.from < history.offset();
            let is_live = history.offset().since(self.from) <= FAR_BEHIND;
            let segment = history.segment_after(self.from);
            (is_behind && history.has_whole(segment))
                .then(|| segment.batch(self.member, self.from, is_live))
        })
    }
}
