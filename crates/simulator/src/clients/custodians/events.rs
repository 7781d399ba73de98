//! The issuer of the custodians' security pays coupons, cancels some, and redeems it at its maturity.

use std::time::Duration;

use ledger::{
    AccountName, AccountScope, AccountState, Controls, EventKey, Leg, LegKind, NewEvent, Payout,
};
use participant::EventChange;

use super::plans::{CURRENCY, SECURITY, leg, name, some_pause};
use super::{Custodians, Keeper, Task};
use crate::dice::millis;
use crate::environment::Environment;
use crate::nodes::EPOCH;

const ISSUER: Keeper = Keeper::ISSUES[0].0;

fn paying_account() -> AccountName {
    name(&format!("{}/paying-agent", ISSUER.party()))
}

impl Custodians {
    /// Some accounts get lots too. The issuer's cash comes in parts, so that payments wait for it.
    pub(super) fn prepare_events(&mut self, env: &mut Environment) {
        let opening = Task::Set(AccountScope::Account(paying_account()), AccountState::Open);
        self.begin(env, ISSUER, [(opening, Duration::ZERO)], Duration::ZERO);
        for account in [paying_account(), paying_account(), ISSUER.party().into()] {
            let delay = millis(300) + env.dice.up_to(env.scenario.calm_at / 2);
            self.issue(env, ISSUER, account, CURRENCY, delay);
        }
        // The hostile member takes few of these, and then never answers a payment.
        for keeper in
            Keeper::all(env.scenario).repeat(2 * usize::from(env.scenario.has_hostile_member()))
        {
            self.issue(env, keeper, keeper.party().into(), SECURITY, millis(100));
            self.offer(env, (keeper, keeper.party().into()), None);
        }
        for (number, keeper) in Keeper::all(env.scenario).repeat(2).into_iter().enumerate() {
            let account = keeper.any_account(env, keeper.next(env));
            let issue = leg(ISSUER.party().into(), account, SECURITY, 7);
            let (kind, lot) = (LegKind::Issue { contracts: 1 }, Some(name(&format!("L{number}"))));
            let legs = vec![Leg { kind, lot, ..issue }];
            self.instruct(env, [ISSUER, keeper], legs, Controls::default(), millis(300));
        }
    }

    /// An announcement, which a cancellation often follows at about the last moment for it.
    pub fn plan_event(&mut self, env: &mut Environment) {
        let now = env.witness.log.head().offset.max(EPOCH);
        let record_at = now.minus(millis(100)).plus(some_pause(env));
        // Some are still to pay when the faults come.
        let longest = env.dice.pick(&[millis(1_500), env.scenario.calm_at]);
        let pay_from = record_at.plus(env.dice.up_to(longest));
        let rate = name(env.dice.pick(&["1/10", "3/2", "1/20"]));
        let payout = Payout { currency: name(CURRENCY), rate, record_at, pay_from };
        // A stranger tries too.
        let issuer = if env.dice.chance(7) { ISSUER.next(env) } else { ISSUER };
        let key =
            EventKey { issuer: issuer.party(), id: name(&format!("e{}", self.scripts.len())) };
        let event = NewEvent {
            key: key.clone(),
            instrument: name(SECURITY),
            account: paying_account()
                .sub_account
                .filter(|_| issuer == ISSUER && env.dice.chance(60)),
            coupon: env.dice.chance(70).then_some(payout),
        };
        let pause = pay_from.since(now).saturating_sub(some_pause(env) / 4);
        let mut tasks = vec![(Task::Event(EventChange::Announce(event)), pause)];
        if env.dice.chance(40) {
            tasks.push((Task::Event(EventChange::Cancel(key)), Duration::ZERO));
        }
        self.begin(env, issuer, tasks, Duration::ZERO);
    }

    /// As the issuer may just before a disaster. The event is one that pays a little later.
    pub(super) fn cancel_something(&mut self, env: &mut Environment) {
        let now = env.witness.log.head().offset;
        if let Some(key) = self.events.cancellable_at(now) {
            self.begin(
                env,
                ISSUER,
                [(Task::Event(EventChange::Cancel(key)), Duration::ZERO)],
                Duration::ZERO,
            );
        }
    }
}
