//! Granting, revoking and listing mandates, by optimistic concurrency control.
//!
//! **Invariant:** a change is sequenced only if it was made from a snapshot that has all of its
//! grantor's earlier changes. Its once-tag names the last change in the snapshot, and of all that
//! name the same, the sequencer takes one. So "revoke all", which is spelt out here to go to just
//! the issuers concerned, means all that are on file at its own place in the log.

use std::collections::BTreeMap;

use ledger::{
    Code, Instrument, MAX_MANDATE_CHANGES, Mandate, MandateStatus, MandateUsage, Offset, Party,
    Problem, Revocation,
};
use serde::Serialize;
use stream::{MemberId, OnceTag, Submission};

use super::{Answer, Desk, Withdrawal, check_size};
use crate::notice::{Notice, count_changes};
use crate::schema::{
    Budget, Direction, LAST_MANDATE_CHANGE, MANDATE_CHANGES, MANDATES, UNTOLD_REVOCATIONS,
};

/// One call's changes. The revocations apply first.
pub struct MandateChange {
    pub grantor: Party,
    pub revoke: Vec<Revocation>,
    pub grant: Vec<Mandate>,
    /// The same changes under the same id take effect once.
    pub id: String,
    /// Zero leaves it to the node.
    pub expires_at: Offset,
}

