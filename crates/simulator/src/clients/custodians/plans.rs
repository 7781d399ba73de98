//! What the custodians think of doing.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{
    Account, AccountName, AccountScope, AccountState, Amount, Controls, Coordination, Instruction,
    Leg, LegKind, Offer, OfferDirection, OfferTerms, Offset, Particulars, Problem, Trade, TradeKey,
};

use super::{Custodians, Keeper, Task};
use crate::dice::{micros, millis};
use crate::environment::Environment;
use crate::nodes::{EPOCH, HostileNode};

pub const SECURITY: &str = "GILT";
pub const CURRENCY: &str = "MINT";
/// The kinds of sub-account. The first is opened and funded, the second only opened, and the third mostly neither.
const FULL: &str = "full";
const BARE: &str = "bare";
const GHOST: &str = "ghost";

pub fn name<T: std::str::FromStr<Err = Problem>>(text: &str) -> T {
    text.parse().expect("it is well spelt")
}

pub fn leg(from: AccountName, to: AccountName, instrument: &str, units: u64) -> Leg {
    Leg::between(from, to, name(instrument), Amount::new(units).expect("it is in range"))
}

impl Keeper {
    fn main(self) -> AccountName {
        self.party().into()
    }

    /// The one of this kind that trades with `peer`.
    fn account(self, kind: &str, peer: Self) -> AccountName {
        name(&format!("{}/{kind}-vault-{}-for-{}", self.party(), self.0, peer.0))
    }

    pub(super) fn any_account(self, env: &mut Environment, peer: Self) -> AccountName {
        let kind =
            env.dice.pick(&[Some(FULL), Some(FULL), Some(FULL), Some(BARE), Some(BARE), None]);
        let kind = if env.dice.chance(5) { Some(GHOST) } else { kind };
        kind.map_or(self.main(), |it| self.account(it, peer))
    }

    /// They stand in a circle, and each trades with those beside it.
    pub(super) fn next(self, env: &Environment) -> Self {
        Self((self.0 + 1) % Self::all(env.scenario).len())
    }

    fn peers(self, env: &Environment) -> [Self; 2] {
        let count = Self::all(env.scenario).len();
        [self.next(env), Self((self.0 + count - 1) % count)]
    }
}

impl Custodians {
    /// None sets its main account or an instrument, so a disaster may take the very first freeze of one.
    pub fn open_and_fund(&mut self, env: &mut Environment) {
        if env.scenario.event_count > 0 {
            self.prepare_events(env);
        }
        for keeper in Keeper::all(env.scenario) {
            let mut scopes = Vec::new();
            for peer in keeper.peers(env) {
                scopes
                    .extend([FULL, BARE].map(|it| AccountScope::Account(keeper.account(it, peer))));
            }
            // No leg ever names this one.
            scopes.push(AccountScope::Account(keeper.account(BARE, keeper)));
            for scope in scopes {
                let opening = (Task::Set(scope, AccountState::Open), Duration::ZERO);
                self.begin(env, keeper, [opening], Duration::ZERO);
            }
            self.issue(env, keeper, keeper.main(), CURRENCY, millis(100));
            for peer in keeper.peers(env) {
                self.issue(env, keeper, keeper.account(FULL, peer), SECURITY, millis(300));
            }
        }
    }

    /// Something between two neighbours, which is often crossed by a change of an account that it names.
    pub fn plan(&mut self, env: &mut Environment) {
        let one = env.dice.pick(&Keeper::all(env.scenario));
        let other = env.dice.pick(&one.peers(env));
        let (own, theirs) = (one.any_account(env, other), other.any_account(env, one));
        match env.dice.below(10) {
            0 | 8 if env.scenario.has_hostile_member() => self.offer(env, (one, own.clone()), None),
            0..4 => self.offer(env, (one, own.clone()), Some((other, theirs.clone()))),
            4 | 5 => self.move_within(env, one, other, own.clone()),
            6 | 7 => self.swap(env, (one, own.clone()), (other, theirs.clone())),
            _ => self.issue(env, one, own.clone(), SECURITY, Duration::ZERO),
        }
        for (keeper, account) in [(one, own), (other, theirs)] {
            if env.dice.chance(45) {
                self.set_something(env, keeper, account, true);
            }
        }
    }

