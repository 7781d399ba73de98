//! JSON that has one meaning, whoever reads it.
//!
//! Parsers differ on a key that an object has twice, and most of them round a number that has a
//! point or an exponent. Here such a key is refused, and a number is an integer only if its digits
//! say exactly that.

use std::fmt;

use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::map::Entry;
use serde_json::{Map, Number, Value};

/// No key of ours is nearly as long, so an error need not repeat more.
const MAX_KEY_CHARS: usize = 100;

/// It says where the text is at fault, and quotes no value, since one could be a memo.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("it is not JSON, at line {line}, column {column}")]
    Syntax { line: usize, column: usize },
    #[error("`{key:.MAX_KEY_CHARS$}` is given twice, at line {line}, column {column}")]
    RepeatedKey { key: String, line: usize, column: usize },
}

/// A whole number that fits 64 bits becomes that integer, also if it is written as `70.00` or `7e1`.
/// Any other number becomes a float, which must never be taken for an integer: it may have been
/// rounded to one.
pub fn parse(text: &str) -> Result<Value, Error> {
    let mut parser = serde_json::Deserializer::from_str(text);
    let mut reader = Reader { numerals: Numerals(text), repeated: None };
    let value = (&mut reader).deserialize(&mut parser);
    value.and_then(|value| parser.end().map(|()| value)).map_err(|error| {
        let (line, column) = (error.line(), error.column());
        match reader.repeated {
            Some(key) => Error::RepeatedKey { key, line, column },
            None => Error::Syntax { line, column },
        }
    })
}

struct Reader<'a> {
    /// The parser hands over a number only after rounding it, so its digits are taken from here.
    numerals: Numerals<'a>,
    repeated: Option<String>,
}

impl Reader<'_> {
    fn number(&mut self, parsed: impl Into<Value>) -> Value {
        self.numerals.next().and_then(integer).map_or_else(|| parsed.into(), Value::Number)
    }
}

impl<'de> DeserializeSeed<'de> for &mut Reader<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<Value, D::Error> {
        parser.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Reader<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(self.number(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(self.number(value))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(self.number(value))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let mut list = Vec::new();
        while let Some(item) = items.next_element_seed(&mut *self)? {
            list.push(item);
        }
        Ok(Value::Array(list))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let mut object = Map::new();
        while let Some(key) = entries.next_key::<String>()? {
            match object.entry(key) {
                Entry::Vacant(entry) => entry.insert(entries.next_value_seed(&mut *self)?),
                Entry::Occupied(entry) => {
                    self.repeated = Some(entry.key().clone());
                    return Err(de::Error::custom("a key is repeated"));
                }
            };
        }
        Ok(Value::Object(object))
    }
}

/// Yields each number of a JSON text as it is written. The text must be sound up to that number.
struct Numerals<'a>(&'a str);

impl<'a> Iterator for Numerals<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let (start, _) =
            outside_strings(self.0).find(|(_, it)| matches!(it, b'-' | b'0'..=b'9'))?;
        let onward = &self.0[start..];
        self.0 =
            onward.trim_start_matches(|it| matches!(it, '0'..='9' | '-' | '+' | '.' | 'e' | 'E'));
        Some(&onward[..onward.len() - self.0.len()])
    }
}

/// Counts about how many values a text has, without the memory that parsing them takes.
pub fn count_values(text: &str) -> usize {
    outside_strings(text).filter(|(_, byte)| matches!(byte, b',' | b'[' | b'{')).count()
}

/// Yields each byte that no string holds, with its position.
fn outside_strings(text: &str) -> impl Iterator<Item = (usize, u8)> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    text.bytes().enumerate().filter(move |(_, byte)| {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            _ => return !is_in_string,
        }
        false
    })
}

/// Returns the value of a JSON numeral, if that is whole and fits 64 bits.
fn integer(numeral: &str) -> Option<Number> {
    let (mantissa, exponent) = numeral.split_once(['e', 'E']).unwrap_or((numeral, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let significant = digits.trim_end_matches('0');
    if matches!(significant, "" | "-") {
        return Some(0.into());
    }
    let shift = whole.len() as i64 - significant.len() as i64;
    let zeros = u32::try_from(exponent.parse::<i64>().ok()?.checked_add(shift)?).ok()?;
    Number::from_i128(significant.parse::<i128>().ok()?.checked_mul(10_i128.checked_pow(zeros)?)?)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_whole_number_is_read_exactly_however_it_is_written() {
        for (text, expected) in [
            ("9000000000000001.0", json!(9_000_000_000_000_001_u64)),
            ("1234567890123456789.00", json!(1_234_567_890_123_456_789_u64)),
            ("1.8446744073709551615E+19", json!(u64::MAX)),
            ("-9223372036854775808.0", json!(i64::MIN)),
            ("700e-1", json!(70)),
            ("0.007e4", json!(70)),
            ("-0.0", json!(0)),
            ("0e99999999999999999999", json!(0)),
        ] {
            assert_eq!(parse(text), Ok(expected), "{text}");
        }
    }

    #[test]
    fn no_other_number_is_rounded_to_an_integer() {
        for text in [
            "4503599627370497.5",
            "1.00000000000000000000000000000000000000000001",
            "18446744073709551616",
            "1e-400",
            "1e40",
            "7e-1",
        ] {
            assert!(parse(text).unwrap().is_f64(), "{text}");
        }
    }

    #[test]
    fn digits_in_strings_and_keys_are_not_taken_for_numbers() {
        let text = r#"{"1": "é 2.0 \" 3\\", "-4": [5, true, 6.0, null, 0.5, {"e7": -8e1}]}"#;
        let expected = json!({"1": "é 2.0 \" 3\\", "-4": [5, true, 6, null, 0.5, {"e7": -80}]});
        assert_eq!(parse(text), Ok(expected));
    }

    #[test]
    fn a_repeated_key_is_refused_at_any_depth_and_told_from_bad_syntax() {
        let repeated = |column| Err(Error::RepeatedKey { key: "a".into(), line: 1, column });
        assert_eq!(parse(r#"{"a":1,"a":1}"#), repeated(10));
        assert_eq!(parse(r#"[{"b":{"a":null,"\u0061":2}}]"#), repeated(24));
        parse(r#"[{"a":{"a":1}},{"a":2}]"#).unwrap();
        assert_eq!(parse("{}\n{}"), Err(Error::Syntax { line: 2, column: 1 }));
        assert!(matches!(parse(&"[".repeat(100_000)), Err(Error::Syntax { .. })));
    }
}
