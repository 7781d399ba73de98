//! An index in memory of the node's matched instructions and coordinations that allow netting.
//!
//! The core reports each change of one, and the scheduler's rescan finds them again after a restart. One that
//! finds no room here settles gross, and is found by another rescan once there is room.

use std::collections::BTreeSet;
use std::time::Duration;

use base::FlatSet;
use hashbrown::HashMap;
use ledger::{Account, Instruction, InstructionState, Obstacle, Offset, Party, Posting, Priority};
use store::{Read, StoreError};

use super::candidates::Candidates;
use super::credits::{Credit, Credits};
use super::saving::{Inflow, Saving};
use crate::Context;
use crate::matching::{MatchState, PRESSING};
use crate::standing::Standing;
use crate::state::schema::{
    INSTRUCTION_RECORDS, INSTRUCTIONS, InstructionKey, InstructionRecord, NETTING_CONSENTS,
    Resource,
};

const MAX_ENTRIES: usize = 1 << 19;
/// Gross settlement has an instruction to itself for this long at first, and after each batch that has not settled it.
const GROSS_FIRST: Duration = Duration::from_secs(1);
/// That time doubles with each release, this many times at most.
const MAX_DOUBLINGS: u32 = 5;
/// One call adds no more than this many entries to the credits, since a whole wave may have one date.
const MAX_FALLING_DUE: usize = 16_384;

/// The book numbers its entries, and never gives a number twice.
pub type Serial = u64;

/// None of its hash maps is ever iterated.
#[derive(Default)]
pub struct Book {
    serials: HashMap<InstructionKey, Serial>,
    entries: HashMap<Serial, Box<Entry>>,
    accounts: HashMap<Account, AccountIndex>,
    dealings: HashMap<(Account, Party), Dealings>,
    pub(super) candidates: Candidates,
    /// The open entries that are not yet among their accounts' credits, by when they will be.
    upcoming: BTreeSet<(Offset, Serial)>,
    next_serial: Serial,
    has_overflowed: bool,
}

pub(super) struct Entry {
    pub case: InstructionKey,
    /// These are all of the trade's sides if the party coordinates, and otherwise itself and its counterparties.
    pub sides: FlatSet<Party>,
    /// These are the confirmers of the trade that the party knows of.
    pub confirmers: commit::Confirmers,
    /// These are the node's other parties among those sides and the coordinator.
    pub neighbours: Vec<Party>,
    pub moves: Vec<Move>,
    pub standing: Standing,
    /// It says whether the party has instructed, and whether it coordinates.
    roles: (bool, bool),
    /// This is the cash that it moves, or else the sum of its amounts.
    size: u64,
    /// It is waiting, and is neither held nor suspended.
    is_open: bool,
    /// This is the place in `moves` of the account in whose waitlist it stands.
    lack: Option<usize>,
    /// The party coordinates, and another side has not released for a gross attempt.
    awaits_other_side: bool,
    is_in_batch: bool,
    /// The agent may hear of it.
    may_be_named: bool,
    /// It counts the releases that the agent has been given.
    pub releases: u32,
    pub rests_until: Offset,
    /// While it is open but not yet among its accounts' credits: when it will be.
    credited_from: Option<Offset>,
    /// It counts how often it has been tried as a link.
    pub tries: u16,
}

/// What one instruction takes from the balance of one account, and adds to it. A lot is no part of a balance.
pub(super) struct Move {
    pub account: Account,
    pub debit: u128,
    pub credit: u128,
    /// Each of these comes with whether it pays in.
    counterparties: FlatSet<(Party, bool)>,
}

impl Move {
    /// The account's move, which begins empty.
    fn among(moves: &mut Vec<Self>, account: Account) -> &mut Self {
        let index = moves.iter().position(|it| it.account == account).unwrap_or_else(|| {
            moves.reserve_exact(1);
            moves.push(Self { account, debit: 0, credit: 0, counterparties: FlatSet::new() });
            moves.len() - 1
        });
        &mut moves[index]
    }
}

#[derive(Default)]
struct AccountIndex {
    entries: usize,
    /// So many of those stand in its waitlist.
    waiting: usize,
    /// So many of those are open and add to the balance.
    receipts: usize,
    /// These are the receipts that are due.
    credits: Credits,
    /// One of its entries has stood in its waitlist.
    is_wanted: bool,
    /// This is what all of its entries take from it.
    debits: u128,
    saving: Saving,
}

/// What one account has open with one counterparty. It is forgotten with the last of those entries.
#[derive(Default)]
struct Dealings {
    entries: usize,
    pays_in: bool,
}

/// What becomes of an instruction in a waitlist, once it is due and the funds would cover it.
pub enum Placing {
    /// It has its turn in the usual order.
    Usual,
    /// It has its turn in the order of those that allow netting.
    Ordered { preferred_from: Offset },
    /// A turn would lead to no attempt. The other side's release will put it back in the waitlist.
    Idle,
}

