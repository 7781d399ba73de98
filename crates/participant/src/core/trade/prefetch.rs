//! The rows that the core will probably read for a message. A row that is missing here costs only time.

use ledger::{Instruction, Party, TradeKey};
use seal::Authority;
use store::{Prefetched, Read, StoreError};

use crate::state::schema::{
    ALLEGEMENTS, ALLEGERS, CONTRIBUTIONS, CONTRIBUTORS, DROPPED_UNTIL, HOLDINGS,
    INSTRUCTION_RECORDS, INSTRUCTIONS, LocalTrade, REFUSALS, Role, TRADES, WITHDRAWALS,
};
use crate::state::table::{Key, Row, Table};
use crate::{Context, Notice};

pub struct Prefetch<'a> {
    pub db: &'a dyn Read,
    pub context: &'a Context,
    pub rows: Prefetched,
}

type Fetched = Result<(), StoreError>;

impl Prefetch<'_> {
    pub fn for_request(&mut self, trade @ LocalTrade { key, .. }: &LocalTrade) -> Fetched {
        self.fetch(TRADES, key)?;
        for party in trade.hosted_parties(self.context) {
            self.fetch(INSTRUCTION_RECORDS, &(party, key.clone()))?;
        }
        if trade.authority == Authority::Instructions {
            self.fetch(CONTRIBUTORS, key)?;
            for party in trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]) {
                self.fetch(WITHDRAWALS, &(party.clone(), key.clone()))?;
            }
        }
        Ok(())
    }

    pub fn for_outcome(&mut self, trade: &LocalTrade) -> Fetched {
        if trade.authority == Authority::Instructions {
            for party in trade.hosted_parties(self.context) {
                let case = (party, trade.key.clone());
                self.fetch(INSTRUCTION_RECORDS, &case)?;
                self.fetch(ALLEGERS, &case)?;
            }
        }
        Ok(())
    }

    pub fn for_notice(&mut self, notice: &Notice) -> Fetched {
        match notice {
            Notice::Instruction { instruction, .. }
            | Notice::ControlledInstruction { instruction, .. } => {
                self.fetch(TRADES, &instruction.key)?;
                self.funds(instruction)?;
                self.case(&instruction.party, &instruction.key)
            }
            Notice::Turn { party, key, .. } => self.case(party, key),
            Notice::Coordination { coordination, .. }
            | Notice::NettingCoordination { coordination, .. } => {
                let key = &coordination.key;
                self.fetch(REFUSALS, &((key.submitter.clone(), key.clone()), Role::Submitter))?;
                self.contributions(key, &coordination.sides)?;
                self.coordination(key)
            }
            Notice::Allegement { from, key, to, .. } => {
                let context = self.context;
                for party in
                    to.keys().chain([from]).take(ledger::MAX_SIDES).filter(|it| context.hosts(it))
                {
                    self.fetch(ALLEGEMENTS, &((party.clone(), key.clone()), from.clone()))?;
                    self.case(party, key)?;
                }
                self.fetch(TRADES, key)
            }
            Notice::Contribution(side) => self.coordination(&side.key),
            _ => Ok(()),
        }
    }

    fn coordination(&mut self, key: &TradeKey) -> Fetched {
        self.fetch(TRADES, key)?;
        self.fetch(CONTRIBUTORS, key)?;
        self.case(&key.submitter, key)
    }

    /// It fetches what an assessment of the party's instruction reads.
    fn case(&mut self, party: &Party, key: &TradeKey) -> Fetched {
        let case = (party.clone(), key.clone());
        self.fetch(ALLEGERS, &case)?;
        let life = INSTRUCTION_RECORDS.prefetch(self.db, &case, &mut self.rows)?();
        self.contributions(key, life.iter().flat_map(|it| it.coordinates.iter().flatten()))?;
        let side = INSTRUCTIONS.prefetch(self.db, &case, &mut self.rows)?();
        side.flatten().map_or(Ok(()), |side| self.funds(&side))
    }

    fn contributions<'p>(
        &mut self,
        key: &TradeKey,
        sides: impl IntoIterator<Item = &'p Party>,
    ) -> Fetched {
        for side in sides.into_iter().take(ledger::MAX_SIDES) {
            self.fetch(CONTRIBUTIONS, &(key.clone(), side.clone()))?;
            if let Some(host) = self.context.directory.parties.get(side) {
                self.fetch(DROPPED_UNTIL, &host)?;
            }
        }
        Ok(())
    }

    fn funds(&mut self, Instruction { party, legs, .. }: &Instruction) -> Fetched {
        let mut sent = legs.iter().filter(|leg| leg.sender == *party);
        sent.try_for_each(|leg| self.fetch(HOLDINGS, &(party.clone(), leg.instrument.clone())))
    }

    fn fetch<K: Key, V: Row>(&mut self, table: Table<K, V>, key: &K) -> Fetched {
        table.prefetch(self.db, key, &mut self.rows).map(drop)
    }
}
