//! A member's reading of its own stream.
//!
//! **Invariant.** The batches handed on have no gap and no repeat, and all come from one log. It
//! holds because each must begin at the very position where the last one ended, epoch
//! included, and a replica checks that position against its own log before it resumes there.

use std::time::Duration;

use crate::wire::{Reply, Request};
use crate::{
    Abandoned, Attestation, AttestedChange, Batch, EpochHistory, KeptChanges, Position,
    RotationSecret, Route, Start, StreamError, Timestamp, WantedChange,
};

/// A reader that only moves to another replica has a new head sooner, and goes on being ready.
const MOVE_WITHIN: Duration = Duration::from_millis(200);
/// A replica whose head is further behind a reader's position is still catching up, and is not worth moving to.
const NEARLY_LEVEL: Duration = Duration::from_millis(100);
/// A reader that has needed the log's time is not quiet for this long, so that it seldom has to say.
const QUIET_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The head of the log as a quorum confirmed it, once after each connection and before that
    /// connection's batches.
    Head(Timestamp),
    /// Just before a head, if any history has ever been abandoned: all of it.
    Abandoned(Vec<Abandoned>),
    /// A member with a disk stores this with the next batch, in place of the last.
    Epochs(EpochHistory),
    /// An empty one comes at least every 100 ms while the log is alive, or half as often while the
    /// reader [is quiet](Subscription::set_quiet).
    Batch(Batch),
    /// The connection that gave the last head is lost, and no other has given one within a moment.
    /// The link reconnects by itself.
    Disconnected,
    /// The link has stopped for good.
    Broken(StreamError),
}

/// The core of a member's reading connection.
pub struct Subscription {
    route: Route,
    position: Position,
    epochs: EpochHistory,
    /// The span of a [`Start::Recent`], until the reader has reached it.
    recent: Option<Duration>,
    /// As given on the current connection.
    head: Option<Timestamp>,
    /// When the connection that gave the last head was lost, until that is reported or made good.
    lost_at: Option<Duration>,
    broken: bool,
    /// A member that is told that its keys are retired may have dialled just before it was given the
    /// new ones. It stops only when it is told again, and has been given none in between.
    was_refused: bool,
    newest_pass: Option<RotationSecret>,
    needed_time_at: Duration,
    is_quiet: bool,
    /// What the replica takes it to be, on the current connection.
    said_quiet: bool,
    /// For the change that ends the next batch.
    attestation: Option<Attestation>,
    /// The change that ended the last batch, until it is [kept](Self::tend).
    attested: Option<AttestedChange>,
    /// What the replica has asked for, until it is answered.
    wanted: Option<Vec<WantedChange>>,
    answer: Option<Request>,
    /// The replica that has invited the member's outbox, until that is [told](crate::Outbox::follow).
    pub(crate) invitation: Option<u8>,
}

impl Subscription {
    pub fn new(route: Route, start: Start) -> Self {
        let (position, recent) = match start {
            Start::After(position) => (position, None),
            Start::Recent(span) => (Position::default(), Some(span)),
        };
        Self {
            route,
            position,
            epochs: EpochHistory::default(),
            recent,
            head: None,
            lost_at: None,
            broken: false,
            was_refused: false,
            newest_pass: None,
            needed_time_at: Duration::ZERO,
            is_quiet: false,
            said_quiet: false,
            attestation: None,
            attested: None,
            wanted: None,
            answer: None,
            invitation: None,
        }
    }

    /// Goes back to this replica, or failing that to its neighbour, whenever a [scout](Self::scout) finds it well.
    pub fn at_home(mut self, home: Option<u8>) -> Self {
        self.route.home = home;
        self
    }

    /// Shows `epochs` with its position, until a replica sends later ones.
    pub fn set_epochs(&mut self, epochs: EpochHistory) {
        self.epochs = epochs;
    }

    pub fn epochs(&self) -> &EpochHistory {
        &self.epochs
    }

    fn request(&self) -> Request {
        Request::Subscribe {
            after: self.position,
            epochs: self.epochs.clone(),
            recent: self.recent,
        }
    }

    /// Where to open a connection on the side and what to ask there, if it is time to.
    pub fn scout(&mut self, now: Duration) -> Option<(u8, Request)> {
        let replica = self.head.and_then(|_| self.route.scout(now))?;
        Some((replica, self.request()))
    }

    /// Whether a scout should read on after this reply.
    pub fn precedes_head(reply: &Reply) -> bool {
        matches!(reply, Reply::Abandoned(_))
    }

    /// The first other reply to a scout, whose connection should then be closed. A replica gives a head
    /// only once it has caught up with where the log was when the scout came, and a busy leader first says that it is busy.
    pub fn scouted(&mut self, now: Duration, reply: &Reply) {
        if let (Reply::Head(head), Some(_)) = (reply, self.head)
            && self.position.offset.since(*head) <= NEARLY_LEVEL
        {
            self.route.follow_scout(now);
        }
    }

