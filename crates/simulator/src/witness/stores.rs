//! A participant's state is a function of its stream, and can always be had again.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use backup::{BackupStore, Limits};
use base::Scale;
use futures::executor::block_on;
use participant::{Participant, Sweep};
use store::{MemoryDisk, MemoryStore, Read, Row, Store, StoreError, Transaction};
use stream::{Batch, Class, MemberId, Position, Timestamp};

use super::TrueLog;
use crate::environment::{Breach, Checked, Environment, require};
use crate::stage::own_votes;

/// Those that all of a member's replicas have alike at one position.
pub fn rows(store: &dyn Store) -> Vec<Row> {
    let rows = store.snapshot().scan(vec![]..vec![backup::OWN_ROWS]).collect::<Result<_, _>>();
    rows.expect("memory does not fail")
}

/// A node that has never failed or pruned, and has read the whole of its stream in one batch, with caches of the usual size.
pub fn replay(env: &Environment, member: MemberId, at: Position) -> Checked<Participant> {
    let scale = Scale { allowances: env.scenario.scale.allowances, ..Scale::USUAL };
    scale.during(|| read_afresh(env, member, at))
}

fn read_afresh(env: &Environment, member: MemberId, at: Position) -> Checked<Participant> {
    let batch = |through: Position| {
        let stream = env.witness.log.between(Timestamp::ZERO, through.offset).iter();
        let stream =
            stream.filter_map(|it| it.submission.delivery_to(member, it.sender, it.timestamp));
        Batch { deliveries: stream.collect(), through }
    };
    let own_votes = own_votes(&env.witness.log.submissions, member);
    let (keys, fresh) = (env.seed_files[&member].clone(), Arc::new(MemoryStore::default()));
    Participant::open(member, keys, env.consortium.governance.public(), fresh)
        .and_then(|mut core| {
            loop {
                let mut rewinds = core.on_batch(&batch(at), &own_votes)?.rewinds;
                // What it looks for may be later in the log than `at`.
                if core.is_reading_ahead() {
                    rewinds = core.on_batch(&batch(env.witness.log.head()), &own_votes)?.rewinds;
                }
                if !rewinds {
                    break;
                }
            }
            core.state().flush()?;
            Ok(core)
        })
        .map_err(|fault| Breach(format!("{member} halts if it reads its stream afresh: {fault}")))
}

/// So must one that is rewound to the middle of the trading. Pruning is not undone, so this is for runs without any.
pub fn check_rewind(env: &Environment, member: MemberId, store: &dyn Store) -> Checked {
    let (db, rewound) = (store.snapshot(), MemoryStore::default());
    let failed = |error| Breach(format!("the store of {member} cannot be rewound: {error}"));
    let rewind =
        participant::Rewind::plan(&*db, crate::nodes::EPOCH.plus(env.scenario.calm_at / 2));
    match rewind.map_err(failed)?.filter(|_| env.scenario.history.is_none()) {
        Some(rewind) => {
            rewind.write_to(&rewound).map_err(failed)?;
            check_state(env, member, &rewound, rewind.position)
                .map_err(|breach| Breach(format!("after a rewind, {}", breach.0)))
        }
        None => Ok(()),
    }
}

/// The store must be just what a [`replay`] makes, once both have been pruned up to date.
pub fn check_state(
    env: &Environment,
    member: MemberId,
    store: &dyn Store,
    at: Position,
) -> Checked {
    let fresh = replay(env, member, at)?;
    let [held, due] = [store.snapshot() as _, fresh.state().snapshot()].map(|db| {
        pruned_rows(db, env.scenario.history)
            .map_err(|error| Breach(format!("{member} cannot be pruned: {error}")))
    });
    let (held, due) = (held?, due?);
    let only_in = |one: &[Row], other: &[Row]| one.iter().find(|row| !other.contains(row)).cloned();
    require!(
        held == due,
        "the store of {member} is not what its stream makes: it has {:?}, and lacks {:?}",
        only_in(&held, &due),
        only_in(&due, &held)
    );
    Ok(())
}

