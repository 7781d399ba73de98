//! Legs, written as short sentences or as JSON.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

use api::v1;
use ledger::{Code, Leg, Problem};
use serde::Deserialize;
use serde_json::Value;

use super::{amount, memo};

const GRAMMAR: &str = "A leg reads 'AMOUNT INSTRUMENT from PARTY to PARTY [lot NAME] [memo TEXT]'";

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Legs {
    /// Each in quotes: 'AMOUNT INSTRUMENT from PARTY to PARTY [lot NAME] [memo TEXT]'. PARTY/SUB names a sub-account
    #[arg(value_name = "LEG", value_parser = sentence)]
    legs: Vec<Leg>,
    /// Read the legs from a JSON list, or from standard input if FILE is -. Each has sender,
    /// receiver, instrument and amount, and perhaps lot, memo, kind and contracts
    #[arg(long, short)]
    file: Option<PathBuf>,
}

impl Legs {
    pub fn read(self) -> Result<Vec<Leg>, Problem> {
        self.file.map_or(Ok(self.legs), |file| from_json(&read(&file)?))
    }
}

fn sentence(text: &str) -> Result<Leg, Problem> {
    // Six words come first, any of which could be a name like `memo`.
    let mut rest = text;
    let mut word = || {
        let trimmed = rest.trim_start();
        let (word, after) = trimmed.split_once(char::is_whitespace).unwrap_or((trimmed, ""));
        rest = after;
        word
    };
    let [units, instrument, "from", sender, "to", receiver] = std::array::from_fn(|_| word())
    else {
        return Err(Problem::new(Code::InvalidRequest, GRAMMAR));
    };
    let mut leg =
        Leg::between(sender.parse()?, receiver.parse()?, instrument.parse()?, amount(units)?);
    let mut keyword = word();
    if keyword == "lot" {
        leg.lot = Some(word().parse()?);
        keyword = word();
    }
    match keyword {
        "" => Ok(leg),
        "memo" => Ok(Leg { memo: memo(rest)?, ..leg }),
        _ => Err(Problem::new(Code::InvalidRequest, GRAMMAR)),
    }
}

/// A leg may be written as `--json` prints it, or as the API does.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonLeg {
    kind: Option<String>,
    sender: String,
    receiver: String,
    instrument: String,
    amount: Value,
    lot: Option<String>,
    contracts: Option<u32>,
    memo: Option<String>,
}

fn from_json(text: &str) -> Result<Vec<Leg>, Problem> {
    let json = input::json::parse(text).map_err(no_legs)?;
    let Value::Array(legs) = json else { return Err(no_legs("it does not begin with `[`")) };
    let convert = |(json, number): (Value, usize)| {
        // The parser's own error may quote a value, and that may be a memo.
        let unfit = || no_legs(format_args!("leg {number} lacks a field, or has a bad one"));
        let leg = Some(json).filter(Value::is_object).and_then(|it| JsonLeg::deserialize(it).ok());
        let leg = leg.ok_or_else(unfit)?;
        let kind = match leg.kind.as_deref() {
            None | Some("transfer") => v1::leg::Kind::Transfer,
            Some("issue") => v1::leg::Kind::Issue,
            Some("redeem") => v1::leg::Kind::Redeem,
            Some(name) => v1::leg::Kind::from_str_name(name).ok_or_else(unfit)?,
        };
        let units = leg.amount.as_str().map_or_else(|| leg.amount.to_string(), str::to_owned);
        Leg::try_from(v1::Leg {
            kind: kind.into(),
            sender: leg.sender,
            receiver: leg.receiver,
            instrument: leg.instrument,
            amount: amount(&units)?.get(),
            lot: leg.lot.unwrap_or_default(),
            contracts: leg.contracts.unwrap_or_default(),
            memo: leg.memo.unwrap_or_default(),
        })
    };
    legs.into_iter().zip(1..).map(convert).collect()
}

fn no_legs(why: impl Display) -> Problem {
    let what = format!(
        "The file is not a JSON list of legs: {why}. Each leg has sender, receiver, instrument and \
         amount, and perhaps lot, memo, kind and contracts"
    );
    Problem::new(Code::InvalidRequest, what)
}

fn read(file: &Path) -> Result<String, Problem> {
    let text = match file.to_str() {
        Some("-") => input::read_all(io::stdin()),
        _ => input::read_text(file),
    };
    text.map_err(|error| {
        Problem::new(Code::InvalidRequest, format!("Cannot read {}: {error}", file.display()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calls::render;

    #[test]
    fn a_leg_that_was_printed_as_json_reads_back_the_same() {
        let leg = sentence("1_000 XS0001 from memo to lot lot L17@2 memo two  words").unwrap();
        assert_eq!((leg.amount.get(), leg.sender.as_str()), (1000, "memo"));
        assert_eq!(leg.memo.as_str(), "two  words");
        assert_eq!(from_json(&format!("[{}]", render::leg_json(&leg))), Ok(vec![leg]));
    }

    #[test]
    fn a_leg_that_the_api_has_written_reads_back_the_same() {
        let transfer = sentence("9223372036854775807 EUR from a to b").unwrap();
        let issue = Leg { kind: ledger::LegKind::Issue { contracts: 3 }, ..transfer.clone() };
        for leg in [transfer, issue] {
            let json = String::from_utf8(json_api::to_json(&v1::Leg::from(leg.clone()))).unwrap();
            assert_eq!(from_json(&format!("[{json}]")), Ok(vec![leg]));
        }
    }

    #[test]
    fn an_amount_in_a_file_is_read_exactly_or_refused() {
        let read = |amount: &str| {
            let names = r#""sender": "a", "receiver": "b", "instrument": "EUR""#;
            let legs = from_json(&format!(r#"[{{{names}, "amount": {amount}}}]"#));
            legs.map(|legs| legs[0].amount.get()).map_err(|problem| problem.code)
        };
        assert_eq!(read("9000000000000001.00"), Ok(9_000_000_000_000_001));
        assert_eq!(read("4503599627370497.5"), Err(Code::InvalidAmount));
        assert_eq!(read(r#""1.000""#), Err(Code::InvalidAmount));
        assert_eq!(read(r#"1, "amount": 2"#), Err(Code::InvalidRequest));
    }

    #[test]
    fn a_bad_sentence_gets_the_code_of_what_is_wrong() {
        for (text, code) in [
            ("5 EUR from a", Code::InvalidRequest),
            ("5 EUR to a from b", Code::InvalidRequest),
            ("5 EUR from a to b please", Code::InvalidRequest),
            ("5 EUR from a to b lot", Code::InvalidName),
            ("0 EUR from a to b", Code::InvalidAmount),
            ("9.50 EUR from a to b", Code::InvalidAmount),
            ("99999999999999999999 EUR from a to b", Code::InvalidAmount),
        ] {
            assert_eq!(sentence(text).unwrap_err().code, code, "{text}");
        }
    }
}
