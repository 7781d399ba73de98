//! Writes elements on one line, with every text escaped and within its type's limits.

use std::borrow::Cow;
use std::fmt::Display;

use ledger::Offset;

use crate::directory::{Asset, Holder};
use crate::read::{QuantityForm, Reason, is_xml_char};

/// The issuer of the proprietary ids, which are the directory's names.
pub const ISSUER: &str = "Harbourline";

#[derive(Default)]
pub struct Xml {
    pub text: String,
    /// An amount that ISO's types cannot hold, and that is missing from the text.
    pub unfit: Option<String>,
}

pub fn time(offset: Offset) -> impl Display {
    let micros = i64::try_from(offset.0).unwrap_or(i64::MAX);
    jiff::Timestamp::from_microsecond(micros).unwrap_or(jiff::Timestamp::MAX)
}

/// An id that is too long keeps its start, and ends with a hash that keeps it apart from others.
fn shortened(id: &str, most: usize) -> Cow<'_, str> {
    if id.chars().count() <= most {
        return id.into();
    }
    let start = String::from_iter(id.chars().take(most - 17));
    format!("{start}~{:.16}", blake3::hash(id.as_bytes()).to_hex().as_str()).into()
}

/// The number, if it has no more than 18 digits, of which no more than `places` follow the point.
pub fn decimal(asset: &Asset, units: u128, places: usize) -> Option<String> {
    let text = asset.decimals.format(units.try_into().ok()?);
    let fits = |it: &&str| {
        let (whole, fraction) = it.split_once('.').unwrap_or((it, ""));
        fraction.len() <= places && whole.len() + fraction.len() <= 18
    };
    let trimmed =
        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { &text };
    [&text, trimmed].into_iter().find(fits).map(str::to_owned)
}

impl Xml {
    fn open(&mut self, path: &str) {
        path.split('/').for_each(|name| self.text.extend(["<", name, ">"]));
    }

    fn close(&mut self, path: &str) {
        path.rsplit('/').for_each(|name| self.text.extend(["</", name, ">"]));
    }

    pub fn group(&mut self, path: &str, content: impl FnOnce(&mut Self)) {
        self.open(path);
        content(self);
        self.close(path);
    }

    pub fn leaf(&mut self, path: &str, value: impl Display) {
        self.open(path);
        for letter in quick_xml::escape::escape(value.to_string()).chars() {
            match letter {
                '\n' => self.text += "&#10;",
                '\r' => self.text += "&#13;",
                _ if is_xml_char(letter) => self.text.push(letter),
                _ => self.text.push(char::REPLACEMENT_CHARACTER),
            }
        }
        self.close(path);
    }

    pub fn append(&mut self, other: &Self) {
        self.text += &other.text;
        self.unfit = self.unfit.take().or_else(|| other.unfit.clone());
    }

    pub fn id(&mut self, path: &str, id: &str) {
        self.leaf(path, shortened(id, 35));
    }

    /// Free text is cut to its limit, and is left out if there is none.
    pub fn narrative(&mut self, path: &str, text: &str, most: usize) {
        if !text.is_empty() {
            self.leaf(path, format_args!("{text:.most$}"));
        }
    }

    pub fn reasons(&mut self, path: &str, reasons: &[Reason]) {
        self.group(path, |x| {
            if reasons.is_empty() {
                x.leaf("NoSpcfdRsn", "NORE");
            }
            for reason in reasons {
                x.group("Rsn", |x| {
                    x.leaf("Cd/Cd", reason.code);
                    x.narrative("AddtlRsnInf", &reason.text, 210);
                });
            }
        });
    }

    pub fn security(&mut self, asset: &Asset) {
        let name = asset.instrument.as_str();
        let is_like_isin = matches!(name.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', middle @ .., b'0'..=b'9']
            if middle.len() == 9 && middle.iter().all(|it| matches!(it, b'A'..=b'Z' | b'0'..=b'9')));
        match asset.isin.as_ref().map(|it| it.as_str()).or(is_like_isin.then_some(name)) {
            Some(isin) => self.leaf("FinInstrmId/ISIN", isin),
            None => self.group("FinInstrmId/OthrId", |x| {
                x.id("Id", name);
                x.leaf("Tp/Prtry", ISSUER);
            }),
        }
    }

    /// A quantity with too many digits for its form is given as token units, which have room for any.
    pub fn quantity(
        &mut self,
        path: &str,
        asset: &Asset,
        form: QuantityForm,
        units: impl Into<u128>,
    ) {
        let units = units.into();
        let (name, places) =
            if form == QuantityForm::Units { ("Unit", 17) } else { ("FaceAmt", 5) };
        self.group(path, |x| match decimal(asset, units, places) {
            Some(number) => x.leaf(name, number),
            None => x.leaf("DgtlTknUnit", asset.decimals.format(units.cast_signed())),
        });
    }

    /// Writes `Amt`, and then its sign in an element with the name `sign`.
    pub fn money(&mut self, currency: &Asset, units: impl Into<u128>, sign: &str, is_credit: bool) {
        self.amount("Amt", currency, units);
        self.leaf(sign, if is_credit { "CRDT" } else { "DBIT" });
    }

    pub fn amount(&mut self, name: &str, currency: &Asset, units: impl Into<u128>) {
        let units = units.into();
        match decimal(currency, units, 5).filter(|_| currency.is_currency()) {
            Some(number) => self.in_currency(name, currency, &number),
            None => {
                let number = currency.decimals.format(units.cast_signed());
                self.unfit = Some(format!("{number} {}", currency.instrument))
            }
        }
    }

    pub fn in_currency(&mut self, name: &str, currency: &Asset, number: &str) {
        let code = currency.instrument.as_str();
        self.text.extend(["<", name, " Ccy=\"", code, "\">", number, "</", name, ">"]);
    }

    pub fn party(&mut self, holder: &Holder) {
        match holder.bic.as_ref().filter(|_| !holder.needs_name) {
            Some(bic) => self.leaf("AnyBIC", bic),
            None => self.group("PrtryId", |x| {
                x.id("Id", holder.party.as_str());
                x.leaf("Issr", ISSUER);
            }),
        }
    }

    pub fn movement(&mut self, delivers: bool, is_against_payment: bool) {
        self.leaf("SctiesMvmntTp", if delivers { "DELI" } else { "RECE" });
        self.leaf("Pmt", if is_against_payment { "APMT" } else { "FREE" });
    }

    pub fn account(&mut self, holder: &Holder) {
        self.id("SfkpgAcct/Id", &holder.account_id(35));
    }

    pub fn cash_account(&mut self, holder: &Holder, currency: &Asset) {
        self.group("Acct", |x| {
            x.leaf("Id/Othr/Id", shortened(&holder.account_id(34), 34));
            x.leaf("Ccy", &currency.instrument);
        });
    }

    pub fn parties(&mut self, delivers: bool, own: &Holder, other: &Holder) {
        let sides = if delivers { [own, other] } else { [other, own] };
        for (path, holder) in ["DlvrgSttlmPties/Pty1", "RcvgSttlmPties/Pty1"].into_iter().zip(sides)
        {
            self.group(path, |x| {
                x.group("Id", |x| x.party(holder));
                x.account(holder);
            });
        }
    }

    pub fn page(&mut self, path: &str, number: u32, is_last: bool) {
        self.group(path, |x| {
            x.leaf("PgNb", number);
            x.leaf("LastPgInd", is_last);
        });
    }
}
