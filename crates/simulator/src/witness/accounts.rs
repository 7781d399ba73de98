//! Holds the custodians' accounts to their promises, by what their keepers asked and were told, and with arithmetic of its own.

mod waiting;

use std::collections::{BTreeMap, BTreeSet};

use ledger::{
    Account, AccountChange, AccountName, AccountScope, AccountSetting, AccountState, Leg, Offset,
    Outcome, Party, Posting, TradeKey, Update,
};
use participant::{CallError, Holdings, LedgerSnapshot, Subscription};
use stream::MemberId;

pub use self::waiting::unsettled;
use super::canaries::search_for_names;
use crate::clients::Keeper;
use crate::environment::{Breach, Checked, Environment, require};
use crate::nodes::{Nodes, ParticipantNode};
use crate::tally::Group;

#[derive(Default)]
pub struct Record {
    /// In their order, each with how far the log had got when it was decided on.
    asked: Vec<(AccountSetting, Offset)>,
    freezes: Vec<Freeze>,
    /// The confirmed openings of `*`, which leave no change.
    reopenings: Vec<(Party, Offset)>,
    /// The members that may learn each sub-account's name.
    owed: BTreeMap<AccountName, BTreeSet<MemberId>>,
    /// Once it has been judged, this has the timestamp of the request that committed each trade.
    requests: BTreeMap<TradeKey, Offset>,
}

/// One that has been confirmed. The log may have lost it since.
struct Freeze {
    setting: AccountSetting,
    at: Offset,
    answered_at: Offset,
}

/// The changes of all keepers' accounts, each as its maker's own node has it.
struct States {
    changes: Vec<AccountChange>,
    resumptions: BTreeSet<Offset>,
    reopenings: Vec<(Party, Offset)>,
}

impl Record {
    pub fn note_decision(&mut self, env: &Environment, setting: AccountSetting, now: Offset) {
        setting.scope.account().inspect(|it| self.owe(env, it, [&setting.party]));
        self.asked.push((setting, now));
    }

    pub fn note_legs(&mut self, env: &Environment, legs: &[Leg]) {
        for leg in legs {
            let parties = env.consortium.registry.directory.stakeholders(leg);
            let mut parties = Vec::from_iter(parties);
            // The issuer of the cash sees whom an event pays.
            parties.extend((env.scenario.event_count > 0).then(|| Keeper::ISSUES[1].0.party()));
            Posting::BOTH.iter().for_each(|it| self.owe(env, &leg.account_name(*it), &parties));
        }
    }

    /// Any holder may be paid from it.
    pub fn note_payer(&mut self, env: &Environment, account: &AccountName) {
        let holders = Keeper::all(env.scenario).into_iter().map(Keeper::party);
        self.owe(
            env,
            account,
            &Vec::from_iter(holders.chain([crate::nodes::HostileNode::party()])),
        );
    }