impl Desk<'_> {
    /// Send it only if [`Desk::mandates_changed_at`] does not have the change yet, at the same desk.
    /// Each issuer's node is told of the changes to its own instruments, and of no others. This node
    /// reads them from its copies, and has a share even if it is empty, to bring the tag back.
    pub fn change_mandates(&self, change: &MandateChange) -> Answer<Submission> {
        Ok(self.change_or_withdrawal(change)?.whole)
    }

    /// The same, and if the change only revokes, its alternative for this node alone.
    pub(crate) fn change_or_withdrawal(&self, change: &MandateChange) -> Answer<Withdrawal> {
        let MandateChange { grantor, revoke, grant, expires_at, .. } = change;
        self.check_hosts(grantor)?;
        let (mut spelt_out, mut changes) = (Vec::new(), count_changes(&[], grant));
        for revocation in revoke {
            let revocation = self.spell_out(grantor, revocation)?;
            changes += revocation.instruments.len().max(1);
            spelt_out.push(revocation);
            if changes > MAX_MANDATE_CHANGES {
                break;
            }
        }
        if changes <= MAX_MANDATE_CHANGES {
            spelt_out.extend(self.untold_revocations(grantor, grant)?);
            changes = count_changes(&spelt_out, grant);
        }
        if changes > MAX_MANDATE_CHANGES {
            let what = "One call changes at most 10,000 pairs of grantee and instrument";
            return Err(Problem::new(Code::TooLarge, what).into());
        }
        let mut shares = BTreeMap::<MemberId, (Vec<Revocation>, Vec<Mandate>)>::new();
        shares.entry(self.context.me()).or_default();
        for Revocation { grantee, instruments } in &spelt_out {
            for (host, instruments) in self.split_by_host(grantee, instruments)? {
                let share = Revocation { grantee: grantee.clone(), instruments };
                shares.entry(host).or_default().0.push(share);
            }
        }
        for Mandate { grantee, instruments, terms } in grant {
            if instruments.is_empty() || terms.rights.is_empty() || terms.expires_at <= self.offset
            {
                let what = "A mandate needs a right, an instrument, and an expiry in the future";
                return Err(Problem::new(Code::InvalidRequest, what).into());
            }
            for (host, instruments) in self.split_by_host(grantee, instruments)? {
                let share = Mandate { grantee: grantee.clone(), instruments, terms: *terms };
                shares.entry(host).or_default().1.push(share);
            }
        }

        let tag = self.receipt_tag(change);
        let notices = shares.into_iter().map(|(host, (revoke, grant))| {
            (host, Notice::Mandates { grantor: grantor.clone(), revoke, grant, tag })
        });
        let subject = self.next_mandate_change(grantor)?;
        // A replica refuses a grant that has lapsed, and then no copy from its twin may take effect.
        let expires_at = grant.iter().map(|it| it.terms.expires_at).fold(*expires_at, Offset::min);
        let submission = self.notices(notices, &subject, expires_at)?;
        let whole = check_size(submission.with_copies_for(self.context.me()))?;
        if !grant.is_empty() {
            return Ok(Withdrawal { whole, alone: None });
        }
        let alone = Notice::RevokedAlone { grantor: grantor.clone(), revoke: spelt_out, tag };
        self.withdrawal(whole, alone)
    }

    /// The subject of every change that is made from this snapshot.
    pub(super) fn next_mandate_change(&self, grantor: &Party) -> Answer<impl Serialize + use<>> {
        Ok(("mandates after", grantor.clone(), self.last_mandate_change(grantor)?))
    }

    /// Those that an issuer's node must hear before these grants, or it would not start their totals afresh.
    fn untold_revocations(&self, grantor: &Party, grant: &[Mandate]) -> Answer<Vec<Revocation>> {
        let (directory, mut untold) = (&self.context.directory, Vec::new());
        for Mandate { grantee, instruments, .. } in grant {
            for instrument in instruments {
                let host = directory.host(directory.issuer(instrument)?)?;
                let key = (grantor.clone(), grantee.clone(), instrument.clone());
                if UNTOLD_REVOCATIONS.get(self.db, &(host, key))?.is_some() {
                    let (grantee, instruments) = (grantee.clone(), vec![instrument.clone()]);
                    untold.push(Revocation { grantee, instruments });
                }
            }
        }
        Ok(untold)
    }

    fn spell_out(&self, grantor: &Party, revocation: &Revocation) -> Answer<Revocation> {
        let mut revocation = revocation.clone();
        if revocation.instruments.is_empty() {
            let on_file = self.mandates(grantor, Some(&revocation.grantee))?;
            revocation
                .instruments
                .extend(on_file.into_iter().flat_map(|it| it.mandate.instruments));
        }
        Ok(revocation)
    }

    /// When the change took effect, if it has.
    pub fn mandates_changed_at(&self, change: &MandateChange) -> Answer<Option<Offset>> {
        Ok(MANDATE_CHANGES.get(self.db, &self.receipt_tag(change))?)
    }

    pub(crate) fn last_mandate_change(&self, grantor: &Party) -> Answer<Offset> {
        Ok(LAST_MANDATE_CHANGE.get(self.db, grantor)?.unwrap_or_default())
    }

    fn receipt_tag(
        &self,
        MandateChange { grantor, revoke, grant, id, .. }: &MandateChange,
    ) -> OnceTag {
        self.once_tag(&("mandates", grantor, id, revoke, grant))
    }

    /// Those that have not been revoked or expired.
    pub fn mandates(&self, grantor: &Party, grantee: Option<&Party>) -> Answer<Vec<MandateStatus>> {
        self.check_hosts(grantor)?;
        let rows: Vec<_> = match grantee {
            Some(grantee) => {
                self.context.directory.host(grantee)?;
                MANDATES.with_prefix(self.db, &(grantor.clone(), grantee.clone())).collect()
            }
            None => MANDATES.with_prefix(self.db, grantor).collect(),
        };
        let mut grouped = BTreeMap::<_, Vec<Instrument>>::new();
        for row in rows {
            let (key, terms) = row?;
            if terms.expires_at > self.offset {
                let budget = terms.total_limit.map(|_| Budget::read(self.db, &key)).transpose()?;
                let used = budget.map(|it| MandateUsage {
                    sent: it.spent[Direction::Sent as usize].committed,
                    received: it.spent[Direction::Received as usize].committed,
                });
                let (_, grantee, instrument) = key;
                grouped.entry((grantee, terms, used)).or_default().push(instrument);
            }
        }
        let status = |((grantee, terms, used), instruments)| MandateStatus {
            mandate: Mandate { grantee, instruments, terms },
            used,
        };
        Ok(grouped.into_iter().map(status).collect())
    }

    /// These instruments, by the node that hosts their issuer.
    fn split_by_host(
        &self,
        grantee: &Party,
        instruments: &[Instrument],
    ) -> Result<BTreeMap<MemberId, Vec<Instrument>>, Problem> {
        let directory = &self.context.directory;
        directory.host(grantee)?;
        let mut shares = BTreeMap::<MemberId, Vec<Instrument>>::new();
        for instrument in instruments {
            let issuers_host = directory.host(directory.issuer(instrument)?)?;
            shares.entry(issuers_host).or_default().push(instrument.clone());
        }
        Ok(shares)
    }
}
