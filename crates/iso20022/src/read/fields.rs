//! The fields that several messages share.

use std::fmt;

use jiff::civil::Date;
use ledger::{Amount, Decimals, OfferDirection, Offset, Priority, Reference};
use serde::{Deserialize, Serialize};

use super::Reason;
use super::tree::Element;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartyId {
    Bic(String),
    /// A proprietary id, which is the party's name in the directory.
    Name(String),
    /// A party's name or number, which is its main account; a full name; or a sub-account's own name.
    Account(String),
    /// It is always the main account.
    CashAccount(String),
}

impl fmt::Display for PartyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bic(it) => write!(f, "the BIC {it}"),
            Self::Name(it) => write!(f, "the PrtryId {it}"),
            Self::Account(it) | Self::CashAccount(it) => write!(f, "the account {it}"),
        }
    }
}

#[derive(Debug, PartialEq)]
pub enum SecurityId {
    Isin(String),
    Name(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum QuantityForm {
    Units,
    FaceAmount,
}

#[derive(Debug, PartialEq)]
pub struct Quantity {
    pub form: QuantityForm,
    pub value: Decimal,
}

/// The digits of an `xs:decimal` without a sign, with at least one on each side of the point.
#[derive(Debug, PartialEq)]
pub struct Decimal(String);

impl Decimal {
    pub(super) fn read(parent: &Element, path: &str, code: &'static str) -> Result<Self, Reason> {
        let text = need(parent, path, code, Element::token)?;
        let digits = text.strip_prefix('+').unwrap_or(text);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        if digits.peek().is_none() || !digits.all(|it| it.is_ascii_digit()) {
            let why = format!("{path} must be digits with at most a decimal point, and is {text}");
            return Err(Reason::new(code, why));
        }
        Ok(Self(format!("0{}.{}0", whole.trim_start_matches('0'), fraction.trim_end_matches('0'))))
    }

    pub(super) fn is_zero(&self) -> bool {
        self.0 == "0.0"
    }

    /// Converts it exactly, or says why it cannot.
    pub fn units(&self, decimals: Decimals) -> Result<Amount, String> {
        let point = Some(input::number::DecimalMark::Point);
        let units =
            input::number::units(&self.0, decimals.get(), point).map_err(|it| it.to_string())?;
        Amount::new(units).map_err(|_| "It is zero, or too large".into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum When {
    On(Date),
    At(Offset),
    /// It is due at once, and matches only an offer without a date.
    Undated,
}

impl When {
    /// ISO's one code for a date is `WISS`, when issued, which means something else. So this is a proprietary one.
    pub const UNDATED_CODE: &str = "ASAP";
}

pub(super) fn unsupported(code: &'static str, path: &str) -> Reason {
    Reason::new(code, format!("{path} is not supported"))
}

/// If the sender has taken another branch of a choice on the way, the reason names that one.
pub(super) fn need<'a, T>(
    parent: &'a Element,
    path: &str,
    code: &'static str,
    read: impl Fn(&'a Element, &str) -> Option<T>,
) -> Result<T, Reason> {
    read(parent, path).ok_or_else(|| {
        let deepest = path.rmatch_indices('/').find_map(|(end, _)| parent.at(&path[..end]));
        let instead = deepest.and_then(|it| match &it.children[..] {
            [only] => Some(format!(", and {} is not supported in its place", only.name)),
            _ => None,
        });
        Reason::new(
            code,
            format!("{}/{path} is missing{}", parent.name, instead.unwrap_or_default()),
        )
    })
}

pub(super) fn reference(parent: &Element, path: &str) -> Result<Reference, Reason> {
    let text = need(parent, path, "REFE", Element::text)?;
    let reference = text.parse().ok().filter(|_| text.chars().count() <= 35);
    reference.ok_or_else(|| Reason::new("REFE", format!("{path} has 1 to 35 characters")))
}

pub(super) fn flag(parent: &Element, path: &str) -> Result<Option<bool>, Reason> {
    if parent.at(path).is_none() {
        return Ok(None);
    }
    match need(parent, &format!("{path}/Ind"), "OTHR", Element::token)? {
        "true" | "1" => Ok(Some(true)),
        "false" | "0" => Ok(Some(false)),
        _ => Err(Reason::new("OTHR", format!("{path}/Ind is true or false"))),
    }
}

pub(super) fn hold(parent: &Element) -> Result<Option<bool>, Reason> {
    for reason in parent.at("HldInd").iter().flat_map(|it| it.all("Rsn")) {
        reason.allow("Cd", "Cd", &["PTYH"]);
        reason.pass_over("AddtlInf");
    }
    flag(parent, "HldInd")
}

pub(super) fn priority(parent: &Element) -> Result<Option<Priority>, Reason> {
    if parent.at("Prty").is_none() {
        return Ok(None);
    }
    match need(parent, "Prty/Nmrc", "OTHR", Element::token)?.parse::<u16>() {
        Ok(1..=3) => Ok(Some(Priority::High)),
        Ok(4) => Ok(Some(Priority::Normal)),
        Ok(5..=9999) => Ok(Some(Priority::Low)),
        _ => Err(Reason::new("OTHR", "Prty/Nmrc is from 0001 to 9999")),
    }
}

/// The direction, and whether it is against payment.
pub(super) fn movement(parent: &Element) -> Result<(OfferDirection, bool), Reason> {
    let direction = match parent.token("SctiesMvmntTp") {
        Some("DELI") => OfferDirection::Deliver,
        Some("RECE") => OfferDirection::Receive,
        _ => return Err(Reason::new("OTHR", "SctiesMvmntTp is DELI or RECE")),
    };
    match parent.token("Pmt") {
        Some(payment @ ("APMT" | "FREE")) => Ok((direction, payment == "APMT")),
        _ => Err(Reason::new("OTHR", "Pmt is APMT or FREE")),
    }
}

pub(super) fn security(parent: &Element) -> Result<SecurityId, Reason> {
    let id = need(parent, "FinInstrmId", "DSEC", Element::at)?;
    id.pass_over("Desc");
    if let Some(isin) = id.token("ISIN") {
        id.pass_over("OthrId");
        return Ok(SecurityId::Isin(isin.into()));
    }
    let name = id.at("OthrId").inspect(|it| it.pass_over("Tp")).and_then(|it| it.token("Id"));
    let name = name.ok_or_else(|| Reason::new("DSEC", "FinInstrmId needs ISIN or OthrId"))?;
    Ok(SecurityId::Name(name.into()))
}

pub(super) fn quantity(parent: &Element) -> Result<Quantity, Reason> {
    let (form, path) = match parent.at("SttlmQty/Qty/FaceAmt") {
        Some(_) => (QuantityForm::FaceAmount, "SttlmQty/Qty/FaceAmt"),
        None => (QuantityForm::Units, "SttlmQty/Qty/Unit"),
    };
    Ok(Quantity { form, value: Decimal::read(parent, path, "DQUA")? })
}

/// A date's zone is passed over, since the date names a business day. A time needs its zone.
pub(super) fn when(parent: &Element, path: &str, code: &'static str) -> Result<When, Reason> {
    if let Some(time) = parent.token(&format!("{path}/DtTm")) {
        let micros = time.parse().ok().map(jiff::Timestamp::as_microsecond);
        let offset = micros.and_then(|it| it.try_into().ok()).filter(|it| *it > 0).map(Offset);
        let why =
            || format!("{path}/DtTm must be a time with its zone, such as 2027-03-01T09:00:00Z");
        return offset.map(When::At).ok_or_else(|| Reason::new(code, why()));
    }
    let text = need(parent, &format!("{path}/Dt"), code, Element::token)?;
    let is_zone = |it: &str| matches!(it.as_bytes(), [] | [b'Z'] | [b'+' | b'-', _, _, b':', _, _]);
    let date = leading_date(text).filter(|_| is_zone(&text[10..]));
    let why = || format!("{path}/Dt must be a date such as 2027-03-01, and is {text}");
    date.map(When::On).ok_or_else(|| Reason::new(code, why()))
}

pub(super) fn leading_date(text: &str) -> Option<Date> {
    let day = text.get(..10)?;
    day.parse().ok().filter(|it: &Date| it.year() > 1970 && it.to_string() == day)
}

/// The ids of an element that has a party's `Id`.
pub(super) fn party(element: &Element) -> Vec<PartyId> {
    element.pass_over("LEI AltrnId PrcgDt PrcgId AddtlInf");
    element.at("Id/PrtryId").inspect(|it| it.pass_over("Issr SchmeNm"));
    let bic = element.token("Id/AnyBIC").map(|it| PartyId::Bic(it.into()));
    let name = element.token("Id/PrtryId/Id").map(|it| PartyId::Name(it.into()));
    [name, account(element), bic].into_iter().flatten().collect()
}

fn account(parent: &Element) -> Option<PartyId> {
    let account = parent.at("SfkpgAcct")?;
    account.pass_over("Nm");
    Some(PartyId::Account(account.token("Id")?.into()))
}

pub(super) fn owner(parent: &Element) -> Vec<PartyId> {
    account(parent).into_iter().chain(parent.at("AcctOwnr").into_iter().flat_map(party)).collect()
}