impl Entry {
    fn new(
        case: &InstructionKey,
        life: &InstructionRecord,
        side: Option<&Instruction>,
        context: &Context,
        now: Offset,
    ) -> Self {
        let (party, mut moves) = (&case.0, Vec::<Move>::new());
        for leg in side.iter().flat_map(|it| &it.legs).filter(|leg| leg.lot.is_none()) {
            let ends = [Posting::Debit, Posting::Credit].map(|it| leg.account_of(party, it));
            // An issuer's leg moves none of its accounts, but its instrument counts all the same.
            if ends == [None, None] {
                Move::among(&mut moves, Account::new(party.clone(), leg.instrument.clone()));
            }
            let [debited, credited] = ends;
            if let Some(account) = debited {
                let of_account = Move::among(&mut moves, account);
                of_account.debit += u128::from(leg.amount);
                of_account.counterparties.insert((leg.receiver.clone(), false));
            }
            if let Some(account) = credited {
                let of_account = Move::among(&mut moves, account);
                of_account.credit += u128::from(leg.amount);
                of_account.counterparties.insert((leg.sender.clone(), true));
            }
        }
        let has_cash = moves.iter().any(|it| context.is_cash(&it.account.instrument));
        let counted =
            moves.iter().filter(|it| !has_cash || context.is_cash(&it.account.instrument));
        let size = counted.map(|it| it.debit + it.credit).sum::<u128>();
        let sides = life.coordinates.clone().unwrap_or_else(|| {
            side.iter().flat_map(|it| it.counterparties()).chain([party]).cloned().collect()
        });
        let others = sides.iter().chain([&case.1.submitter]).filter(|it| *it != party);
        Self {
            case: case.clone(),
            neighbours: others.filter(|it| context.hosts(it)).cloned().collect(),
            sides,
            confirmers: life.needed_members.clone(),
            moves,
            standing: Standing::default(),
            roles: roles_of(life),
            size: size.try_into().unwrap_or(u64::MAX),
            is_open: false,
            lack: None,
            awaits_other_side: false,
            is_in_batch: false,
            may_be_named: false,
            releases: 0,
            credited_from: None,
            tries: 0,
            rests_until: now.plus(GROSS_FIRST),
        }
    }

    /// Whether it could be part of a batch that is made now.
    pub fn is_free(&self, context: &Context, now: Offset) -> bool {
        self.may_be_named
            && self.is_open
            && self.rests_until <= now
            && context.calendar().allows(self.standing.rank.window, now)
    }

    fn rest(&mut self, now: Offset) {
        let doublings = MAX_DOUBLINGS.min(self.releases.saturating_sub(1));
        self.rests_until = now.plus(GROSS_FIRST * (1 << doublings));
    }
}

fn roles_of(life: &InstructionRecord) -> (bool, bool) {
    (life.side.is_some(), life.coordinates.is_some())
}

impl Book {
    /// Whether the book may have to hear of this record. It costs the others no more than this test.
    pub fn concerns(life: &InstructionRecord) -> bool {
        life.control.as_ref().is_some_and(|it| it.controls.netting || it.coordinates_netting)
    }

    /// Brings the entry of a case up to date. `others_are_ready` is as in its assessment.
    pub fn observe(
        &mut self,
        db: &dyn Read,
        context: &Context,
        (case, life): (&InstructionKey, &InstructionRecord),
        others_are_ready: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let mut serial = self.serial(case);
        let is_outdated =
            |it: &mut _| life.state.is_final() || self.entry(*it).roles != roles_of(life);
        if let Some(outdated) = serial.take_if(is_outdated) {
            if life.state == InstructionState::Settled {
                self.note_settled(outdated, now);
            }
            self.remove(outdated);
        }
        let is_pending = life.state == InstructionState::Pending;
        let has_all_roles = life.coordinates.is_some() || case.0 != case.1.submitter;
        if serial.is_none() && is_pending && has_all_roles && life.allows_netting() {
            let side = INSTRUCTIONS.get(db, case)?.flatten();
            serial = self.insert(Entry::new(case, life, side.as_ref(), context, now));
        }
        let Some((serial, entry)) = serial.and_then(|it| Some((it, self.entries.get_mut(&it)?)))
        else {
            return Ok(());
        };

        if std::mem::replace(&mut entry.is_in_batch, life.batch().is_some()) {
            entry.rest(now);
        }
        let before =
            std::mem::replace(&mut entry.standing, Standing::stored(life).with_claim(db, case)?);
        let has_moved = before.rank.window != entry.standing.rank.window;
        entry.awaits_other_side = entry.roles.1 && entry.sides.len() > 1 && !others_are_ready;
        let stops = |it: &Obstacle| it.is_suspension() || matches!(it, Obstacle::Hold(_));
        let lacked = life.lack.as_ref().map(|(resource, _)| resource);
        let is_open = is_pending
            && !life.waiting_for.iter().any(stops)
            && !matches!(lacked, Some(Resource::Lot(..)));
        let is_lacked =
            |it: &Move| matches!(lacked, Some(Resource::Funds(of)) if *of == it.account);
        let lack = entry.moves.iter().position(is_lacked).filter(|_| is_open);
        let is_unanimous = NETTING_CONSENTS.get(db, case)?.is_some_and(|it| it.is_unanimous);
        // It begins afresh as a candidate, since no earlier try could have come to anything.
        if std::mem::replace(&mut entry.may_be_named, is_unanimous) != is_unanimous || has_moved {
            self.set_state(serial, false, None);
        }
        self.set_state(serial, is_open, lack);
        Ok(())
    }

