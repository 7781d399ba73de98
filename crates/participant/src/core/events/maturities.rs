//! The maturities that governance lists.
//!
//! **Invariant: no instrument matures within [`Maturity::NOTICE`] of when that was listed,** whatever the governors have
//! signed. Every node puts an earlier maturity off to the same offset, even one that is admitted later. Only whoever
//! founds a ledger can waive that, for tests.

use ledger::{Instrument, Maturity, Offset};
use seal::Delta;
use store::StoreError;

use crate::core::Step;
use crate::core::offer::life_cycle::timer;
use crate::state::schema::{
    ERAS, EXPIRIES, FIRST_MATURITY, FOR_TESTS, MATURITIES, REVISED_AT, Timer,
};

impl Step<'_> {
    /// Takes them out of these changes, each with the time that it will have.
    pub(crate) fn take_maturities(
        &mut self,
        deltas: &mut [(Offset, Delta)],
    ) -> Result<Vec<(Instrument, Maturity)>, StoreError> {
        let mut listed = Vec::new();
        for (at, delta) in deltas {
            if delta.is_for_tests
                && ERAS.with_prefix(&self.db, &()).next().transpose()?.is_some_and(|it| it.0 == *at)
            {
                FOR_TESTS.put(&mut self.db, &(), &());
            }
            for (instrument, mut maturity) in std::mem::take(&mut delta.details.maturities) {
                if REVISED_AT.get(&self.db, &())?.is_some_and(|it| it <= *at)
                    && FOR_TESTS.get(&self.db, &())?.is_none()
                {
                    maturity.at = maturity.at.max(self.listed_at(*at)?.plus(Maturity::NOTICE));
                }
                listed.push((instrument, maturity));
            }
        }
        Ok(listed)
    }

    /// The first that an instrument is given stands. Votes go by its row. Its timer has the open instructions looked
    /// at, or one of high priority would go on collecting cash for what can no longer be bought.
    pub(crate) fn list_maturities(
        &mut self,
        listed: Vec<(Instrument, Maturity)>,
        now: Offset,
    ) -> Result<(), StoreError> {
        for (instrument, maturity) in listed {
            let Ok(issuer) = self.context.directory.issuer(&instrument) else { continue };
            if MATURITIES.get(&self.db, &instrument)?.is_none() {
                MATURITIES.insert(&mut self.db, &instrument, &maturity);
                self.context.first_maturity = self.context.first_maturity.min(maturity.at);
                FIRST_MATURITY.put(&mut self.db, &(), &self.context.first_maturity);
                let timer = timer(maturity.at.max(now), &issuer, Timer::Maturity);
                if EXPIRIES.get(&self.db, &timer)?.is_none() {
                    self.set_expiry(timer);
                }
            }
        }
        Ok(())
    }
}
