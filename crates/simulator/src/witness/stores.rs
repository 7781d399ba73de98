//! A participant's state is a function of its stream, and can always be had again.

use std::collections::BTreeMap;
use std::sync::Arc;

use backup::Vault;
use futures::executor::block_on;
use participant::Participant;
use store::{MemoryStore, Row, Store};
use stream::{Batch, Class, MemberId, Position, Timestamp};

use super::TrueLog;
use crate::environment::{Breach, Checked, Environment, require};

/// Those that all of a member's replicas have alike at one position.
pub fn rows(store: &dyn Store) -> Vec<Row> {
    let rows = store.snapshot().scan(vec![]..vec![backup::OWN_ROWS]).collect::<Result<_, _>>();
    rows.expect("memory does not fail")
}

/// The store must be just what a node would hold that had never failed, and had read the whole of
/// its stream in one batch.
pub fn check_state(
    env: &Environment,
    member: MemberId,
    store: &dyn Store,
    at: Position,
) -> Checked {
    let stream = env.witness.log.between(Timestamp::ZERO, at.offset).iter();
    let stream = stream.filter_map(|it| it.submission.delivery_to(member, it.sender, it.timestamp));
    let (keys, fresh) = (env.consortium.keys(member).clone(), Arc::new(MemoryStore::default()));
    Participant::open(member, keys, env.consortium.governance.public(), fresh.clone())
        .and_then(|mut core| {
            core.on_batch(&Batch { deliveries: stream.collect(), through: at })?;
            Ok(core.state().flush()?)
        })
        .map_err(|fault| {
            Breach(format!("{member} halts if it reads its stream afresh: {fault}"))
        })?;
    require!(rows(store) == rows(&*fresh), "the store of {member} is not what its stream makes");
    Ok(())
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

    /// The archive has deleted what came before `through`.
    pub fn check_pruned(&self, through: Timestamp, log: &TrueLog) -> Checked {
        let gone = log.between(Timestamp::ZERO, through).iter();
        for it in gone.filter(|it| it.submission.class != Class::Registry) {
            for (member, _) in &it.submission.parts {
                require!(
                    *member < MemberId::FIRST_PARTICIPANT || it.timestamp <= self.reach(*member),
                    "the envelope at {} is gone, though no backup of {member} covers it",
                    it.timestamp
                );
            }
        }
        Ok(())
    }

    /// The object store must be reachable.
    pub fn check_kept(&self, member: MemberId, vault: &Vault) -> Checked {
        let reach = self.reach(member);
        let restored = block_on(backup::restore(vault, reach, || Ok(MemoryStore::default())));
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