    /// Makes the entry of an open case that has none, as after a restart.
    pub fn recover(
        &mut self,
        db: &dyn Read,
        context: &Context,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.serial(case).is_none()
            && let Some(life) = INSTRUCTION_RECORDS.get(db, case)?
        {
            self.observe(db, context, (case, &life), true, now)?;
        }
        Ok(())
    }

    /// Whether there is room again for the instructions that found none. It says so once.
    pub fn take_wants_rescan(&mut self) -> bool {
        self.entries.len() < MAX_ENTRIES / 2 && std::mem::take(&mut self.has_overflowed)
    }

    pub fn contains(&self, case: &InstructionKey) -> bool {
        self.serials.contains_key(case)
    }

    pub fn has_account_of(&self, resource: &Resource) -> bool {
        resource.account().is_some_and(|it| self.accounts.contains_key(it))
    }

    /// A payment is *preferred* if it is [useful](Self::is_useful), and otherwise once its last chance is near.
    pub fn placing(
        &self,
        db: &dyn Read,
        case: &InstructionKey,
        context: &Context,
        now: Offset,
    ) -> Result<Placing, StoreError> {
        let entry = self.serial(case).map(|it| self.entry(it));
        Ok(match entry.and_then(|it| Some((it, &it.moves[it.lack?]))) {
            None => Placing::Usual,
            Some((entry, _)) if entry.standing.rank.priority == Priority::High => Placing::Usual,
            Some((entry, _)) if entry.awaits_other_side => Placing::Idle,
            Some((entry, lack)) if self.is_useful(entry, lack) => {
                Placing::Ordered { preferred_from: Offset::ZERO }
            }
            Some(_) => {
                let last_chance =
                    MatchState::read(db, case)?.map(|it| it.last_chance(context, now));
                Placing::Ordered { preferred_from: last_chance.unwrap_or(now).minus(PRESSING) }
            }
        })
    }

    /// A payment is useful if its receiver also pays into that account, since the funds may then come back.
    /// It is useful too if it brings in something for which another of the party's instructions has waited.
    fn is_useful(&self, entry: &Entry, payment: &Move) -> bool {
        let comes_back = (payment.counterparties.iter())
            .any(|(other, _)| self.dealings[&(payment.account.clone(), other.clone())].pays_in);
        let frees_another = (entry.moves.iter())
            .any(|it| it.debit < it.credit && self.accounts[&it.account].is_wanted);
        comes_back || frees_another
    }

    /// A waitlist has looked at its funds. This returns until when it is to [save](Saving) them, if it is.
    pub fn on_supply(&mut self, resource: &Resource, supply: u128, now: Offset) -> Option<Offset> {
        let Resource::Funds(account) = resource else { return None };
        let index = self.accounts.get_mut(account)?;
        self.candidates.note_changes(match index.saving.on_supply(supply, now) {
            Inflow::None => 0,
            Inflow::Credit => 1,
            Inflow::Funding => index.waiting,
        });
        let is_in_gridlock = supply < index.debits && index.receipts > 0;
        Some(index.saving.ends_at()).filter(|end| is_in_gridlock && now < *end)
    }

    fn note_settled(&mut self, serial: Serial, now: Offset) {
        let entry = &self.entries[&serial];
        for of_account in &entry.moves {
            let is_useful_payment =
                of_account.credit < of_account.debit && self.is_useful(entry, of_account);
            if let Some(index) = self.accounts.get_mut(&of_account.account) {
                index.saving.on_settlement(is_useful_payment, now);
            }
        }
    }

    /// The entry rests after a release, so that the agent cannot keep it in one batch after another.
    pub(super) fn note_release(&mut self, serial: Serial, now: Offset) {
        if let Some(entry) = self.entries.get_mut(&serial) {
            entry.releases = entry.releases.saturating_add(1);
            entry.rest(now);
        }
    }

    pub(super) fn serial(&self, case: &InstructionKey) -> Option<Serial> {
        self.serials.get(case).copied()
    }

