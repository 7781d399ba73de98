//! Once all is calm, each matched trade of the keepers that is left has a reason to wait, and its sides are shown only their own.
//!
//! So no freeze stops a credit, and an opening wakes all that waited for it.

use std::collections::BTreeMap;

use ledger::{
    Account, InstructionState as State, InstructionStatus, Obstacle, Offset, Posting, TradeKey,
};
use participant::InstructionQuery;

use super::{Record, States, answer, held, replicas};
use crate::clients::Keeper;
use crate::environment::{Checked, Environment};
use crate::nodes::{HostileNode, Nodes};

/// Describes a trade that the nodes could take further, or show wrongly.
pub fn unsettled(env: &Environment, nodes: &Nodes, record: &Record) -> Checked<Option<String>> {
    let (mut trades, mut balances) = (BTreeMap::<TradeKey, Vec<_>>::new(), BTreeMap::new());
    let mut awaits_issuer = false;
    for keeper in Keeper::all(env.scenario) {
        let (party, node) = (keeper.party(), replicas(env, nodes, keeper)[0]);
        balances.extend(held(node, &party, false)?);
        awaits_issuer |= !answer(node, |it| it.awaiting_issuer(&party))?.is_empty();
        let query = InstructionQuery {
            party,
            include_finished: true,
            include_ending: true,
            first: None,
            page_size: 4_096,
        };
        for status in answer(node, |it| it.instructions(&query, &|_| false))?.0 {
            trades.entry(status.key.clone()).or_default().push(status);
        }
    }
    trades.retain(|key, _| key.submitter != HostileNode::party() && !awaits_issuer);
    let states = States::read(env, nodes, record)?;
    let mut matured = BTreeMap::new();
    if env.scenario.event_count > 0 {
        matured = env.registry().directory.details.maturities;
        matured.retain(|_, it| it.at <= env.witness.log.head().offset);
    }
    let found = trades.values().find_map(|sides| {
        let fault = fault_of(env, sides, &states, &balances, &matured)?;
        Some(format!("{fault}: {sides:?}"))
    });
    Ok(found)
}

fn fault_of(
    env: &Environment,
    sides: &[InstructionStatus],
    states: &States,
    balances: &BTreeMap<Account, i128>,
    matured: &BTreeMap<ledger::Instrument, ledger::Maturity>,
) -> Option<&'static str> {
    let mut may_wait = false;
    for side in sides {
        let (mut barred, mut needs) = (Vec::new(), BTreeMap::<_, i128>::new());
        for (leg, posting) in side.legs.iter().flat_map(|leg| Posting::BOTH.map(|it| (leg, it))) {
            let Some(account) = leg.account_of(&side.party, posting) else { continue };
            barred.extend(states.bars(&account, posting, Offset::MAX).then(|| account.clone()));
            *needs.entry(account).or_default() += match posting {
                _ if leg.lot.is_some() => 0,
                Posting::Debit => i128::from(leg.amount.get()),
                Posting::Credit => {
                    -i128::from(leg.amount.get()) * i128::from(side.controls.net_funding)
                }
            };
        }
        let shown = Vec::from_iter(side.waiting_for.iter().filter_map(|it| match it {
            Obstacle::Account(account) => Some(account),
            _ => None,
        }));
        let is_stopped = side.controls.is_held || side.waiting_for.contains(&Obstacle::Frozen);
        let has_matured = side
            .legs
            .iter()
            .any(|it| it.kind != ledger::LegKind::Redeem && matured.contains_key(&it.instrument));
        let shows_maturity = side.waiting_for.iter().any(|it| matches!(it, Obstacle::Matured(_)));
        // An event's payment has a date, and so keeps to the hours that governance has listed.
        let date = side.controls.settle_from.map(|_| side.controls.start());
        let has_cash = side.legs.iter().any(|it| it.instrument.as_str() == Keeper::ISSUES[1].1);
        may_wait |= has_matured || !env.witness.comes_within_the_run(date, has_cash);
        match side.state {
            State::Pending | State::Unmatched if has_matured != shows_maturity => {
                return Some("a maturity to be shown");
            }
            State::InFlight => return Some("an attempt"),
            State::Failed(_) if states.resumptions.is_empty() => {
                return Some("a reason for a failure");
            }
            _ if shown.iter().any(|it| !barred.contains(it)) => {
                return Some("an opening to be shown");
            }
            State::Pending if !is_stopped && barred.iter().any(|it| !shown.contains(&it)) => {
                return Some("a freeze to be shown");
            }
            state => may_wait |= state != State::Pending || is_stopped || !barred.is_empty(),
        }
        may_wait |= needs.iter().any(|(it, units)| balances.get(it).unwrap_or(&0) < units);
    }
    (!may_wait).then_some("a trade to settle")
}
