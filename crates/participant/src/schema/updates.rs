//! An update as it is stored. A node writes one for every trade of each of its parties, so an entry
//! leaves out whatever its key or its legs already say: the party's own name, the commit's offset,
//! and whose contracts moved.

use ledger::{
    Amount, ContractId, ContractRun, Instrument, Leg, LegKind, LotName, Memo, Offset, Outcome,
    Party, TradeId, TradeKey, Update,
};
use serde::{Deserialize, Serialize};

use super::Lot;
use crate::pool::Taken;

/// Whose entry it is, the offset of the outcome, and that of the request.
pub type UpdateKey = (Party, Offset, Offset);

/// `None` for the party whose entry it is.
type Other = Option<Party>;

#[derive(Serialize, Deserialize)]
pub struct StoredUpdate {
    /// The two offsets of the party's entry that was made just before.
    pub previous: Option<(Offset, Offset)>,
    submitter: Other,
    trade_id: TradeId,
    outcome: Outcome,
    legs: Vec<Line>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    /// The leg's place in its trade.
    place: u8,
    kind: LegKind,
    sender: Other,
    receiver: Other,
    instrument: Instrument,
    amount: Amount,
    lot: Option<LotName>,
    memo: Memo,
    moves: Vec<Move>,
}

/// What a leg did to contracts. All of a sender's payments by amount go with the first of them.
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

    fn owner(self, leg: &Leg) -> &Party {
        if matches!(self, Self::Received | Self::Displaced(..)) {
            &leg.receiver
        } else {
            &leg.sender
        }
    }
}

impl StoredUpdate {
    /// Takes the legs of which `party` is a stakeholder, and the contracts that it owns or issued.
    pub fn new(
        party: &Party,
        key: &TradeKey,
        outcome: Outcome,
        legs: &[(u8, Leg)],
        moves: &[(u8, Move)],
        is_issuer: impl Fn(&Leg) -> bool,
    ) -> Self {
        let other = |name: &Party| (name != party).then(|| name.clone());
        let legs = legs.iter().filter_map(|(place, leg)| {
            let is_issuer = is_issuer(leg);
            let moves = moves.iter().filter(|(of, _)| of == place).map(|(_, it)| *it);
            (is_issuer || leg.has_side(party)).then(|| Line {
                place: *place,
                kind: leg.kind,
                sender: other(&leg.sender),
                receiver: other(&leg.receiver),
                instrument: leg.instrument.clone(),
                amount: leg.amount,
                lot: leg.lot.clone(),
                memo: leg.memo.clone(),
                moves: moves.filter(|it| is_issuer || it.owner(leg) == party).collect(),
            })
        });
        let (submitter, trade_id) = (other(&key.submitter), key.id.clone());
        Self { previous: None, submitter, trade_id, outcome, legs: legs.collect() }
    }

    /// Where each of its legs is in the trade.
    pub fn places(&self) -> Vec<u8> {
        self.legs.iter().map(|line| line.place).collect()
    }

    /// About what it takes of a disk.
    pub fn rough_bytes(&self) -> usize {
        32 + self.legs.iter().map(|line| 40 + line.memo.as_str().len()).sum::<usize>()
    }

    pub fn into_update(self, (party, offset, requested_at): UpdateKey) -> Update {
        let name = |other: Other| other.unwrap_or_else(|| party.clone());
        let mut update = Update {
            offset,
            requested_at,
            submitter: name(self.submitter),
            trade_id: self.trade_id,
            outcome: self.outcome,
            legs: Vec::with_capacity(self.legs.len()),
            consumed: Vec::new(),
            created: Vec::new(),
            is_pruned: false,
        };
        for line in self.legs {
            let Line { place, kind, instrument, amount, lot, memo, .. } = line;
            let (sender, receiver) = (name(line.sender), name(line.receiver));
            let leg = Leg { kind, sender, receiver, instrument, amount, lot, memo };
            line.moves.into_iter().for_each(|it| spell_out(it, place, &leg, &mut update));
            update.legs.push(leg);
        }
        update
    }
}

fn spell_out(moved: Move, place: u8, leg: &Leg, update: &mut Update) {
    let offset = update.offset;
    let new = |serial| ContractId { offset, leg: place, serial };
    let run = |first, last, count, amount, lot| {
        let (owner, instrument) = (moved.owner(leg).clone(), leg.instrument.clone());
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
        Move::Received => {
            let count = if let LegKind::Issue { contracts } = leg.kind { contracts } else { 1 };
            let (last, amount) = (new(count.saturating_sub(1)), leg.amount.get());
            update.created.push(run(new(0), last, count.into(), amount, leg.lot_received()));
        }
    }
}