    pub(super) fn entry(&self, serial: Serial) -> &Entry {
        &self.entries[&serial]
    }

    /// The account must be that of an entry's move.
    pub(super) fn credits(&self, account: &Account) -> &Credits {
        &self.accounts[account].credits
    }

    /// Adds the entries that have fallen due to their accounts' credits.
    pub(super) fn pass_to(&mut self, now: Offset) {
        for _ in 0..MAX_FALLING_DUE {
            let Some(&(_, serial)) = self.upcoming.first().filter(|(due, _)| *due <= now) else {
                return;
            };
            self.upcoming.pop_first();
            self.entries.entry(serial).and_modify(|it| it.credited_from = None);
            self.index_credits(serial, Credits::insert);
        }
    }

    /// These credits were proposed as links, or stood in the way of others. It returns whether that was any one's first try.
    pub(super) fn note_tries(&mut self, credits: impl IntoIterator<Item = Serial>) -> bool {
        let mut has_first = false;
        for serial in credits {
            has_first |= self.entry(serial).tries == 0;
            self.index_credits(serial, Credits::remove);
            self.entries.entry(serial).and_modify(|it| it.tries = it.tries.saturating_add(1));
            self.index_credits(serial, Credits::insert);
        }
        has_first
    }

    fn index_credits(&mut self, serial: Serial, change: fn(&mut Credits, Credit)) {
        let entry = &self.entries[&serial];
        for Move { account, debit, credit, .. } in &entry.moves {
            if debit < credit
                && let Some(index) = self.accounts.get_mut(account)
            {
                let credit = Credit { serial, amount: credit - debit, tries: entry.tries };
                change(&mut index.credits, credit);
            }
        }
    }

    fn insert(&mut self, entry: Entry) -> Option<Serial> {
        if self.entries.len() >= MAX_ENTRIES {
            self.has_overflowed = true;
            return None;
        }
        for Move { account, debit, counterparties, .. } in &entry.moves {
            let index = self.accounts.entry(account.clone()).or_default();
            (index.entries, index.debits) = (index.entries + 1, index.debits + debit);
            for (other, pays_in) in counterparties {
                let dealings = self.dealings.entry((account.clone(), other.clone())).or_default();
                dealings.entries += 1;
                dealings.pays_in |= pays_in;
            }
        }
        self.next_serial += 1;
        self.serials.insert(entry.case.clone(), self.next_serial);
        self.entries.insert(self.next_serial, entry.into());
        self.candidates.note_changes(1);
        Some(self.next_serial)
    }

    fn remove(&mut self, serial: Serial) {
        self.set_state(serial, false, None);
        let Some(entry) = self.entries.remove(&serial) else { return };
        self.serials.remove(&entry.case);
        for Move { account, debit, counterparties, .. } in entry.moves {
            for (other, _) in counterparties {
                self.dealings.entry((account.clone(), other)).and_replace_entry_with(|_, it| {
                    (it.entries > 1).then_some(Dealings { entries: it.entries - 1, ..it })
                });
            }
            self.accounts.entry(account).and_replace_entry_with(|_, it| {
                (it.entries > 1).then_some(AccountIndex {
                    entries: it.entries - 1,
                    debits: it.debits - debit,
                    ..it
                })
            });
        }
        self.candidates.note_changes(1);
    }

    /// Keeps the indexes in step with whether an entry is open, and with what it lacks.
    fn set_state(&mut self, serial: Serial, is_open: bool, lack: Option<usize>) {
        let Some(entry) = self.entries.get_mut(&serial) else { return };
        if (entry.is_open, entry.lack) == (is_open, lack) {
            return;
        }
        for (place, Move { account, debit, credit, .. }) in entry.moves.iter().enumerate() {
            let index = self.accounts.get_mut(account).expect("it stays while it has an entry");
            index.waiting += usize::from(lack == Some(place));
            index.is_wanted |= lack == Some(place);
            index.waiting -= usize::from(entry.lack == Some(place));
            index.receipts += usize::from(debit < credit && is_open);
            index.receipts -= usize::from(debit < credit && entry.is_open);
        }
        let due = entry.rests_until.max(entry.standing.rank.window.from);
        match (entry.lack, lack) {
            (None, Some(_)) => self.candidates.insert(serial, entry.size, due),
            (Some(_), None) => self.candidates.remove(serial),
            _ => {}
        }
        entry.lack = lack;
        match (std::mem::replace(&mut entry.is_open, is_open), is_open) {
            (false, true) => {
                entry.credited_from = Some(due);
                self.upcoming.insert((due, serial));
            }
            (true, false) => match entry.credited_from.take() {
                Some(due) => _ = self.upcoming.remove(&(due, serial)),
                None => self.index_credits(serial, Credits::remove),
            },
            _ => {}
        }
    }
}
