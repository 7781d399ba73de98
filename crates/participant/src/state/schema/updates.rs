//! An update as it is stored. A node writes one for every trade of each of its parties, so an entry
//! leaves out whatever its key or its legs already say, has numbers for names, and has differences
//! for offsets.

use commit::MAX_BATCH_TRADES;
use ledger::{
    Account, Amount, ContractId, ContractRun, EncodedKind, Leg, LegKind, LotName, Memo, Offset,
    Outcome, Party, Posting, TradeId, TradeKey, Update,
};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::Context;
use crate::state::pool::Taken;
use crate::state::schema::{LocalTrade, Lot, Names, Number, Proof, UPDATES};
use crate::state::table::Key;

/// Whose entry it is, and which.
pub type UpdateKey = (Party, UpdatePlace);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdatePlace {
    /// Of the outcome.
    pub offset: Offset,
    /// This is the offset of the request, less one [`Self::STRIDE_US`] for each earlier update that the
    /// party has of the same netting batch. A trade by itself thus pays nothing for batches.
    pub mark: Offset,
}

impl UpdatePlace {
    /// No request waits nearly so long for its outcome.
    const STRIDE_US: u64 = 1 << 40;

    /// Returns the place of a party's first update of a request.
    pub fn first(offset: Offset, requested_at: Offset) -> Self {
        Self { offset, mark: requested_at }
    }

    /// Returns the place of a party's next update of this request, given its `latest` of any.
    pub fn after(self, latest: Option<Self>) -> Self {
        let is_sibling = |it: &Self| Self::first(it.offset, it.requested_at()) == self;
        latest.filter(is_sibling).map_or(self, Self::next)
    }

    fn next(self) -> Self {
        Self::after_wait(self.offset, self.wait_us().wrapping_add(Self::STRIDE_US))
    }

    pub fn requested_at(self) -> Offset {
        Offset(self.offset.0.wrapping_sub(self.wait_us() % Self::STRIDE_US))
    }

    /// Reads the party's updates of one request, from this place on.
    pub fn entries(
        self,
        db: &dyn Read,
        party: &Party,
    ) -> impl Iterator<Item = Result<(Self, StoredUpdate), StoreError>> {
        let places = std::iter::successors(Some(self), |it| Some(it.next())).take(MAX_BATCH_TRADES);
        places.map_while(move |place| {
            let entry = UPDATES.get(db, &(party.clone(), place)).transpose()?;
            Some(entry.map(|entry| (place, entry)))
        })
    }

    /// Finds the one of those that is of this trade.
    pub fn find(
        self,
        db: &dyn Read,
        (party, trade): (&Party, &TradeKey),
        names: &Names,
    ) -> Result<Option<(Self, StoredUpdate)>, StoreError> {
        for found in self.entries(db, party) {
            let (place, entry) = found?;
            if entry.trade_id == trade.id && names.parties.name(entry.submitter)? == trade.submitter
            {
                return Ok(Some((place, entry)));
            }
        }
        Ok(None)
    }

    fn wait_us(self) -> u64 {
        self.offset.0.wrapping_sub(self.mark.0)
    }

    fn after_wait(offset: Offset, wait_us: u64) -> Self {
        Self { offset, mark: Offset(offset.0.wrapping_sub(wait_us)) }
    }
}

