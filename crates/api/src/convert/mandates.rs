//! Mandates and their revocation.

use ledger::{Amount, Instrument, Mandate, MandateTerms, Offset, Problem, Revocation};

use crate::v1;

fn names(instruments: &[Instrument]) -> Vec<String> {
    instruments.iter().map(Instrument::to_string).collect()
}

fn instruments(names: &[String]) -> Result<Vec<Instrument>, Problem> {
    names.iter().map(|name| name.parse()).collect()
}

impl From<Mandate> for v1::Mandate {
    fn from(mandate: Mandate) -> Self {
        Self {
            grantee: mandate.grantee.to_string(),
            instruments: names(&mandate.instruments),
            limit: mandate.terms.limit.get(),
            expires_at: mandate.terms.expires_at.0,
        }
    }
}

impl TryFrom<v1::Mandate> for Mandate {
    type Error = Problem;

    fn try_from(mandate: v1::Mandate) -> Result<Self, Problem> {
        let (limit, expires_at) = (Amount::new(mandate.limit)?, Offset(mandate.expires_at));
        Ok(Self {
            grantee: mandate.grantee.parse()?,
            instruments: instruments(&mandate.instruments)?,
            terms: MandateTerms { limit, expires_at },
        })
    }
}

impl From<Revocation> for v1::Revocation {
    fn from(revocation: Revocation) -> Self {
        Self {
            grantee: revocation.grantee.to_string(),
            instruments: names(&revocation.instruments),
        }
    }
}

impl TryFrom<v1::Revocation> for Revocation {
    type Error = Problem;

    fn try_from(revocation: v1::Revocation) -> Result<Self, Problem> {
        Ok(Self {
            grantee: revocation.grantee.parse()?,
            instruments: instruments(&revocation.instruments)?,
        })
    }
}
