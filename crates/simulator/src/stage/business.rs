//! What clients do on the stage, in few words. A misspelt name is a panic.

use std::fmt::Debug;
use std::str::FromStr;
use std::time::Duration;

use ledger::{
    Amendment, Amount, Controls, Coordination, Instruction, InstructionChange, InstructionStatus,
    Leg, LegKind, Mandate, MandateTerms, Offset, Outcome, Party, Problem, Revocation, Rights, Term,
    Trade, TradeKey, TradeState, Update,
};
use participant::{
    Amend, CallError, Cancellation, ChangeMandates, Context, Holdings, LedgerSnapshot,
    MandateChange, PendingCommand, Poll, SubmitCommand, Subscription, TradeCommand, admission,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use stream::AdmissionRequest;

use super::Stage;

pub(super) fn parse<T: FromStr<Err: Debug>>(text: &str) -> T {
    text.parse().unwrap_or_else(|error| panic!("cannot read `{text}`: {error:?}"))
}

pub fn party(name: &str) -> Party {
    parse(name)
}

/// As in `a/t1`: the submitter, and its id.
pub fn key(text: &str) -> TradeKey {
    let (submitter, id) = text.split_once('/').expect("a trade is named SUBMITTER/ID");
    TradeKey { submitter: parse(submitter), id: parse(id) }
}

/// As in `a pays b/c7 10 EUR, b pays a 5 BOND as L1, mint issues c 3 EUR, c surrenders mint 3 EUR`.
pub fn legs(text: &str) -> Vec<Leg> {
    let leg = |text: &str| {
        let (text, lot) = text.split_once(" as ").map_or((text, None), |(a, b)| (a, Some(b)));
        let [sender, verb, receiver, amount, instrument] = Vec::from_iter(text.split(' '))[..]
        else {
            panic!("`{text}` is not a leg");
        };
        let kind = match verb {
            "pays" => LegKind::Transfer,
            "issues" => LegKind::Issue { contracts: 1 },
            "surrenders" => LegKind::Redeem,
            _ => panic!("`{verb}` is not a kind of leg"),
        };
        let amount = Amount::new(parse(amount)).expect("a valid amount");
        let leg = Leg::between(parse(sender), parse(receiver), parse(instrument), amount);
        Leg { kind, lot: lot.map(parse), ..leg }
    };
    text.split(", ").map(leg).collect()
}

pub fn trade(name: &str, text: &str) -> Trade {
    Trade { key: key(name), legs: legs(text) }
}

fn term(span: Option<Duration>, snapshot: &LedgerSnapshot) -> Term {
    span.map_or(snapshot.default_expiry().into(), |span| {
        Term::SettleBy(snapshot.offset().plus(span))
    })
}

impl Stage {
    /// Seals afresh, as the client library does, and hands the trade to its submitter's node.
    /// Returns the node's first answer.
    pub fn submit(&mut self, trade: &Trade) -> Result<TradeState, Problem> {
        let (submitter, registry) = (&trade.key.submitter, self.registry.clone());
        let sealing_key = super::seed(stream::MemberId(u16::MAX));
        self.call(submitter, |snapshot, rng| {
            let sealed = seal::seal(
                trade,
                snapshot.default_expiry(),
                &registry,
                &sealing_key,
                &Default::default(),
                rng,
            )?;
            snapshot.submit_sealed(submitter, sealed)
        })
    }

    pub fn instruct(&mut self, side: &str, trade: Trade) -> Result<TradeState, Problem> {
        self.instruct_within(None, side, trade)
    }

    pub fn coordinate(&mut self, name: &str, sides: &[&str]) -> Result<TradeState, Problem> {
        self.coordinate_within(None, name, sides)
    }

    /// With a span, it has a settle-by time.
    pub fn instruct_within(
        &mut self,
        span: Option<Duration>,
        side: &str,
        trade: Trade,
    ) -> Result<TradeState, Problem> {
        let instruction =
            Instruction { party: party(side), key: trade.key, legs: trade.legs, sides: None };
        self.hand_in(instruction, span)
    }

    pub fn hand_in(
        &mut self,
        side: Instruction,
        span: Option<Duration>,
    ) -> Result<TradeState, Problem> {
        let term = self.ask(&side.party, |snapshot| Ok(term(span, snapshot)))?;
        self.instruct_until(side, term)
    }

    pub fn instruct_until(&mut self, side: Instruction, term: Term) -> Result<TradeState, Problem> {
        self.instruct_with(side, term, Controls::default())
    }

    pub fn instruct_with(
        &mut self,
        side: Instruction,
        term: Term,
        controls: Controls,
    ) -> Result<TradeState, Problem> {
        self.glance(&side.party, |context| admission::of_instruction(&side, term, context))?;
        self.call(&side.party.clone(), |snapshot, _| snapshot.instruct_with(side, term, controls))
    }

    pub fn coordinate_within(
        &mut self,
        span: Option<Duration>,
        name: &str,
        sides: &[&str],
    ) -> Result<TradeState, Problem> {
        let sides = sides.iter().copied().map(party).collect();
        let coordination = Coordination { key: key(name), sides };
        let coordinator = &key(name).submitter;
        let term = self.ask(coordinator, |snapshot| Ok(term(span, snapshot)))?;
        self.coordinate_with(coordination, term, false)
    }

    pub fn coordinate_with(
        &mut self,
        coordination: Coordination,
        term: Term,
        netting: bool,
    ) -> Result<TradeState, Problem> {
        let coordinator = &coordination.key.submitter.clone();
        self.glance(coordinator, |it| admission::of_coordination(&coordination, term, it))?;
        self.call(coordinator, |snapshot, _| snapshot.coordinate_with(coordination, term, netting))
    }

    pub fn coordinate_under(
        &mut self,
        term: Term,
        name: &str,
        sides: &[&str],
        controls: Controls,
    ) -> Result<TradeState, Problem> {
        let coordination =
            Coordination { key: key(name), sides: sides.iter().copied().map(party).collect() };
        self.call(&key(name).submitter, |snapshot, _| {
            snapshot.coordinate_under(coordination, term, controls)
        })
    }

    fn glance(
        &mut self,
        party: &Party,
        outline: impl FnOnce(&Context) -> Option<AdmissionRequest>,
    ) -> Result<(), Problem> {
        let outline = self.ask(party, |snapshot| Ok(outline(snapshot.context())))?;
        let passed = self.doors.of(self.host(party), self.now).glance(outline);
        passed.map_err(|shut| admission::refusal(shut, &mut self.rng))
    }

    /// Whether it is done, rather than on its way or waiting for an outcome.
    pub fn cancel(&mut self, asker: &str, name: &str) -> Result<bool, Problem> {
        let cancellation = Cancellation::new(party(asker), key(name));
        let mut call = PendingCommand::new(cancellation, Duration::ZERO);
        let host = self.host(&party(asker));
        self.poll(host, &mut call)?;
        self.run();
        Ok(matches!(self.poll(host, &mut call)?, Poll::Ready(_)))
    }

    /// Whether it is done, rather than on its way or waiting for an outcome.
    pub fn amend(&mut self, asker: &str, name: &str, to: Amendment) -> Result<bool, Problem> {
        let amend = Amend::new(party(asker), key(name), to).tied(self.tie());
        let mut call = PendingCommand::new(amend, Duration::ZERO);
        let host = self.host(&party(asker));
        self.poll(host, &mut call)?;
        self.run();
        Ok(matches!(self.poll(host, &mut call)?, Poll::Ready(_)))
    }

    /// That of a change which has no id, and whose caller has seen all that the log has.
    pub fn tie(&self) -> participant::Tie {
        participant::Tie { id: String::new(), as_of: Some(self.now()) }
    }

    /// A node that is paused counts as silent.
    pub fn instruction(&self, asker: &str, name: &str) -> Result<InstructionStatus, Problem> {
        let (asker, is_silent) = (party(asker), |member| self.paused.contains(&member));
        self.ask(&asker, |snapshot| snapshot.instruction(&asker, &key(name), &is_silent))
    }

    fn call(
        &mut self,
        party: &Party,
        begin: impl FnOnce(&LedgerSnapshot, &mut ChaCha8Rng) -> Result<TradeCommand, CallError>,
    ) -> Result<TradeState, Problem> {
        let host = self.host(party);
        let trade_command = self.nodes[&host].ask(|snapshot| begin(snapshot, &mut self.rng))?;
        let mut call = PendingCommand::new(SubmitCommand::new(trade_command, true), Duration::ZERO);
        if let Poll::Ready(answer) = self.poll(host, &mut call)? {
            return Ok(answer.state);
        }
        self.calls.push((host, call));
        self.run();
        Ok(TradeState::Pending)
    }

    /// Lists days, each with its opening, its cut-off for cash and its close.
    pub fn set_calendar(&mut self, days: &[[Offset; 3]]) -> Result<(), Problem> {
        let days = (10..).zip(days).map(|(day, &[opens_at, cash_cut_off, closes_at])| {
            ledger::BusinessDay {
                date: format!("2031-03-{day}"),
                opens_at,
                cash_cut_off,
                closes_at,
            }
        });
        self.govern(&seal::Change::SetCalendar(Vec::from_iter(days).try_into()?))
    }

    /// For every instrument, up to `limit` a trade, for ever.
    pub fn trust(&mut self, grantor: &str, grantee: &str, limit: Amount) {
        self.grant(grantor, grantee, MandateTerms::new(Rights::TRANSFER, limit, Offset::MAX));
    }

    /// For every instrument.
    pub fn grant(&mut self, grantor: &str, grantee: &str, terms: MandateTerms) {
        let instruments = self.registry.directory.instruments.names().collect();
        let mandate = Mandate { grantee: party(grantee), instruments, terms };
        self.change_mandates(grantor, Vec::new(), vec![mandate]);
    }

    pub fn revoke(&mut self, grantor: &str, grantee: &str) {
        let all = Revocation { grantee: party(grantee), instruments: Vec::new() };
        self.change_mandates(grantor, vec![all], Vec::new());
    }

    pub fn change_mandates(&mut self, grantor: &str, revoke: Vec<Revocation>, grant: Vec<Mandate>) {
        let change = ChangeMandates::new(self.mandate_change(grantor, revoke, grant))
            .as_of(Some(self.now()));
        let mut call = PendingCommand::new(change, Duration::ZERO);
        let host = self.host(&party(grantor));
        self.poll(host, &mut call).expect("the node takes the change");
        self.mandate_calls.push((host, call));
        self.run();
    }

    /// Under a new id, and with no expiry.
    pub fn mandate_change(
        &mut self,
        grantor: &str,
        revoke: Vec<Revocation>,
        grant: Vec<Mandate>,
    ) -> MandateChange {
        let id = self.rng.random::<u64>().to_string();
        MandateChange { grantor: party(grantor), revoke, grant, id, expires_at: Offset::MAX }
    }

    /// Issues `what`, as in `100 EUR` or `5 BOND as L1`. The owner trusts the issuer from then on.
    pub fn fund(&mut self, owner: &str, what: &str) {
        let instrument = parse(what.split(' ').nth(1).expect("an amount and an instrument"));
        let issuer = self.registry.directory.issuer(&instrument).expect("it is listed").clone();
        let holder = super::account(owner).party;
        self.trust(holder.as_str(), issuer.as_str(), Amount::MAX);
        let name = format!("{issuer}/issue-{}", self.log.len());
        self.submit(&trade(&name, &format!("{issuer} issues {owner} {what}")))
            .expect("it is taken");
        assert_eq!(
            self.outcome(holder.as_str(), &name),
            Some(Outcome::Committed),
            "{owner} is not funded"
        );
    }

    pub fn state(&self, asker: &str, name: &str) -> Result<TradeState, Problem> {
        let asker = party(asker);
        self.ask(&asker, |snapshot| snapshot.status(&asker, &key(name), None))
            .map(|status| status.state)
    }

    /// `None` if the party shows none.
    pub fn outcome(&self, asker: &str, name: &str) -> Option<Outcome> {
        match self.state(asker, name).expect("the node answers") {
            TradeState::Decided(update) => Some(update.outcome),
            _ => None,
        }
    }

    pub fn updates(&self, asker: &str, after: Offset) -> Vec<Update> {
        let asker = party(asker);
        self.ask(&asker, |snapshot| snapshot.updates(&asker, after)).expect("the node answers").0
    }

    /// Every change of the party's instructions that the node has left.
    pub fn changes(&self, asker: &str) -> Vec<InstructionChange> {
        let (asker, wanted) = (
            party(asker),
            Subscription { allegements: false, instructions: true, offers: false, accounts: false },
        );
        let (mut changes, mut after) = (Vec::new(), Offset::ZERO);
        while after < self.now() {
            let news = self
                .ask(&asker, |snapshot| snapshot.news(&asker, after, wanted))
                .expect("the node answers");
            changes.extend(news.instructions);
            after = news.through;
        }
        changes
    }

    /// Lots included, as `witness` has it: the owner or the issuer.
    pub fn balance(&self, owner: &str, instrument: &str, witness: &str) -> u64 {
        let owner = super::account(owner);
        let (instrument, as_issuer) = (Some(parse(instrument)), owner.party != party(witness));
        let holdings = Holdings { party: party(witness), instrument, as_issuer, account: None };
        let balances =
            self.ask(&holdings.party, |snapshot| snapshot.balances(&holdings, snapshot.offset()));
        let balances = balances.expect("the node answers").into_iter();
        let owned = balances.filter(|balance| balance.owner == owner);
        owned.map(|balance| balance.amount + balance.amount_in_lots).sum()
    }
}