    /// As a keeper may just before a disaster.
    pub fn freeze_something(&mut self, env: &mut Environment) {
        if env.scenario.custody_count > 0 && self.unanswered().is_none() {
            let keeper = env.dice.pick(&Keeper::all(env.scenario));
            let peer = env.dice.pick(&keeper.peers(env));
            let account =
                if env.dice.chance(70) { keeper.account(FULL, peer) } else { keeper.main() };
            self.set_something(env, keeper, account, false);
            self.cancel_something(env);
            // It is still to pay when the log is resumed, unless it is lost.
            if env.scenario.event_count > 0 && env.dice.chance(50) {
                self.plan_event(env);
            }
        }
    }

    /// Soon after a resumption, and again once the keepers have opened what they mean to.
    pub(super) fn try_every_debit(&mut self, env: &mut Environment) {
        for keeper in Keeper::all(env.scenario) {
            for (peer, delay) in keeper.peers(env).into_iter().flat_map(|it| [(it, 0), (it, 1_500)])
            {
                let (full, main) = (keeper.account(FULL, peer), keeper.main());
                for leg in
                    [leg(full.clone(), main.clone(), SECURITY, 1), leg(main, full, CURRENCY, 1)]
                {
                    self.submit(env, keeper, vec![leg], millis(delay));
                }
            }
        }
    }

    /// The owner or the issuer stops the account, and one of them or a stranger may then open it.
    fn set_something(
        &mut self,
        env: &mut Environment,
        owner: Keeper,
        account: AccountName,
        may_open: bool,
    ) {
        let holding = AccountScope::Holding(Account::named(account.clone(), name(SECURITY)));
        let by_owner = (owner, AccountScope::Account(account));
        let setters = [by_owner, (Keeper::ISSUES[0].0, holding.clone()), (owner, holding)];
        let (keeper, scope) = env.dice.pick(&setters[..2]);
        let closes = matches!(scope, AccountScope::Account(_)) && may_open && env.dice.chance(30);
        let stop = if closes { AccountState::Closed } else { AccountState::Frozen };
        let opens = may_open && env.dice.chance(65);
        let states = [stop, AccountState::Open, stop].into_iter();
        let states =
            states.take(1 + usize::from(opens) + usize::from(opens && env.dice.chance(25)));
        let tasks =
            Vec::from_iter(states.map(|it| (Task::Set(scope.clone(), it), some_pause(env))));
        let delay = some_pause(env);
        self.begin(env, keeper, tasks, if may_open { delay } else { Duration::ZERO });
        if may_open && env.dice.chance(30) {
            let ((keeper, scope), delay) = (env.dice.pick(&setters), delay + some_pause(env));
            self.begin(env, keeper, [(Task::Set(scope, AccountState::Open), delay)], delay);
        }
    }

    pub(super) fn issue(
        &mut self,
        env: &mut Environment,
        owner: Keeper,
        account: AccountName,
        instrument: &str,
        delay: Duration,
    ) {
        let issuer = Keeper::ISSUES[usize::from(instrument == CURRENCY)].0;
        let units = if instrument == CURRENCY { 500 } else { env.dice.pick(&[12, 40, 40]) };
        let issue = leg(issuer.main(), account, instrument, units);
        let legs = vec![Leg { kind: LegKind::Issue { contracts: 1 }, ..issue }];
        self.instruct(env, [issuer, owner], legs, Controls::default(), delay);
    }

    /// The second leg takes as much from another account, which the first must not fund.
    fn move_within(
        &mut self,
        env: &mut Environment,
        keeper: Keeper,
        peer: Keeper,
        from: AccountName,
    ) {
        let (units, to) = (env.dice.pick(&[3, 12, 40]), keeper.any_account(env, peer));
        let mut legs = vec![leg(from.clone(), to, SECURITY, units)];
        if env.dice.chance(50) {
            legs.push(leg(keeper.any_account(env, peer), from, SECURITY, units));
        }
        legs.retain(|it| it.sub_accounts.sender != it.sub_accounts.receiver);
        if !legs.is_empty() {
            let delay = some_pause(env);
            self.submit(env, keeper, legs, delay);
        }
    }

