//! One process of a participant, with its store and its backups.

use std::num::NonZero;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use backup::{
    AbandonedHistories, BackupError, BackupStore, Damage, Holder, Inline, Keeper, Need,
    RENEW_EVERY, Restored, Turn,
};
use commit::Keyring;
use envelope::SecretKeys;
use ledger::{Code, Problem};
use participant::state::schema::{FREEZE_SHOWN_TO, OFFER_ALLOWANCES, OfferAllowance};
use participant::{
    CallError, Context, Fault, LedgerSnapshot, Participant, Reconciler, Sweep, Topic,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use store::{LsmStore, MemoryDisk, Row, Store, StoreError};
use stream::{Batch, Event, MemberId, Position, Start, StreamError, Submission, Timestamp};
use workload::check::Node;

use super::barriers::SharedBarriers;
use super::bookkeeper::Unannounced;
use super::link::Link;
use super::store::StoreDisk;
use super::{Loss, Process};
use crate::consortium::member_of;
use crate::dice::millis;
use crate::environment::{Breach, Checked, Environment, narrate, require};
use crate::objects::{Bucket, LEDGER, Stall, TradeCommands};
use crate::schedule::{Life, ProcessId, Step};
use crate::stage::own_votes;
use crate::tally::Group;
use crate::witness::stores::{Reports, check_state, replay, rows};

const RETRY_RESTORE: Duration = millis(300);
/// Shorter than a node's, so that holds lapse within a run.
const HOLD_LAPSES_AFTER: Duration = millis(4_000);

enum Phase {
    Down,
    /// It needs a backup that reaches this far, and with zero it can do without one.
    Restoring(Timestamp),
    /// Its store needs a table that is still in the object store alone, which is away.
    Stalled,
    /// It has closed its store, which it could not write.
    OutOfRoom,
    Reading(Box<Reading>),
}

struct Reading {
    /// What a slow helper has yet to begin, and the looks that it has yet to take.
    follow_ups: (Option<participant::FollowUps>, Vec<participant::Looks>),
    unannounced: Unannounced,
    core: Participant,
    link: Link,
    store: Arc<LsmStore>,
    flush_at: Duration,
    /// When it next tells the sequencer how far its disk reaches, at the latest.
    report_at: Duration,
    /// `None` while it is at work.
    keeper: Option<Keeper>,
    reports: Reports,
    sweep: Option<Sweep>,
    reconciler: Reconciler,
    reconcile_at: Duration,
}

impl Reading {
    /// No disk here is ever altered, so any difference is a false alarm, unless a node has had to do without legs.
    fn reconcile(&mut self, env: &mut Environment) -> Checked {
        let Some(interval) = env.scenario.reconcile_interval else { return Ok(()) };
        let failed = |error| Breach(format!("a reconciliation failed: {error}"));
        let (disk, context) = (self.store.snapshot(), self.core.context());
        if env.schedule.now >= self.reconcile_at {
            self.reconcile_at = env.schedule.now + interval;
            self.reconciler.begin_round(&*disk, context).map_err(failed)?;
        }
        let rows = env.dice.pick(&[1, 50, 1_000]);
        let done = self.reconciler.step(&*disk, context, rows).map_err(failed)?.unwrap_or_default();
        if let Some((_, statement)) = done.send {
            let _ = self.link.send(env, statement);
        }
        for comparison in done.found.into_iter().flat_map(|(_, found)| found) {
            require!(
                comparison.agrees || env.witness.log.has_a_waiver(),
                "{} raises a false alarm: {comparison:?}",
                context.me()
            );
            env.tally.count(Group::Checked, "accounts reconciled");
        }
        Ok(())
    }

    /// What the sweeper, the flusher and the merger do.
    fn look_after_its_store(&mut self, env: &mut Environment) -> Result<(), StoreError> {
        if self.store.is_whole() {
            self.sweep(env)?;
        }
        if env.schedule.now >= self.flush_at {
            self.flush_at = env.schedule.now + env.scenario.backup_interval / 3;
            self.core.state().flush()?;
        }
        env.tally.add(Group::Recovery, "steps of merges", self.store.maintain()?.into());
        Ok(())
    }

    /// Hands the core the next step that removes anything, if there is one before the sweep's end.
    fn sweep(&mut self, env: &mut Environment) -> Result<(), StoreError> {
        let Some(history) = env.scenario.history.filter(|_| !self.core.is_pruning()) else {
            return Ok(());
        };
        let disk = self.store.snapshot();
        let mut sweep = match self.sweep.take() {
            Some(sweep) => sweep,
            None => Sweep::begin(&*disk, Timestamp(u64::MAX), history)?,
        };
        let rows = NonZero::new(env.dice.pick(&[1, 2, 100])).expect("none is zero");
        while let Some(pruning) = sweep.step(&*disk, rows)? {
            if !pruning.is_empty() {
                env.tally.count(Group::Recovery, "steps that pruned history");
                self.core.prune(pruning);
                self.sweep = Some(sweep);
                return Ok(());
            }
        }
        let needless =
            participant::pruned_keys(&self.store.synced()).collect::<Result<Vec<_>, _>>();
        self.store.discard(&needless?).collect()
    }
}

/// What comes back from the object store.
enum Done {
    Restore(Result<Restored<MemoryDisk>, BackupError>),
    Backup(Box<Keeper>, Result<Turn, StoreError>),
    Hold(Holder),
}

pub struct ParticipantNode {
    pub process: ProcessId,
    pub node: Node,
    pub disk: StoreDisk,
    pub disk_full_until: Duration,
    /// Whether it checks every part of a backup before it uses any, having met one that was damaged.
    distrusts_backups: bool,
    backups: Bucket,
    backup_store: BackupStore,
    /// `None` while it is at work.
    holder: Option<Holder>,
    /// The life in which its hold's timer was set. No timer outlasts its life.
    holds_in: Option<Life>,
    /// The node has said that it waits for its operator, who knows that no backup here is forged.
    operator_vouches: bool,
    phase: Phase,
    /// The histories that this run of the process has found itself on.
    abandoned: AbandonedHistories,
    /// For each seed after its first, the line that `new-keys` added to the file of vouchers, if any, and
    /// whether the disk was an old one then.
    vouchers: Vec<(Option<String>, bool)>,
    /// For each of those seeds, the objects that were stored before it was made, so that none is its voucher.
    stored_before: Vec<Vec<String>>,
    /// The keys of those seeds, which a backup that is under way can read.
    added_keys: Arc<Mutex<Vec<SecretKeys>>>,
    /// Whether it has been given an old disk, and has taken no backup since.
    has_an_old_disk: bool,
    /// The furthest backup that it has reported, with any disk.
    backed_up_through: Timestamp,
    /// When its last restore ended, or the end of time while one is under way.
    pub restored_at: Duration,
    trade_commands: TradeCommands<Done>,
    /// For what the node seals by itself.
    salts: ChaCha8Rng,
    pub(super) barriers: SharedBarriers,
    /// For the clients to take.
    pub touched: Vec<Topic>,
}

impl ParticipantNode {
    pub fn new(env: &Environment, process: ProcessId, node: Node, backups: Bucket) -> Self {
        let member = member_of(node.participant);
        Self {
            process,
            node,
            disk: StoreDisk::default(),
            disk_full_until: Duration::ZERO,
            distrusts_backups: false,
            backups: backups.clone(),
            backup_store: BackupStore::new(
                Arc::new(backups),
                member,
                node.replica,
                env.consortium.keys(member),
            )
            .drawing_from(crate::objects::serial_numbers()),
            holder: None,
            holds_in: None,
            operator_vouches: false,
            phase: Phase::Down,
            abandoned: Default::default(),
            vouchers: Vec::new(),
            stored_before: Vec::new(),
            added_keys: Arc::default(),
            has_an_old_disk: false,
            backed_up_through: Timestamp::ZERO,
            restored_at: Duration::ZERO,
            trade_commands: TradeCommands::new(process),
            salts: ChaCha8Rng::seed_from_u64(u64::from(member.0) << 8 | node.replica as u64),
            barriers: SharedBarriers::default(),
            touched: Vec::new(),
        }
    }

    /// The outer error is the node's failure, and the inner one is its answer.
    pub fn ask<T>(
        &self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Checked<Result<T, Problem>> {
        let reading = match &self.phase {
            Phase::Reading(reading) if reading.core.has_caught_up() => reading,
            _ => return Ok(Err(Code::NotReady.into())),
        };
        let (snapshot, context) = reading.core.state().view();
        let answer = LedgerSnapshot::new(&*snapshot, &context).and_then(|it| question(&it));
        match context.check_directory().map_err(CallError::from).and(answer) {
            Ok(answer) => Ok(Ok(answer)),
            Err(CallError::Problem(problem)) => Ok(Err(problem)),
            Err(CallError::Store(_)) if !reading.store.is_whole() => Ok(Err(Code::NotReady.into())),
            Err(CallError::Store(error)) => Err(self.halted(error)),
        }
    }

    /// Whether it serves from a backup of which it has yet to fetch some parts.
    pub fn is_restoring(&self) -> bool {
        matches!(&self.phase, Phase::Reading(reading) if !reading.store.is_whole())
    }

    /// Whether it has yet to put some of what a resumption froze into its parties' streams.
    pub fn is_showing_the_freeze(&self) -> bool {
        let Phase::Reading(reading) = &self.phase else { return false };
        !matches!(FREEZE_SHOWN_TO.get(&*reading.core.state().snapshot(), &()), Ok(None))
    }

    /// When the commit was decided of which it lacks some legs, if it is held at one.
    pub fn held_at(&self) -> Option<Timestamp> {
        let Phase::Reading(reading) = &self.phase else { return None };
        reading.core.missing_legs().map(|it| it.committed_at)
    }

    pub fn send(&mut self, env: &mut Environment, submission: Submission) -> Result<(), Problem> {
        let Phase::Reading(reading) = &mut self.phase else { return Err(Code::NotReady.into()) };
        reading.link.send(env, submission).map_err(|_| Code::Overloaded.into())
    }

    pub(super) fn link(&mut self) -> Option<&mut Link> {
        let Phase::Reading(reading) = &mut self.phase else { return None };
        Some(&mut reading.link)
    }

    pub fn position(&self) -> Option<Position> {
        let Phase::Reading(reading) = &self.phase else { return None };
        Some(reading.core.position())
    }

    /// What `new-keys` does beside adding a seed.
    pub fn vouch_with_new_keys(&mut self, env: &Environment) {
        let keys = &env.seed_files[&member_of(self.node.participant)];
        for next in keys.iter().skip(1 + self.vouchers.len()) {
            let label = self.disk.files.clone().and_then(|files| LsmStore::label_on(files).ok());
            let voucher = label.and_then(|it| backup::voucher_for_last_backup(&it, next));
            self.added_keys.lock().expect("a panic ends the run").push(next.clone());
            self.stored_before.push(self.stored());
            self.vouchers.push((voucher, self.has_an_old_disk));
        }
    }

    pub fn flush(&self) -> Checked {
        let Phase::Reading(reading) = &self.phase else { return Ok(()) };
        let flushed = reading.core.state().flush().and_then(|()| reading.store.sync());
        flushed.map_err(|error| self.halted(error))
    }

    pub fn rows(&self) -> Vec<Row> {
        match &self.phase {
            Phase::Reading(reading) if reading.store.is_whole() => rows(&*reading.store),
            _ => Vec::new(),
        }
    }

    pub fn offer_allowance_of(&self, sender: MemberId) -> Checked<OfferAllowance> {
        let Phase::Reading(reading) = &self.phase else { return Err(self.halted("it is down")) };
        let allowance = OFFER_ALLOWANCES.get(&*reading.core.state().snapshot(), &sender);
        allowance.map(Option::unwrap_or_default).map_err(|error| self.halted(error))
    }

    /// What the node would be if it had never pruned anything.
    pub fn unpruned(&self, env: &Environment) -> Checked<Participant> {
        let Phase::Reading(reading) = &self.phase else { return Err(self.halted("it is down")) };
        replay(env, member_of(self.node.participant), reading.core.position())
    }

    /// For the end of a run.
    pub fn audit(&self, env: &Environment) -> Checked {
        let Phase::Reading(reading) = &self.phase else { return Err(self.halted("it is down")) };
        let member = member_of(self.node.participant);
        check_state(env, member, &*reading.store, reading.core.position())?;
        crate::witness::stores::check_rewind(env, member, &*reading.store)?;
        self.check_backups(env)
    }

    /// Whether the object store has every backup that the member ever reported, or a later one.
    pub fn check_backups(&self, env: &Environment) -> Checked {
        env.witness.promises.check_kept(
            member_of(self.node.participant),
            &self.backup_store(env).vouching_for(|_| true),
        )
    }

    fn backup_store(&self, env: &Environment) -> BackupStore {
        let member = member_of(self.node.participant);
        let with_keys = |keyring: &Keyring| {
            self.backup_store
                .clone()
                .with_keys(&env.seed_files[&member], keyring.secret(), keyring.key_epoch())
                .under(keyring.protocol())
        };
        match &self.phase {
            Phase::Reading(reading) => with_keys(&reading.core.context().keyring),
            _ if env.witness.log.roster.members.contains_key(&member) => {
                with_keys(&env.keyring(member))
            }
            _ => self.backup_store.clone(),
        }
    }

    fn halted(&self, error: impl std::fmt::Display) -> Breach {
        Breach(format!("{} halted: {error}", self.name()))
    }

    fn open(&mut self, env: &mut Environment) -> Checked {
        let Some(files) = self.disk.mount() else {
            self.restore(env, Timestamp::ZERO);
            return Ok(());
        };
        let member = member_of(self.node.participant);
        let (keys, governance) =
            (env.seed_files[&member].clone(), env.consortium.governance.public());
        let remote = Arc::new(Inline(self.backup_store(env)));
        let store = LsmStore::open(files, env.scenario.store_limits, Some(remote));
        let store = match store {
            Ok(store) => Arc::new(store),
            Err(error) => return self.recover_from(env, error.into(), true),
        };
        env.objects.set_time_for(self.process, env.now());
        env.tally.add(
            Group::Recovery,
            "stores used before they were whole",
            (!store.is_whole()).into(),
        );
        let mut core = match Participant::open(member, keys, governance, self.disk.watch(&store)) {
            Ok(core) => core,
            Err(fault) => return self.recover_from(env, fault, store.is_whole()),
        };
        core.set_replica(self.node.replica);
        core.on_retractions(Vec::new());
        let epochs = match core.epochs() {
            Ok(epochs) => epochs,
            Err(fault) => return self.recover_from(env, fault, store.is_whole()),
        };
        require!(
            core.position() == Position::default() || !epochs.0.is_empty(),
            "{member} has stored a position without its epochs"
        );
        let mut link = Link::open(env, self.process, member, Start::After(core.position()));
        link.set_epochs(&epochs);
        let keeper = Some(Keeper::new(env.scenario.backup_limits, HOLD_LAPSES_AFTER));
        let flush_at = env.schedule.now;
        self.restored_at = self.restored_at.min(env.now());
        self.phase = Phase::Reading(
            Reading {
                follow_ups: Default::default(),
                unannounced: Unannounced::new(&core),
                core,
                link,
                store,
                flush_at,
                report_at: flush_at,
                keeper,
                reports: Reports::default(),
                sweep: None,
                reconciler: Reconciler::new(self.node.replica),
                reconcile_at: flush_at,
            }
            .into(),
        );
        self.wake_after(env, Duration::ZERO);
        Ok(())
    }

    /// A store may fail only on a full disk, or while it is being restored: the object store can be away,
    /// or have lost a table.
    fn recover_from(&mut self, env: &mut Environment, fault: Fault, is_whole: bool) -> Checked {
        let Fault::Store(error) = &fault else { return Err(self.halted(fault)) };
        narrate!(env, "{} closes its store: {error}", self.name());
        self.begin_again(env);
        match error {
            StoreError::Full(_) if env.now() < self.disk_full_until => {
                env.tally.count(Group::Recovery, "stores closed for want of room");
                self.phase = Phase::OutOfRoom;
                env.schedule.step_after(RETRY_RESTORE, self.process, Step::Reopen);
            }
            _ if is_whole => return Err(self.halted(error)),
            StoreError::NotRestored(_) => {
                env.tally.count(Group::Recovery, "restores that the object store interrupted");
                self.phase = Phase::Stalled;
                env.schedule.step_after(RETRY_RESTORE, self.process, Step::Reopen);
            }
            StoreError::Damaged(why)
                if why.contains("is missing") || env.scenario.damages_objects() =>
            {
                self.distrusts_backups = true;
                env.tally.count(Group::Recovery, "restores whose backup had gone");
                self.disk.files = None;
                self.restore(env, Timestamp::ZERO);
            }
            _ => return Err(self.halted(error)),
        }
        Ok(())
    }

    fn restore(&mut self, env: &mut Environment, at_least: Timestamp) {
        (self.phase, self.restored_at) = (Phase::Restoring(at_least), Duration::MAX);
        self.wake_after(env, Duration::ZERO);
    }

    fn wake_after(&self, env: &mut Environment, delay: Duration) {
        env.schedule.step_after(delay, self.process, Step::Backups);
    }

    fn visit_backups(&mut self, env: &mut Environment) -> Checked {
        let (backup_store, abandoned) = (self.backup_store(env), self.abandoned.clone());
        match &mut self.phase {
            &mut Phase::Restoring(at_least) => {
                let is_vouched_for = std::mem::take(&mut self.operator_vouches);
                let vouchers =
                    Vec::from_iter(self.vouchers.iter().filter_map(|it| it.0.clone())).join("\n");
                let backup_store =
                    backup_store.with_vouchers(&vouchers).vouching_for(move |_| is_vouched_for);
                let (stall, restore_time) = (Stall::default(), env.scenario.restore_time);
                let limits = env.scenario.backup_limits;
                let limits = if self.distrusts_backups { limits.thorough() } else { limits };
                self.trade_commands.start_with_stalls(env, stall.clone(), async move {
                    // The time passes after it has chosen a backup, and before it has read any of it.
                    let empty_disk = || {
                        stall.set(restore_time);
                        Ok(MemoryDisk::default())
                    };
                    Done::Restore(
                        backup::restore(
                            &backup_store.without(abandoned.ranges()),
                            at_least,
                            limits,
                            empty_disk,
                        )
                        .await,
                    )
                });
            }
            Phase::Reading(reading) => {
                let mut keeper = reading.keeper.take().expect("backups are taken one at a time");
                let decided_through = reading.core.state().shown().decided_through;
                // A backup or a restore that takes many turns must not hold the reports up.
                if !keeper.is_midway() || env.schedule.now >= reading.report_at {
                    reading.report_at = env.schedule.now + env.scenario.backup_interval;
                    if let Err(error) =
                        reading.core.state().flush().and_then(|()| reading.store.sync())
                    {
                        let is_whole = reading.store.is_whole();
                        return self.recover_from(env, error.into(), is_whole);
                    }
                    self.disk.note_report();
                    reading.link.synced(env, decided_through);
                }
                if reading.core.has_caught_up() {
                    keeper.note_caught_up();
                    let link = &reading.link;
                    keeper.follow_log(
                        link.archived_through(),
                        link.pruned_through(),
                        link.log_time(),
                    );
                }
                let (store, now) = (reading.store.clone(), env.now());
                let Context { keyring, abandoned, .. } = reading.core.context();
                let (added, keyring) = (self.added_keys.clone(), keyring.clone());
                let next_keys = move || {
                    let announced = Vec::from_iter(keyring.roster().keys_ever(keyring.me()));
                    let added = added.lock().expect("a panic ends the run");
                    let later = added.iter().rev();
                    later.filter(|it| !announced.contains(&&it.public())).cloned().collect()
                };
                let backup_store = backup_store.with_next_keys(next_keys).without(abandoned);
                reading.reports.turn_began_at = now;
                self.trade_commands.start(env, async move {
                    let turn =
                        keeper.take_turn(now, Ok(&backup_store), &store, decided_through).await;
                    Done::Backup(keeper.into(), turn)
                });
            }
            Phase::Down | Phase::Stalled | Phase::OutOfRoom => {}
        }
        Ok(())
    }

    /// All that the process has under way is dropped, so its hold must be renewed afresh.
    fn begin_again(&mut self, env: &mut Environment) {
        env.begin_again(self.process);
        self.trade_commands = TradeCommands::new(self.process);
        self.begin_holding(env);
    }

    /// For each life of the process.
    fn begin_holding(&mut self, env: &mut Environment) {
        self.holder = Some(Holder::default());
        self.holds_in = Some(env.schedule.life(self.process));
        env.schedule.step_after(Duration::ZERO, self.process, Step::Hold);
    }

    fn renew_hold(&mut self, env: &mut Environment) {
        let need = match &self.phase {
            Phase::Down | Phase::OutOfRoom => Need::Nothing,
            Phase::Restoring(_) | Phase::Stalled => Need::Backups,
            Phase::Reading(it) => {
                let (position, head) = (it.core.position().offset, it.link.log_time());
                Need::of_reader(&it.store, it.core.has_caught_up(), position, head)
            }
        };
        let mut holder = self.holder.take().expect("a hold is renewed once at a time");
        let backup_store = self.backup_store.clone();
        self.trade_commands.start(env, async move {
            let _ = holder.renew(&backup_store, need).await;
            Done::Hold(holder)
        });
    }

    fn come_back(&mut self, env: &mut Environment, done: Done) -> Checked {
        match (done, &mut self.phase) {
            (Done::Restore(Err(BackupError::Store(error))), _) => return Err(self.halted(error)),
            (Done::Backup(_, Err(error)), Phase::Reading(reading)) => {
                let is_whole = reading.store.is_whole();
                self.recover_from(env, error.into(), is_whole)?;
            }
            (Done::Restore(Ok(Restored { backup: Some((store, offset)), damage })), _) => {
                self.distrusts_backups &= !damage.is_empty();
                narrate!(env, "{} has restored a backup of {offset}", self.name());
                env.tally.count(Group::Recovery, "backups restored");
                self.disk.install(store);
                self.open(env)?;
            }
            (Done::Restore(Ok(_)), Phase::Restoring(Timestamp::ZERO)) => {
                self.disk.install(Arc::default());
                self.open(env)?;
            }
            (Done::Restore(Ok(restored)), _) if restored.damage.contains(&Damage::Unvouched) => {
                if self.needs_an_operator(env)? {
                    env.tally.count(Group::Recovery, "backups that an operator had to vouch for");
                    self.operator_vouches = true;
                }
                self.wake_after(env, RETRY_RESTORE);
            }
            // No backup reaches far enough, but the log may have got its segments back.
            (Done::Restore(Ok(Restored { damage, .. })), _) => {
                narrate!(env, "{} finds no backup: {damage:?}", self.name());
                self.open(env)?;
            }
            (Done::Restore(_), _) => self.wake_after(env, RETRY_RESTORE),
            (Done::Hold(holder), _) => {
                self.holder = Some(holder);
                env.schedule.step_after(RENEW_EVERY, self.process, Step::Hold);
            }
            (Done::Backup(keeper, Ok(turn)), Phase::Reading(reading)) => {
                if let Some(exposure) = keeper.exposure().filter(|_| !env.objects.has_lost) {
                    return Err(self.halted(exposure));
                }
                reading.keeper = Some(*keeper);
                match turn {
                    Turn::Again => {}
                    Turn::Failed(_) => reading.link.backed_up(env, Timestamp::ZERO),
                    Turn::BackedUp { through, promise }
                    | Turn::Refused { through, promise, .. } => {
                        reading.reports.backed_up(env, through)?;
                        // An old disk also reports the backup that it had then.
                        self.has_an_old_disk &= through <= self.backed_up_through
                            || !matches!(turn, Turn::BackedUp { .. });
                        self.backed_up_through = through.max(self.backed_up_through);
                        self.disk.note_report();
                        env.tally.add(
                            Group::Recovery,
                            "promises held back",
                            (promise.through < through).into(),
                        );
                        env.witness.promises.backed_up(member_of(self.node.participant), through);
                        reading.link.backed_up(env, promise);
                    }
                }
                self.wake_after(env, turn.pause(env.scenario.backup_interval));
            }
            (Done::Backup(..), _) => {}
        }
        Ok(())
    }

    /// Only an operator can tell a backup from a forgery if `new-keys` found an old disk or none named
    /// on it, or if the one that it vouched for has been lost since. Otherwise the node can only be
    /// waiting for a twin that is ahead to vouch for its own, which that must do by itself.
    fn needs_an_operator(&self, env: &Environment) -> Checked<bool> {
        let key_epoch = env.keyring(member_of(self.node.participant)).key_epoch() as usize;
        let Some((voucher, was_old)) = key_epoch.checked_sub(1).map(|it| &self.vouchers[it]) else {
            return Err(
                self.halted("it waits for its operator, though its keys have never been rotated")
            );
        };
        let needs_one = voucher.is_none() || *was_old || env.objects.has_lost;
        require!(
            needs_one || self.waits_for_its_twin(env, voucher.as_deref(), key_epoch),
            "{} waits for its operator, though its new keys vouched for {voucher:?}",
            self.name()
        );
        Ok(needs_one)
    }

    /// Whether it has a twin, and no backup that reaches far enough is under the present keys or has
    /// a voucher that can be theirs. It goes by names alone, so that a backup which is wrongly refused fails the run.
    fn waits_for_its_twin(&self, env: &Environment, kept: Option<&str>, key_epoch: usize) -> bool {
        let Phase::Restoring(at_least) = self.phase else { return false };
        let (stored, earlier) = (self.stored(), &self.stored_before[key_epoch - 1]);
        let names = stored.iter().map(String::as_str).chain(kept.unwrap_or_default().lines());
        env.scenario.twins.get(self.node.participant.0 as usize) > Some(&1)
            && furthest_trusted(names, earlier, key_epoch) < Some(at_least)
    }

    /// The names of the member's objects.
    fn stored(&self) -> Vec<String> {
        let folder = format!("{}/", member_of(self.node.participant));
        let stored = self.backups.objects().into_iter().map(|(name, _)| name);
        stored.filter(|name| name.starts_with(&folder)).collect()
    }

    fn work(&mut self, env: &mut Environment) -> Checked {
        let Phase::Reading(reading) = &mut self.phase else { return Ok(()) };
        match reading.link.next_unreported_event(env) {
            Some(Event::Head(head)) => reading.core.on_head(head),
            Some(Event::Batch(batch)) => self.apply(env, &batch)?,
            Some(Event::Broken(StreamError::Pruned { through })) => {
                narrate!(env, "{} finds the log pruned through {through}", self.name());
                env.tally.count(Group::Recovery, "stores older than the log");
                self.begin_again(env);
                self.restore(env, through);
            }
            Some(Event::Epochs(epochs)) => reading.core.on_epochs(epochs),
            Some(Event::Abandoned(ranges)) => reading.core.on_abandoned(ranges),
            Some(Event::Broken(StreamError::Abandoned(range))) => {
                narrate!(env, "{} sets its store aside, for {range:?}", self.name());
                env.tally.count(Group::Recovery, "stores of an abandoned history set aside");
                self.begin_again(env);
                self.disk.files = None;
                self.abandoned.add(range);
                self.restore(env, Timestamp::ZERO);
            }
            // It ends, and is started again.
            Some(Event::Broken(StreamError::Fork { .. })) if env.witness.log.is_in_a_disaster() => {
                env.tally.count(Group::Recovery, "members that found the log forked");
                self.begin_again(env);
                self.flush()?;
                self.open(env)?;
            }
            Some(Event::Broken(error)) => return Err(self.halted(error)),
            Some(Event::Disconnected) | None => {}
        }
        Ok(())
    }

    fn apply(&mut self, env: &mut Environment, batch: &Batch) -> Checked {
        let Phase::Reading(reading) = &mut self.phase else { return Ok(()) };
        let store = reading.store.clone();
        let Reading { core, link, reconciler, follow_ups, unannounced, .. } = &mut **reading;
        env.objects.set_time_for(self.process, env.now());
        let keys = &env.seed_files[&member_of(self.node.participant)];
        let has_keys = if batch.is_governed() { core.on_keys(keys.clone()) } else { Ok(()) };
        let own_votes = own_votes(&env.witness.log.submissions, member_of(self.node.participant));
        // Twins then differ in which batches are opened ahead, and must still agree.
        let is_busy = (batch.through.offset.0 + u64::from(self.node.replica)).is_multiple_of(2);
        if is_busy {
            core.look_ahead(batch).run();
        }
        if (batch.through.offset.0 / 6 + u64::from(self.node.replica)).is_multiple_of(2) {
            core.book_later();
        }
        let (was_held, had_caught_up) = (core.missing_legs().is_some(), core.has_caught_up());
        let applied = has_keys.and_then(|()| core.on_batch(batch, &own_votes));
        drop(own_votes);
        let effects = match applied {
            Ok(effects) => effects,
            Err(fault) => return self.recover_from(env, fault, store.is_whole()),
        };
        for notice in effects.notices {
            let (member, held_at) = (core.context().me(), core.missing_legs());
            narrate!(env, "{member}, held at {held_at:?}, asks or answers with {notice:?}");
            let _ = link.send(env, notice);
        }
        if effects.rewinds {
            env.tally.add(Group::Attacks, "holds for missing legs", was_held.into());
            link.subscribe(env, Start::After(core.position()));
        }
        if effects.rewinds || core.is_reading_ahead() {
            return Ok(());
        }
        link.has_read(batch);
        let (offset, head) = (batch.through.offset, link.head_at_start);
        require!(
            offset >= head || (effects.votes.is_empty() && !core.has_caught_up()),
            "{} votes or answers at {offset}, but the log reached {head} before it started",
            self.name()
        );
        for vote in effects.votes {
            let (ballots, log, tally) = env.ballots();
            ballots.vote(member_of(self.node.participant), &vote, batch.through, log, tally)?;
            let _ = link.send(env, vote);
        }
        effects.statements.into_iter().for_each(|(from, it)| reconciler.on_statement(from, it));
        let unseen = effects.thefts.iter().find(|theft| !theft.is_whole);
        let is_waived =
            env.witness.log.roster.terms_of(core.context().me()).waived_request.is_some();
        require!(
            unseen.is_none() || is_waived,
            "a commit was applied without all of its legs: {unseen:?}"
        );
        env.tally.add(Group::Attacks, "commits that a thief approved", effects.thefts.len() as u64);
        // A node finishes the batch with which it catches up before it serves.
        let is_left = effects.unbooked.is_some() && had_caught_up;
        unannounced.push(core, batch, effects.touched, effects.unbooked)?;
        let now = env.schedule.uptime(self.process);
        core.on_congestion(link.congestion());
        let mut send = |submission, work| {
            env.tally.count(Group::Instructions, "sends by the nodes themselves");
            link.admit(now, &submission, work)?;
            link.send(env, submission)
                .map_err(|busy| stream::AdmissionError::Overloaded(busy.retry_after))
        };
        // Now and then a helper is slow, and begins or takes its looks only after the core's next batch.
        let (mut work, rng) =
            (is_busy.then(|| core.hand_out_follow_ups()).flatten(), &mut self.salts);
        let (mut late_work, late_looks) = std::mem::take(follow_ups);
        late_looks.into_iter().for_each(|it| it.run(rng, &mut send));
        match batch.through.offset.0 / 2 % 6 {
            0 => follow_ups.0 = work.take(),
            1 => std::mem::swap(&mut work, &mut late_work),
            3 => {
                let sets = std::iter::from_fn(|| work.as_ref()?.next_looks(rng, &mut send));
                follow_ups.1 = sets.collect();
            }
            _ => {}
        }
        late_work.into_iter().chain(work).for_each(|it| it.run(rng, &mut send, || {}));
        let followed = core.follow_up(rng, send);
        link.set_quiet(env, !core.waits_for_time());
        if let Err(fault) = followed {
            return self.recover_from(env, fault, store.is_whole());
        } else if !is_left {
            return self.announce(env);
        }
        env.tally.count(Group::Calls, "batches that were booked later");
        env.schedule.step_after(millis(batch.through.offset.0 % 11), self.process, Step::Book);
        Ok(())
    }

    fn announce(&mut self, env: &mut Environment) -> Checked {
        let Phase::Reading(reading) = &mut self.phase else { return Ok(()) };
        let is_whole = reading.store.is_whole();
        env.objects.set_time_for(self.process, env.now());
        match reading.unannounced.finish(&reading.core, is_whole)? {
            Ok(touched) => self.touched.extend(touched),
            Err(error) => self.recover_from(env, error.into(), is_whole)?,
        }
        Ok(())
    }
}

impl Process for ParticipantNode {
    fn name(&self) -> String {
        format!("p{}-{}", self.node.participant.0, self.node.replica)
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        self.backup_store = self.backup_store.clone().guarded(LEDGER);
        self.disk.set_full(env.now() < self.disk_full_until);
        self.begin_holding(env);
        self.open(env).map(|()| true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        require!(
            self.holds_in == Some(env.schedule.life(self.process)),
            "{} has stopped renewing its hold",
            self.name()
        );
        self.disk.set_full(env.now() < self.disk_full_until);
        match (step, &mut self.phase) {
            (Step::Backups, _) => self.visit_backups(env)?,
            (Step::Reopen, _) => self.open(env)?,
            (Step::Book, _) => self.announce(env)?,
            (Step::Hold, _) => self.renew_hold(env),
            (Step::Objects(trade_command), _) => {
                if let Some(done) = self.trade_commands.advance(env, trade_command) {
                    self.come_back(env, done)?;
                }
            }
            (Step::Tick, Phase::Reading(reading)) => {
                reading.link.tick(env);
                if reading.store.is_whole() {
                    reading.reconcile(env)?;
                }
                if let Err(error) = reading.look_after_its_store(env) {
                    let is_whole = reading.store.is_whole();
                    self.recover_from(env, error.into(), is_whole)?;
                }
            }
            (Step::Packet(connection, packet), Phase::Reading(reading)) => {
                reading.link.receive(env, connection, packet);
            }
            _ => self.work(env)?,
        }
        self.pass_barriers(env)
    }

    fn crash(&mut self, env: &mut Environment, loss: Loss) {
        (self.phase, self.trade_commands) = (Phase::Down, TradeCommands::new(self.process));
        (self.abandoned, self.distrusts_backups) = (AbandonedHistories::default(), false);
        self.barriers = SharedBarriers::default();
        self.has_an_old_disk |= loss == Loss::Recent;
        self.disk.suffer(loss, &mut env.dice);
    }

    fn health(&self, _: &Environment) -> Result<Timestamp, String> {
        match &self.phase {
            Phase::Down => Err("a start".into()),
            Phase::OutOfRoom => Err("room on its disk".into()),
            Phase::Stalled => Err("the object store".into()),
            Phase::Restoring(at_least) => Err(format!("a backup that reaches {at_least}")),
            Phase::Reading(it) if !it.link.is_connected => Err("a sequencer".into()),
            Phase::Reading(it) if it.core.missing_legs().is_some() => Err("missing legs".into()),
            Phase::Reading(it) if !it.core.has_caught_up() => Err("the head of the log".into()),
            Phase::Reading(it) if !it.store.is_whole() => Err("the rest of its backup".into()),
            Phase::Reading(it) => Ok(it.core.position().offset),
        }
    }
}

/// The offset of the furthest backup that `names` show to be under the keys of `key_epoch`, or to have their
/// voucher. What was stored `earlier` than their seed was made can be neither.
fn furthest_trusted<'a>(
    names: impl Iterator<Item = &'a str>,
    earlier: &[String],
    key_epoch: usize,
) -> Option<Timestamp> {
    let offset = |name: &str| {
        let fields = Vec::from_iter(name.rsplit('/').take(1).flat_map(|it| it.split(['-', '.'])));
        match fields[..] {
            [_, offset, ..] if name.contains("vouchers/") => offset.parse().ok(),
            [offset, _, epoch, .., "backup"] if epoch == key_epoch.to_string() => {
                offset.parse().ok()
            }
            _ => None,
        }
    };
    names
        .filter(|name| !earlier.iter().any(|it| it == name))
        .filter_map(offset)
        .max()
        .map(Timestamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 682.
    #[test]
    fn a_voucher_from_before_the_present_seed_does_not_end_the_wait_for_a_twin() {
        let [old, new] = ["member-2/vouchers/1-50-aa", "member-2/vouchers/1-50-bb"];
        let earlier = [old.to_owned()];
        assert_eq!(furthest_trusted([old].into_iter(), &earlier, 2), None);
        assert_eq!(furthest_trusted([old, new].into_iter(), &earlier, 2), Some(Timestamp(50)));
    }
}
