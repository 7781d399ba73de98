//! After a resumption, each party that never freezes anything opens `*`. The keepers go by their own records.

use ledger::{AccountSetting, Party};
use participant::{SetAccount, Tie};

use super::{Keeper, is_running};
use crate::environment::{Checked, Environment};
use crate::nodes::calls::Call;
use crate::nodes::{Nodes, ParticipantNode};
use crate::tally::Group;

#[derive(Default)]
pub struct Reopenings {
    calls: Vec<(Party, Call<SetAccount>)>,
}

/// Those of the node's parties that it shows as still frozen.
pub fn awaited_at(env: &Environment, node: &ParticipantNode) -> Checked<Vec<Party>> {
    if env.witness.log.roster.ticket().is_none() || !is_running(env, node.process) {
        return Ok(Vec::new());
    }
    let (mut parties, _) =
        node.ask(|it| it.awaiting_parties(None, usize::MAX))?.unwrap_or_default();
    parties.retain(|party| Keeper::all(env.scenario).iter().all(|it| it.party() != *party));
    Ok(parties)
}

impl Reopenings {
    /// A call that has failed is made again, at each twin that still shows the freeze.
    pub fn advance(&mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        let mut calls = std::mem::take(&mut self.calls);
        for node in &mut nodes.participants {
            for party in awaited_at(env, node)? {
                let begun = calls.iter().position(|(whose, call)| {
                    *whose == party && call.process == node.process && call.is_alive(env)
                });
                let mut call = begun.map(|it| calls.swap_remove(it).1).unwrap_or_else(|| {
                    env.tally.count(Group::Recovery, "calls that reopen a party's accounts");
                    let tie =
                        Tie { id: "reopen".into(), as_of: Some(env.witness.log.head().offset) };
                    let setting = AccountSetting::reopening(party.clone());
                    Call::new(env, node.process, SetAccount::new(setting, tie))
                });
                if call.poll(env, node)? == Ok(None) {
                    self.calls.push((party, call));
                }
            }
        }
        Ok(())
    }
}