    fn owe<'a>(
        &mut self,
        env: &Environment,
        account: &'a AccountName,
        parties: impl IntoIterator<Item = &'a Party>,
    ) {
        let directory = &env.consortium.registry.directory;
        let hosts = parties.into_iter().chain([&account.party]).flat_map(|it| directory.host(it));
        if account.sub_account.is_some() {
            self.owed.entry(account.clone()).or_default().extend(hosts);
        }
    }

    pub fn note_answer(
        &mut self,
        env: &Environment,
        setting: AccountSetting,
        at: Offset,
    ) -> Checked {
        let issuer =
            setting.scope.instrument().map(|it| env.consortium.registry.directory.issuer(it));
        require!(
            issuer.is_none_or(|it| it.as_ref() == Ok(&setting.party)),
            "{setting:?} was taken"
        );
        if setting.scope == AccountScope::Everything {
            self.reopenings.push((setting.party.clone(), at));
        }
        if setting.state == AccountState::Frozen {
            self.freezes.push(Freeze { setting, at, answered_at: env.witness.log.head().offset });
        }
        Ok(())
    }

    /// The party's own records of how each account should stand.
    pub fn last_asked_by(&self, party: &Party) -> Vec<(AccountScope, AccountState)> {
        let mut last = Vec::<(AccountScope, _)>::new();
        for (it, _) in self.asked.iter().filter(|it| it.0.party == *party) {
            last.retain(|(scope, _)| *scope != it.scope);
            last.push((it.scope.clone(), it.state));
        }
        last
    }

    pub fn commits_of(&self, requested_at: Offset) -> usize {
        self.requests.values().filter(|it| **it == requested_at).count()
    }

    pub fn judge(&mut self, env: &mut Environment, nodes: &Nodes) -> Checked {
        if env.scenario.custody_count == 0 {
            return Ok(());
        }
        let states = States::read(env, nodes, self)?;
        for keeper in Keeper::all(env.scenario) {
            let (party, replicas) = (keeper.party(), replicas(env, nodes, keeper));
            let commits = commits_of(env, replicas[0], &party)?;
            for update in &commits {
                let key =
                    TradeKey { submitter: update.submitter.clone(), id: update.trade_id.clone() };
                self.requests.insert(key, update.requested_at);
                for (account, posting, _) in postings(update, &party) {
                    states.allow(env, update, &account, posting)?;
                    if posting == Posting::Debit {
                        self.check_debit(env, update, &account)?;
                    }
                }
            }
            let balances = check_balances(&party, &commits, &states)?;
            for node in replicas {
                require!(held(node, &party, true)? == balances, "{party} should hold {balances:?}");
            }
        }
        let batched = self.requests.values().filter(|it| self.commits_of(**it) > 1).count();
        env.tally.add(Group::Accounts, "trades settled in a batch", batched as u64);
        let lost = self
            .freezes
            .iter()
            .filter(|it| !states.has(it) && states.is_resumed(it.at, Offset::MAX));
        env.tally.add(Group::Accounts, "freezes that were lost", lost.count() as u64);
        let closures = states.changes.iter().filter(|it| it.state == AccountState::Closed);
        env.tally.add(Group::Accounts, "closures", closures.count() as u64);
        let opened = states.changes.iter().filter(|it| it.instrument.is_none());
        search_for_names(env, nodes, &self.owed, &opened.map(|it| &it.account).collect())
    }

    /// Only an opening by the same party, decided on since the freeze, lifts it, whatever the log has lost.
    fn check_debit(&self, env: &mut Environment, update: &Update, account: &Account) -> Checked {
        let (id, at) = (&update.trade_id, update.requested_at);
        let scopes =
            [AccountScope::Account(account.name()), AccountScope::Holding(account.clone())];
        for freeze in self.freezes.iter().filter(|it| scopes.contains(&it.setting.scope)) {
            let opening = AccountSetting { state: AccountState::Open, ..freeze.setting.clone() };
            let is_lifted =
                self.asked.iter().any(|it| it.0 == opening && (freeze.at..at).contains(&it.1));
            require!(
                at < freeze.at || is_lifted,
                "{id} debited {account:?}, frozen at {}",
                freeze.at
            );
            require!(
                freeze.at < at || update.offset <= freeze.answered_at,
                "{id} debited {account:?} after its freeze had been answered"
            );
            env.tally.add(Group::Accounts, "debits after an opening", is_lifted.into());
            let is_overtaken = (at..update.offset).contains(&freeze.at);
            env.tally.add(Group::Accounts, "debits that a freeze waited for", is_overtaken.into());
        }
        Ok(())
    }
}

impl States {
    fn read(env: &Environment, nodes: &Nodes, record: &Record) -> Checked<Self> {
        let (directory, mut changes) = (&env.consortium.registry.directory, Vec::new());
        for keeper in Keeper::all(env.scenario) {
            let (party, node) = (keeper.party(), replicas(env, nodes, keeper)[0]);
            let listed = answer(node, |it| it.account_changes(&party, Offset::ZERO, usize::MAX))?.0;
            changes.extend(listed.into_iter().filter(|change| {
                change
                    .instrument
                    .as_ref()
                    .is_none_or(|it| directory.issuer(it).as_ref() == Ok(&party))
            }));
        }
        Ok(Self {
            changes,
            resumptions: env.witness.log.resumptions(),
            reopenings: record.reopenings.clone(),
        })
    }

    fn has(&self, Freeze { at, .. }: &Freeze) -> bool {
        self.changes.iter().any(|it| it.offset == *at)
    }

    fn is_resumed(&self, after: Offset, before: Offset) -> bool {
        self.resumptions.iter().any(|it| (after..before).contains(it))
    }

    /// The owner's or the issuer's last change before that offset.
    fn last(&self, account: &Account, is_issuers: bool, before: Offset) -> Option<&AccountChange> {
        let instrument = Some(&account.instrument).filter(|_| is_issuers);
        self.changes.iter().rfind(|it| {
            it.account == account.name()
                && it.instrument.as_ref() == instrument
                && it.offset < before
        })
    }

    /// As its owner had set it. One that was never opened counts as closed.
    fn own(&self, account: &Account, at: Offset) -> AccountState {
        let (state, set_at) = match self.last(account, false, at) {
            Some(it) => (it.state, it.offset),
            None if account.sub_account.is_some() => return AccountState::Closed,
            None => (AccountState::Open, Offset::ZERO),
        };
        let reopenings = self.reopenings.iter().filter(|it| it.0 == account.owner && it.1 < at);
        let opened_at = reopenings.map(|it| it.1).fold(set_at, Offset::max);
        match state {
            AccountState::Open if self.is_resumed(opened_at, at) => AccountState::Frozen,
            state => state,
        }
    }

