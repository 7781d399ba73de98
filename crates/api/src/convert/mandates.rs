//! Mandates and their revocation.

use ledger::{
    Amount, Code, Instrument, Mandate, MandateStatus, MandateTerms, MandateUsage, Offset, Problem,
    Revocation, Right, Rights,
};

use crate::v1;

fn names(instruments: &[Instrument]) -> Vec<String> {
    instruments.iter().map(Instrument::to_string).collect()
}

fn instruments(names: &[String]) -> Result<Vec<Instrument>, Problem> {
    names.iter().map(|name| name.parse()).collect()
}

fn right_number(right: Right) -> i32 {
    i32::from(match right {
        Right::Receive => v1::mandate::Right::Receive,
        Right::Send => v1::mandate::Right::Send,
        Right::Issue => v1::mandate::Right::Issue,
        Right::Redeem => v1::mandate::Right::Redeem,
    })
}

fn rights(numbers: &[i32]) -> Result<Rights, Problem> {
    if numbers.is_empty() {
        return Ok(Rights::TRANSFER);
    }
    let right = |number: &i32| Right::ALL.into_iter().find(|it| right_number(*it) == *number);
    let rights: Option<Rights> = numbers.iter().map(right).collect();
    rights.ok_or_else(|| Problem::new(Code::InvalidRequest, "A mandate names an unknown right"))
}

impl From<Mandate> for v1::Mandate {
    fn from(Mandate { grantee, instruments, terms }: Mandate) -> Self {
        Self {
            grantee: grantee.to_string(),
            instruments: names(&instruments),
            limit: terms.limit.get(),
            expires_at: terms.expires_at.0,
            rights: terms.rights.iter().map(right_number).collect(),
            total_limit: terms.total_limit.map_or(0, Amount::get),
            used: None,
            frozen: false,
        }
    }
}

impl TryFrom<v1::Mandate> for Mandate {
    type Error = Problem;

    fn try_from(mandate: v1::Mandate) -> Result<Self, Problem> {
        let total_limit = Some(mandate.total_limit).filter(|it| *it != 0);
        Ok(Self {
            grantee: mandate.grantee.parse()?,
            instruments: instruments(&mandate.instruments)?,
            terms: MandateTerms {
                rights: rights(&mandate.rights)?,
                limit: Amount::new(mandate.limit)?,
                total_limit: total_limit.map(Amount::new).transpose()?,
                expires_at: Offset(mandate.expires_at),
            },
        })
    }
}

impl From<MandateStatus> for v1::Mandate {
    fn from(MandateStatus { mandate, used, is_frozen }: MandateStatus) -> Self {
        let used = used.map(|MandateUsage { sent, received }| v1::MandateUsage { sent, received });
        Self { used, frozen: is_frozen, ..mandate.into() }
    }
}

impl TryFrom<v1::Mandate> for MandateStatus {
    type Error = Problem;

    fn try_from(mandate: v1::Mandate) -> Result<Self, Problem> {
        let used = mandate.used.map(|it| MandateUsage { sent: it.sent, received: it.received });
        Ok(Self { is_frozen: mandate.frozen, mandate: mandate.try_into()?, used })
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
