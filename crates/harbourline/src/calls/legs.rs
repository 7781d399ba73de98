//! Legs, written as short sentences or as JSON.

use std::io::Read;
use std::path::{Path, PathBuf};

use api::v1;
use ledger::{Code, Leg, Problem};
use serde::Deserialize;

use super::{amount, memo};

const GRAMMAR: &str = "A leg reads 'AMOUNT INSTRUMENT from PARTY to PARTY [lot NAME] [memo TEXT]'";

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Legs {
    /// Each in quotes: 'AMOUNT INSTRUMENT from PARTY to PARTY [lot NAME] [memo TEXT]'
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
        Leg::transfer(sender.parse()?, receiver.parse()?, instrument.parse()?, amount(units)?);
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

/// The same fields that `--json` prints for a leg.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonLeg {
    #[serde(default)]
    kind: JsonKind,
    sender: String,
    receiver: String,
    instrument: String,
    amount: serde_json::Number,
    lot: Option<String>,
    contracts: Option<u32>,
    #[serde(default)]
    memo: String,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "lowercase")]
enum JsonKind {
    #[default]
    Transfer,
    Issue,
    Redeem,
}

fn from_json(text: &str) -> Result<Vec<Leg>, Problem> {
    let legs: Vec<JsonLeg> = serde_json::from_str(text).map_err(|error| {
        // The error itself may quote a value, and that may be a memo.
        let (line, column) = (error.line(), error.column());
        let what = format!(
            "The file is not a JSON list of legs, at line {line}, column {column}. Each leg has \
             sender, receiver, instrument and amount, and perhaps lot, memo, kind and contracts"
        );
        Problem::new(Code::InvalidRequest, what)
    })?;
    let convert = |leg: JsonLeg| {
        let kind = match leg.kind {
            JsonKind::Transfer => v1::leg::Kind::Transfer,
            JsonKind::Issue => v1::leg::Kind::Issue,
            JsonKind::Redeem => v1::leg::Kind::Redeem,
        };
        Leg::try_from(v1::Leg {
            kind: kind.into(),
            sender: leg.sender,
            receiver: leg.receiver,
            instrument: leg.instrument,
            amount: amount(&leg.amount.to_string())?.get(),
            lot: leg.lot.unwrap_or_default(),
            contracts: leg.contracts.unwrap_or_default(),
            memo: leg.memo,
        })
    };
    legs.into_iter().map(convert).collect()
}

fn read(file: &Path) -> Result<String, Problem> {
    let mut text = String::new();
    let read = match file.to_str() {
        Some("-") => std::io::stdin().read_to_string(&mut text),
        _ => std::fs::File::open(file).and_then(|mut file| file.read_to_string(&mut text)),
    };
    read.map(|_| text).map_err(|error| {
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