    fn bars(&self, account: &Account, posting: Posting, at: Offset) -> bool {
        let is_seized =
            self.last(account, true, at).is_some_and(|it| it.state != AccountState::Open);
        match (self.own(account, at), posting) {
            (AccountState::Closed, _) | (AccountState::Frozen, Posting::Debit) => true,
            _ => is_seized && posting == Posting::Debit,
        }
    }

    fn allow(
        &self,
        env: &mut Environment,
        update: &Update,
        account: &Account,
        posting: Posting,
    ) -> Checked {
        let (id, at) = (&update.trade_id, update.requested_at);
        require!(!self.bars(account, posting, at), "{id} committed its {posting:?} of {account:?}");
        let is_closed = self.own(account, update.offset) == AccountState::Closed;
        require!(!is_closed, "{account:?} was closed while {id} was undecided");
        let is_frozen = self.bars(account, Posting::Debit, at);
        env.tally.add(Group::Accounts, "credits of frozen accounts", is_frozen.into());
        let is_part = id.as_str().ends_with(".2") && account.sub_account.is_some();
        env.tally.add(Group::Accounts, "second parts", is_part.into());
        let is_hostile = update.submitter == crate::nodes::HostileNode::party();
        env.tally.add(Group::Accounts, "deliveries to the hostile member", is_hostile.into());
        Ok(())
    }
}

/// What the trade takes from the party's accounts, or adds to them.
fn postings(update: &Update, party: &Party) -> Vec<(Account, Posting, i128)> {
    let ends = update.legs.iter().flat_map(|leg| Posting::BOTH.map(|it| (leg, it)));
    let own = ends.filter_map(|(leg, posting)| {
        let units = i128::from(leg.amount.get()) * if posting == Posting::Debit { -1 } else { 1 };
        Some((leg.account_of(party, posting)?, posting, units))
    });
    own.collect()
}

/// No account is ever overdrawn, or holds anything when it is closed. Returns what they hold in the end.
fn check_balances(
    party: &Party,
    commits: &[Update],
    states: &States,
) -> Checked<BTreeMap<Account, i128>> {
    let mut balances = BTreeMap::<Account, i128>::new();
    let check_closures = |balances: &BTreeMap<Account, i128>, at| {
        let closed = balances.keys().find(|it| states.own(it, at) == AccountState::Closed);
        require!(closed.is_none(), "{closed:?} is closed at {at}, and not empty");
        Ok(())
    };
    for together in commits.chunk_by(|one, next| one.offset == next.offset) {
        check_closures(&balances, together[0].offset)?;
        for (account, _, units) in together.iter().flat_map(|it| postings(it, party)) {
            *balances.entry(account).or_default() += units;
        }
        balances.retain(|_, units| *units != 0);
        let short = balances.iter().find(|it| *it.1 < 0);
        require!(short.is_none(), "{} has left {short:?}", together[0].trade_id);
    }
    check_closures(&balances, Offset::MAX).map(|()| balances)
}

/// From a replay of the whole log.
pub(super) fn commits_of(
    env: &Environment,
    node: &ParticipantNode,
    party: &Party,
) -> Checked<Vec<Update>> {
    let core = node.unpruned(env)?;
    let (db, mut commits) = (core.state().snapshot(), Vec::new());
    let mut read = || {
        let (snapshot, mut after) = (LedgerSnapshot::new(&*db, core.context())?, Offset::ZERO);
        while after < snapshot.offset() {
            let news = snapshot.news(party, after, Subscription::default())?;
            commits.extend(news.updates.into_iter().filter(|it| it.outcome == Outcome::Committed));
            after = news.through;
        }
        Ok(())
    };
    read().map_err(|error: CallError| Breach(error.to_string()))?;
    Ok(commits)
}

fn held(
    node: &ParticipantNode,
    party: &Party,
    with_lots: bool,
) -> Checked<BTreeMap<Account, i128>> {
    let all = Holdings { party: party.clone(), instrument: None, as_issuer: false, account: None };
    let balances = answer(node, |it| it.balances(&all, it.offset()))?.into_iter();
    let units = |it: &ledger::Balance| it.amount + if with_lots { it.amount_in_lots } else { 0 };
    Ok(balances
        .map(|it| (Account::named(it.owner.clone(), it.instrument.clone()), units(&it).into()))
        .collect())
}

pub(super) fn answer<T>(
    node: &ParticipantNode,
    question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
) -> Checked<T> {
    node.ask(question)?.map_err(|problem| Breach(format!("an answer, and has: {problem}")))
}

pub(super) fn replicas<'a>(
    env: &Environment,
    nodes: &'a Nodes,
    keeper: Keeper,
) -> Vec<&'a ParticipantNode> {
    let host = keeper.host(env.scenario);
    nodes.participants.iter().filter(|it| it.node.participant == host).collect()
}