fn pruned_rows(
    db: Box<dyn Read + Send + '_>,
    history: Option<Duration>,
) -> Result<Vec<Row>, StoreError> {
    let mut db = Transaction::new(db);
    if let Some(history) = history {
        let mut sweep = Sweep::begin(&db, Timestamp(u64::MAX), history)?;
        while let Some(pruning) = sweep.step(&db, NonZero::new(1_000).expect("it is not zero"))? {
            pruning.carry_out(&mut db)?;
        }
    }
    let pruned = participant::pruned_keys(&db).collect::<Result<Vec<_>, _>>()?;
    let mut rows = db.scan(vec![]..vec![backup::OWN_ROWS]).collect::<Result<Vec<_>, _>>()?;
    rows.retain(|(key, _)| !pruned.iter().any(|keys| keys.contains(key)));
    Ok(rows)
}

/// The backups that one life of one process has reported.
#[derive(Default)]
pub struct Reports {
    pub turn_began_at: Duration,
    /// How far the last one reached, and when it was reported.
    last: Option<(Timestamp, Duration)>,
    /// It stored a backup at some moment between these.
    stored_between: Option<(Duration, Duration)>,
}

impl Reports {
    /// No backup may be reported from a store that has lost an earlier one, until it is labelled.
    pub fn backed_up(&mut self, env: &Environment, through: Timestamp) -> Checked {
        if let Some(((from, to), loss)) =
            self.stored_between.zip(env.objects.unaccepted_loss.clone())
        {
            require!(
                !(loss.start < from && to < loss.end && loss.end < self.turn_began_at),
                "a backup of {through} was reported from an empty or older copy of the object store"
            );
        }
        if let Some((earlier, at)) = self.last.replace((through, env.now()))
            && earlier < through
        {
            self.stored_between = Some((at, env.now()));
        }
        Ok(())
    }
}

/// How far each member has said that its backups reach.
#[derive(Default)]
pub struct Promises(BTreeMap<MemberId, Timestamp>);

impl Promises {
    pub fn backed_up(&mut self, member: MemberId, through: Timestamp) {
        self.0.insert(member, through.max(self.reach(member)));
    }

    fn reach(&self, member: MemberId) -> Timestamp {
        self.0.get(&member).copied().unwrap_or_default()
    }

    /// The archive has deleted what lay between `after` and `through`, but for what it has `kept` apart.
    pub fn check_pruned(
        &self,
        after: Timestamp,
        through: Timestamp,
        kept: &[(MemberId, Timestamp, Timestamp)],
        log: &TrueLog,
    ) -> Checked {
        let gone = log.between(after, through).iter();
        for it in gone.filter(|it| it.submission.class != Class::Registry) {
            for (member, _) in &it.submission.parts {
                require!(
                    *member < MemberId::FIRST_PARTICIPANT
                        || it.timestamp <= self.reach(*member)
                        || kept.iter().any(|(to, after, through)| {
                            to == member && *after < it.timestamp && it.timestamp <= *through
                        })
                        || log.roster.terms_of(*member).has_left(),
                    "the envelope at {} is gone, though no backup of {member} covers it",
                    it.timestamp
                );
            }
        }
        Ok(())
    }

    /// The object store must be reachable.
    pub fn check_kept(&self, member: MemberId, backup_store: &BackupStore) -> Checked {
        let reach = self.reach(member);
        let restored =
            block_on(backup::restore(backup_store, reach, Limits::default().thorough(), || {
                Ok(MemoryDisk::default())
            }));
        let restored =
            restored.map_err(|error| Breach(format!("{member} cannot restore: {error}")))?;
        require!(
            reach == Timestamp::ZERO || restored.backup.is_some(),
            "{member} said that its backups reach {reach}, but none does: {:?}",
            restored.damage
        );
        Ok(())
    }
}