    /// One leg each way, as one net-funded trade or as two that allow netting. Often nobody has that much,
    /// and the second leg then funds the first only if it comes back to the same account.
    fn swap(
        &mut self,
        env: &mut Environment,
        (one, own): (Keeper, AccountName),
        (other, theirs): (Keeper, AccountName),
    ) {
        let units = env.dice.pick(&[5, 1_000]);
        let back_to = if env.dice.chance(65) { own.clone() } else { one.any_account(env, other) };
        let legs =
            [leg(own, theirs.clone(), SECURITY, units), leg(theirs, back_to, SECURITY, units)];
        let is_one_trade = env.dice.chance(50);
        let controls = Controls { netting: true, net_funding: is_one_trade, ..Controls::default() };
        for legs in legs.chunks(if is_one_trade { 2 } else { 1 }) {
            let delay = some_pause(env);
            self.instruct(env, [one, other], legs.to_vec(), controls, delay);
        }
    }

    /// Without a `buyer`, it is free of payment, and to the hostile member.
    pub(super) fn offer(
        &mut self,
        env: &mut Environment,
        (seller, from): (Keeper, AccountName),
        buyer: Option<(Keeper, AccountName)>,
    ) {
        let amount = |units| Amount::new(units).expect("it is in range");
        let min_partial = env.dice.chance(50).then(|| amount(2));
        if min_partial.is_some() {
            self.issue(env, seller, from.clone(), SECURITY, millis(3_000));
        }
        let terms = OfferTerms {
            party: seller.party(),
            direction: OfferDirection::Deliver,
            counterparty: buyer.as_ref().map_or_else(HostileNode::party, |it| it.0.party()),
            instrument: name(SECURITY),
            quantity: amount(env.dice.pick(&[4, 25, 60])),
            cash: buyer.as_ref().map(|_| (name(CURRENCY), amount(70))),
            particulars: Particulars {
                account: from.sub_account,
                counterparty_account: buyer.as_ref().and_then(|it| it.1.sub_account.clone()),
                common_id: Some(name(&format!("deal {}", self.scripts.len()))),
                trade_date: None,
            },
        };
        let sides = buyer.map(|it| (it.0, terms.mirrored())).into_iter().chain([(seller, terms)]);
        for (keeper, terms) in sides {
            let reference = name(&format!("custody/{}", self.scripts.len()));
            let mut offer = Offer { min_partial, ..Offer::new(reference, terms, Offset::MAX) };
            (offer.controls.is_held, offer.controls.netting) = (env.dice.chance(20), true);
            let release =
                offer.controls.is_held.then(|| (Task::Release(offer.clone()), Duration::ZERO));
            let (making, delay) = ((Task::Make(offer), some_pause(env)), some_pause(env));
            self.begin(env, keeper, [making].into_iter().chain(release), delay);
        }
    }

    fn submit(&mut self, env: &mut Environment, keeper: Keeper, legs: Vec<Leg>, delay: Duration) {
        let expires_at = env.witness.log.head().offset.max(EPOCH).plus(delay + millis(3_000));
        let task =
            Task::Submit(Trade { key: self.key(keeper), legs }, expires_at, env.dice.chance(50));
        self.begin(env, keeper, [(task, Duration::ZERO)], delay);
    }

    /// The first of the `sides` coordinates.
    pub(super) fn instruct(
        &mut self,
        env: &mut Environment,
        sides: [Keeper; 2],
        legs: Vec<Leg>,
        controls: Controls,
        delay: Duration,
    ) {
        let (key, parties) = (self.key(sides[0]), BTreeSet::from(sides.map(Keeper::party)));
        for keeper in sides.into_iter().take(parties.len()) {
            let side = Instruction {
                party: keeper.party(),
                key: key.clone(),
                legs: legs.clone(),
                sides: None,
            };
            self.begin(env, keeper, [(Task::Instruct(side, controls), Duration::ZERO)], delay);
        }
        let task = Task::Coordinate(Coordination { key, sides: parties });
        self.begin(env, sides[0], [(task, Duration::ZERO)], delay);
    }

    fn key(&self, submitter: Keeper) -> TradeKey {
        TradeKey {
            submitter: submitter.party(),
            id: name(&format!("custody-{}", self.scripts.len())),
        }
    }
}

/// Most are short enough for a setting to cross a match or an attempt.
pub fn some_pause(env: &mut Environment) -> Duration {
    let round_trip = 4 * (env.scenario.network_delay + env.scenario.disk_delay);
    let longest = if env.dice.chance(30) { millis(2_500) } else { 3 * round_trip + micros(10) };
    env.dice.up_to(longest)
}