    /// Whether neither a timer nor a client will soon wait for the log's time. Call it whenever that may
    /// have changed, and at least with every batch.
    pub fn set_quiet(&mut self, now: Duration, is_quiet: bool) {
        if !is_quiet {
            self.needed_time_at = now;
        }
        self.is_quiet = now >= self.needed_time_at + QUIET_AFTER;
    }

    /// A node calls it after each reply. It keeps a change that has been read, or finds one that a replica wants back.
    pub fn tend(&mut self, kept: &mut impl KeptChanges) {
        self.attested.take().into_iter().for_each(|change| kept.keep(change));
        if let Some(wanted) = self.wanted.take() {
            self.answer = Some(Request::HandIn(kept.first_of(&wanted)));
        }
    }

    /// What to write next on the open connection.
    pub fn next_request(&mut self) -> Option<Request> {
        if self.answer.is_some() {
            return self.answer.take();
        }
        let has_changed = self.head.is_some()
            && std::mem::replace(&mut self.said_quiet, self.is_quiet) != self.is_quiet;
        has_changed.then_some(Request::Quiet(self.is_quiet))
    }

    pub fn route(&mut self) -> &mut Route {
        &mut self.route
    }

    pub(crate) fn has_head(&self) -> bool {
        self.head.is_some()
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    /// Call it every [`crate::TICK`], and whenever the route has closed.
    pub fn tick(&mut self, now: Duration) -> Option<Event> {
        self.route.tick(now);
        if !self.route.is_open() && self.head.take().is_some() {
            self.lost_at = Some(now);
        }
        self.lost_at.take_if(|at| now >= *at + MOVE_WITHIN).map(|_| Event::Disconnected)
    }

    /// The replica to connect to and the one request to write, if it is time for a new connection.
    pub fn dial(&mut self, now: Duration) -> Option<(u8, Request)> {
        // A head that is still set belongs to a loss that `tick` has yet to notice.
        if self.broken || self.head.is_some() {
            return None;
        }
        let replica = self.route.dial(now)?;
        (self.attestation, self.wanted, self.answer) = (None, None, None);
        Some((replica, self.request()))
    }

    /// Call it with the passes, newest first, that each new connection is about to show.
    pub fn shows(&mut self, passes: &[RotationSecret]) {
        let newest = passes.first().copied();
        self.was_refused &= std::mem::replace(&mut self.newest_pass, newest) == newest;
    }

    pub fn receive(&mut self, now: Duration, reply: Reply) -> Option<Event> {
        if !self.route.is_open() {
            return None;
        }
        self.route.heard();
        let fork = StreamError::Fork { at: self.position.offset };
        match (reply, self.head) {
            (Reply::Alive, _) => None,
            (Reply::Invitation, _) => {
                self.invitation = Some(self.route.replica());
                None
            }
            (Reply::Neighbour(replica), _) => {
                self.route.note_neighbour(replica);
                None
            }
            (Reply::Redirect(replica), _) => {
                self.route.redirect(now, replica);
                None
            }
            (Reply::Prefer(replica), _) => {
                self.route.suggest(now, replica);
                None
            }
            (refusal @ Reply::Broken(StreamError::KeysRetired), _) if !self.was_refused => {
                self.was_refused = true;
                self.route.close_after(now, &refusal);
                None
            }
            (Reply::Broken(error), _) => Some(self.stop(now, error)),
            (Reply::Abandoned(ranges), None) => Some(Event::Abandoned(ranges)),
            (Reply::Head(head), None) if head < self.position.offset => Some(self.stop(now, fork)),
            (Reply::Head(head), None) => {
                (self.head, self.lost_at, self.was_refused) = (Some(head), None, false);
                self.said_quiet = false;
                Some(Event::Head(head))
            }
            (Reply::Epochs(epochs), Some(_)) => {
                self.epochs = epochs.clone();
                Some(Event::Epochs(epochs))
            }
            (Reply::WantsChanges(wanted), None) => {
                self.wanted = Some(wanted);
                None
            }
            (Reply::Attestation(attestation), Some(_)) => {
                self.attestation = Some(attestation);
                None
            }
            (Reply::Batch { after, batch }, Some(head)) if self.is_next(after, &batch) => {
                let change = batch.deliveries.last().zip(self.attestation.take());
                self.attested =
                    change.map(|(it, attestation)| AttestedChange::new(it, attestation));
                self.position = batch.through;
                self.recent.take_if(|span| batch.through.offset >= head.minus(*span));
                Some(Event::Batch(batch))
            }
            // Nothing of it was handed on, so another replica may still fill the gap.
            (last_word, _) => {
                self.route.close_after(now, &last_word);
                None
            }
        }
    }

    fn is_next(&self, after: Position, batch: &Batch) -> bool {
        let times = batch.deliveries.iter().map(|delivery| delivery.timestamp);
        after == self.position
            && after.offset < batch.through.offset
            && std::iter::once(after.offset).chain(times.clone()).is_sorted_by(|a, b| a < b)
            && times.clone().all(|time| time <= batch.through.offset)
    }

    fn stop(&mut self, now: Duration, error: StreamError) -> Event {
        (self.broken, self.head, self.lost_at) = (true, None, None);
        self.route.close(now);
        Event::Broken(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::route::SCOUT_EVERY;

    const NOW: Duration = Duration::ZERO;

    fn at(offset: u8) -> Position {
        Position { offset: Timestamp(offset.into()), epoch: [offset; 8], ..Position::default() }
    }

    fn batch(after: Position, through: Position) -> Reply {
        Reply::Batch { after, batch: Batch { deliveries: Vec::new(), through } }
    }

    fn subscribed(start: Start, head: u64) -> Subscription {
        let mut subscription = Subscription::new(Route::new(5, 0), start);
        subscription.dial(NOW).unwrap();
        subscription.receive(NOW, Reply::Head(Timestamp(head)));
        subscription
    }

    #[test]
    fn a_batch_after_a_gap_or_on_another_chain_is_never_handed_on() {
        for wrong in [at(6), at(4), Position { epoch: [9; 8], ..at(5) }] {
            let mut subscription = subscribed(Start::After(at(5)), 9);
            assert_eq!(subscription.receive(NOW, batch(wrong, at(8))), None);
            assert_eq!(subscription.tick(NOW), None);
            let again =
                Request::Subscribe { after: at(5), epochs: Default::default(), recent: None };
            assert_eq!(subscription.dial(NOW), Some((1, again)));
            assert_eq!(subscription.tick(MOVE_WITHIN), Some(Event::Disconnected));
        }
    }

    #[test]
    fn a_reader_goes_home_only_once_its_own_replica_gives_a_head() {
        let mut subscription = subscribed(Start::After(at(5)), 9).at_home(Some(3));
        let request = Request::Subscribe { after: at(5), epochs: Default::default(), recent: None };
        assert_eq!(subscription.scout(NOW), None);
        assert_eq!(subscription.scout(SCOUT_EVERY), Some((3, request.clone())));
        assert_eq!(subscription.scout(SCOUT_EVERY), None);
        subscription.scouted(SCOUT_EVERY, &Reply::Alive);
        assert!(subscription.route().is_open());

        subscription.scouted(SCOUT_EVERY, &Reply::Head(Timestamp(9)));
        assert_eq!(subscription.tick(SCOUT_EVERY), None);
        assert_eq!(subscription.dial(SCOUT_EVERY), Some((3, request)));
        subscription.receive(SCOUT_EVERY, Reply::Head(Timestamp(9)));
        assert_eq!(subscription.tick(SCOUT_EVERY + MOVE_WITHIN), None);
        assert_eq!(subscription.scout(3 * SCOUT_EVERY), None);
    }

    #[test]
    fn a_reader_stays_away_from_a_home_that_is_still_catching_up() {
        let position = Position { offset: Timestamp(5_000_000), ..at(5) };
        for (head, moves) in [(4_400_000, false), (4_950_000, true)] {
            let mut subscription = subscribed(Start::After(position), 5_000_000).at_home(Some(3));
            subscription.scout(SCOUT_EVERY).unwrap();
            subscription.scouted(SCOUT_EVERY, &Reply::Head(Timestamp(head)));
            assert_eq!(subscription.route().replica() == 3, moves);
        }
    }

    #[test]
    fn a_member_stops_for_retired_keys_only_once_it_has_no_newer_pass_to_show() {
        let mut subscription = Subscription::new(Route::new(5, 0), Start::After(at(0)));
        let events = [1, 2, 3, 3].map(|pass| {
            subscription.dial(NOW).unwrap();
            subscription.shows(&[RotationSecret([pass; 32])]);
            subscription.receive(NOW, Reply::Broken(StreamError::KeysRetired))
        });
        assert_eq!(events, [None, None, None, Some(Event::Broken(StreamError::KeysRetired))]);
    }

    #[test]
    fn a_confirmed_head_behind_the_reader_is_a_fork() {
        let mut subscription = subscribed(Start::After(at(5)), 4);
        assert!(subscription.is_broken());
        assert_eq!(subscription.dial(NOW), None);
    }

    #[test]
    fn a_recent_reader_skips_the_past_only_until_it_has_reached_the_recent() {
        let span = Duration::from_micros(10);
        for (reached, recent) in [(at(5), Some(span)), (at(95), None)] {
            let mut subscription = subscribed(Start::Recent(span), 100);
            subscription.receive(NOW, batch(at(0), reached)).unwrap();
            subscription.route().close(NOW);
            subscription.tick(NOW);
            let (_, request) = subscription.dial(NOW).unwrap();
            assert_eq!(
                request,
                Request::Subscribe { after: reached, epochs: Default::default(), recent }
            );
        }
    }
}