/// Of the entries that share an offset, the latest request comes first.
impl Key for UpdatePlace {
    fn write(&self, bytes: &mut Vec<u8>) {
        (self.offset, self.wait_us()).write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Key::read(bytes).map(|(offset, wait_us)| Self::after_wait(offset, wait_us))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StoredUpdate {
    /// The party's entry that was made just before: how much earlier, and its wait.
    previous_us: Option<(u64, u64)>,
    submitter: Number,
    trade_id: TradeId,
    outcome: Outcome,
    legs: Vec<Line>,
    /// A node keeps a commit's proof once, in the entry of the first of its parties.
    pub proof: Option<Proof>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Line {
    /// The leg's place in its request.
    place: u8,
    /// `None` for a transfer by amount between main accounts.
    kind: Option<(EncodedKind, Option<LotName>)>,
    sender: Number,
    receiver: Number,
    instrument: Number,
    amount: Amount,
    memo: Memo,
    moves: Vec<Move>,
}

/// What a leg did to contracts. All of a sender's payments by amount in one request go with the first of them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Move {
    PaidOne(Aged, u64),
    PaidSeveral {
        first: Aged,
        last: Aged,
        count: u64,
        amount: u64,
    },
    Change(Amount),
    Received,
    /// The receiver's lot of the same name, which only an issuer's stolen keys can bring about.
    Displaced(Aged, u64),
    /// The receiver got one contract for this much, and the rest funded its payments in the same request.
    ReceivedRest(Amount),
}

/// A contract's id, with its age at the commit in place of its offset.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Aged(u64, u8, u32);

impl Aged {
    fn of(id: ContractId, at: Offset) -> Self {
        Self(at.0.wrapping_sub(id.offset.0), id.leg, id.serial)
    }

    fn id(self, at: Offset) -> ContractId {
        ContractId { offset: Offset(at.0.wrapping_sub(self.0)), leg: self.1, serial: self.2 }
    }
}

impl Move {
    pub fn paid(Taken { first, last, count, amount }: Taken, at: Offset) -> Self {
        let aged = |id| Aged::of(id, at);
        match count {
            1 => Self::PaidOne(aged(first), amount),
            _ => Self::PaidSeveral { first: aged(first), last: aged(last), count, amount },
        }
    }

    pub fn displaced(lot: &Lot, at: Offset) -> Self {
        Self::Displaced(Aged::of(lot.id, at), lot.amount.get())
    }

    fn posting(self) -> Posting {
        if matches!(self, Self::Received | Self::ReceivedRest(_) | Self::Displaced(..)) {
            Posting::Credit
        } else {
            Posting::Debit
        }
    }
}

impl StoredUpdate {
    /// Takes the legs of which `party` is a stakeholder, and the contracts that it owns or issued.
    pub fn new(
        (party, place): &UpdateKey,
        previous: Option<UpdatePlace>,
        trade: &LocalTrade,
        outcome: Outcome,
        moves: &[(u8, Move)],
        context: &Context,
    ) -> Self {
        let Names { parties, instruments } = &*context.names;
        let legs = trade.legs.iter().filter_map(|(place, leg)| {
            let is_issuer = context.is_issuer(party, &leg.instrument);
            let is_plain =
                leg.kind == LegKind::Transfer && leg.lot.is_none() && leg.sub_accounts.is_empty();
            let moves = moves.iter().filter(|(of, _)| of == place).map(|(_, it)| *it);
            (is_issuer || leg.has_side(party)).then(|| Line {
                place: *place,
                kind: (!is_plain).then(|| (EncodedKind::of(leg), leg.lot.clone())),
                sender: parties.number(&leg.sender),
                receiver: parties.number(&leg.receiver),
                instrument: instruments.number(&leg.instrument),
                amount: leg.amount,
                memo: leg.memo.clone(),
                moves: moves.filter(|it| is_issuer || leg.side(it.posting()) == party).collect(),
            })
        });
        Self {
            previous_us: previous
                .map(|it| (place.offset.0.wrapping_sub(it.offset.0), it.wait_us())),
            submitter: parties.number(&trade.key.submitter),
            trade_id: trade.key.id.clone(),
            outcome,
            legs: legs.collect(),
            proof: None,
        }
    }

    pub fn omit_legs(&mut self) {
        self.legs.clear();
    }

    /// The place of the party's entry that was made just before this one, which is at `own`.
    pub fn previous(&self, own: UpdatePlace) -> Option<UpdatePlace> {
        let (age_us, wait_us) = self.previous_us?;
        Some(UpdatePlace::after_wait(Offset(own.offset.0.wrapping_sub(age_us)), wait_us))
    }

    /// Where each of its legs is in the trade.
    pub fn places(&self) -> Vec<u8> {
        self.legs.iter().map(|line| line.place).collect()
    }

    pub fn to_update(&self, place: UpdatePlace, names: &Names) -> Result<Update, StoreError> {
        let party = |number| names.parties.name(number);
        let mut update = Update {
            offset: place.offset,
            requested_at: place.requested_at(),
            submitter: party(self.submitter)?,
            trade_id: self.trade_id.clone(),
            outcome: self.outcome,
            legs: Vec::with_capacity(self.legs.len()),
            consumed: Vec::new(),
            created: Vec::new(),
            is_pruned: false,
        };
        for line in &self.legs {
            let (kind, lot) = line.kind.clone().unwrap_or((EncodedKind::Transfer, None));
            let (kind, sub_accounts) = kind.into_parts();
            let (sender, receiver) = (party(line.sender)?, party(line.receiver)?);
            let instrument = names.instruments.name(line.instrument)?;
            let (amount, memo) = (line.amount, line.memo.clone());
            let leg = Leg { kind, sender, receiver, instrument, amount, lot, memo, sub_accounts };
            for moved in &line.moves {
                let damaged =
                    || StoreError::Damaged("an update moves what its leg does not".into());
                let account = leg.account(moved.posting()).ok_or_else(damaged)?;
                spell_out(*moved, account, line.place, &leg, &mut update);
            }
            update.legs.push(leg);
        }
        Ok(update)
    }
}

fn spell_out(moved: Move, account: Account, place: u8, leg: &Leg, update: &mut Update) {
    let offset = update.offset;
    let new = |serial| ContractId { offset, leg: place, serial };
    let run = |first, last, count, amount, lot| {
        let (owner, instrument) = account.into();
        ContractRun { owner, instrument, first, last, count, amount, lot }
    };
    match moved {
        Move::PaidOne(it, amount) => {
            update.consumed.push(run(it.id(offset), it.id(offset), 1, amount, leg.lot.clone()));
        }
        Move::PaidSeveral { first, last, count, amount } => {
            update.consumed.push(run(first.id(offset), last.id(offset), count, amount, None));
        }
        Move::Displaced(it, amount) => {
            update.consumed.push(run(it.id(offset), it.id(offset), 1, amount, leg.lot_received()));
        }
        Move::Change(amount) => update.created.push(run(new(1), new(1), 1, amount.get(), None)),
        Move::ReceivedRest(rest) => update.created.push(run(new(0), new(0), 1, rest.get(), None)),
        Move::Received => {
            let count = if let LegKind::Issue { contracts } = leg.kind { contracts } else { 1 };
            let (last, amount) = (new(count.saturating_sub(1)), leg.amount.get());
            update.created.push(run(new(0), last, count.into(), amount, leg.lot_received()));
        }
    }
}
