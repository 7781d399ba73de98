//! Messages as JSON: protobuf's standard mapping, with the definition's own field names.
//!
//! So a 64-bit number is written as a string, which no parser rounds. Either form is read, exactly
//! or not at all, and no field may be given twice. An error names the field at fault and never its
//! value, which could be a memo.

use std::fmt::Display;

use ledger::{Code, Problem};
use prost::Name;
use prost_reflect::{DynamicMessage, Kind, MessageDescriptor};
use serde_json::{Map, Value};
use serde_path_to_error::Track;

use crate::route::DEFINITION;
use crate::transcode::{self, Lists};

/// No field's path is nearly as long, so an error need not repeat more.
const MAX_PATH_CHARS: usize = 100;

/// Says why sound JSON is not the message that it was meant to be.
#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    #[error("it is not a JSON object of fields")]
    NoObject,
    #[error("`{0:.MAX_PATH_CHARS$}` is not one of its fields, or cannot have that value")]
    BadField(String),
    #[error("`{0}` is not a whole number that fits 64 bits")]
    Inexact(String),
    #[error("`{0}` is given twice, once under each of its spellings")]
    Repeated(String),
}

impl From<Mismatch> for Problem {
    fn from(mismatch: Mismatch) -> Self {
        invalid(format!("The request does not fit this call: {mismatch} (see /openapi.json)"))
    }
}

/// As a call's answer would be written.
pub fn to_json<M: Name>(message: &M) -> Vec<u8> {
    transcode::to_json(&descriptor_of::<M>(), &message.encode_to_vec(), Lists::Rows)
        .expect("it is of that type")
}

/// `None` unless it is such a message.
pub fn from_json<M: Name + Default>(json: &[u8]) -> Option<M> {
    read(descriptor_of::<M>(), json).ok()?.transcode_to().ok()
}

/// The same, from the query of a GET.
pub fn from_query<M: Name + Default>(query: &str) -> Option<M> {
    read_query(descriptor_of::<M>(), query).ok()?.transcode_to().ok()
}

/// Reads a message from what [`input::json::parse`] has returned.
pub fn from_value<M: Name + Default>(json: Value) -> Result<M, Mismatch> {
    Ok(read_value(descriptor_of::<M>(), json)?.transcode_to().expect("it is of that type"))
}

fn descriptor_of<M: Name>() -> MessageDescriptor {
    DEFINITION.get_message_by_name(&M::full_name()).expect("it is a message of the API")
}

pub fn read(descriptor: MessageDescriptor, body: &[u8]) -> Result<DynamicMessage, Problem> {
    let text = input::decode(body).map_err(unreadable)?;
    // Each value takes far more memory once it is parsed, so they are counted first.
    if input::json::count_values(&text) > api::MAX_REQUEST_VALUES {
        return Err(invalid("The body has more values than any call takes".to_owned()));
    }
    let json = input::json::parse(if body.is_empty() { "{}" } else { &text });
    Ok(read_value(descriptor, json.map_err(unreadable)?)?)
}

pub fn unreadable(why: impl Display) -> Problem {
    invalid(format!("The body cannot be read: {why}"))
}

/// An unknown field is refused: a misspelt `expires_at` must not pass for none.
fn read_value(descriptor: MessageDescriptor, json: Value) -> Result<DynamicMessage, Mismatch> {
    check_fields(&descriptor, json.as_object().ok_or(Mismatch::NoObject)?, &"")?;
    let mut track = Track::new();
    let tracked = serde_path_to_error::Deserializer::new(json, &mut track);
    DynamicMessage::deserialize(descriptor, tracked).map_err(|error| {
        // The path ends at the object that has an unknown field, so only the error can name it.
        Mismatch::BadField(match error.to_string().strip_prefix("unrecognized field name '") {
            Some(rest) => rest.split('\'').next().unwrap_or_default().to_owned(),
            None => track.path().to_string(),
        })
    })
}

/// The library would take a float for an integer, and let `tradeId` overwrite `trade_id`.
fn check_fields(
    descriptor: &MessageDescriptor,
    object: &Map<String, Value>,
    prefix: &dyn Display,
) -> Result<(), Mismatch> {
    descriptor.fields().try_for_each(|field| {
        let (name, other_name) = (field.name(), field.json_name());
        let path = format_args!("{prefix}{name}");
        match (object.get(name), object.get(other_name).filter(|_| other_name != name)) {
            (None, None) => Ok(()),
            (Some(value), None) | (None, Some(value)) => check_value(&field.kind(), value, &path),
            (Some(_), Some(_)) => Err(Mismatch::Repeated(path.to_string())),
        }
    })
}

fn check_value(kind: &Kind, value: &Value, path: &dyn Display) -> Result<(), Mismatch> {
    match (value, kind) {
        (Value::Number(number), _) if number.is_f64() => Err(Mismatch::Inexact(path.to_string())),
        (Value::Array(items), _) => (items.iter().enumerate()).try_for_each(|(index, item)| {
            check_value(kind, item, &format_args!("{path}[{index}]"))
        }),
        (Value::Object(object), Kind::Message(descriptor)) => {
            check_fields(descriptor, object, &format_args!("{path}."))
        }
        _ => Ok(()),
    }
}

/// `party=bank-a&at.exactly=7` stands for `{"party": "bank-a", "at": {"exactly": 7}}`. A list is
/// given by repeating its name.
pub fn read_query(descriptor: MessageDescriptor, query: &str) -> Result<DynamicMessage, Problem> {
    let mut fields = Map::new();
    for (path, text) in form_urlencoded::parse(query.as_bytes()) {
        set(&mut fields, &descriptor, &path, &text)
            .ok_or_else(|| Mismatch::BadField(path.into()))?;
    }
    Ok(read_value(descriptor, fields.into())?)
}

fn set(
    fields: &mut Map<String, Value>,
    descriptor: &MessageDescriptor,
    path: &str,
    text: &str,
) -> Option<()> {
    if let Some((name, rest)) = path.split_once('.') {
        let kind = descriptor.get_field_by_name(name)?.kind();
        let inner = fields.entry(name).or_insert_with(|| Map::new().into());
        return set(inner.as_object_mut()?, kind.as_message()?, rest, text);
    }
    let field = descriptor.get_field_by_name(path)?;
    let value = match field.kind() {
        Kind::Bool => Value::Bool(text.parse().ok()?),
        // A query makes a space of a `+` that is not escaped, and base64 has no spaces of its own.
        Kind::Bytes => text.replace(' ', "+").into(),
        _ => text.into(),
    };
    if field.is_list() {
        fields.entry(path).or_insert_with(|| Value::Array(Vec::new())).as_array_mut()?.push(value);
        return Some(());
    }
    fields.insert(path.to_owned(), value).is_none().then_some(())
}

fn invalid(what: String) -> Problem {
    Problem::new(Code::InvalidRequest, what)
}

#[cfg(test)]
mod tests {
    use api::v1;

    use super::*;

    fn descriptor(name: &str) -> MessageDescriptor {
        DEFINITION.get_message_by_name(&format!("harbourline.v1.{name}")).unwrap()
    }

    #[test]
    fn the_largest_amount_is_read_in_either_form_and_written_as_a_string() {
        for json in [r#"{"amount": 9223372036854775807}"#, r#"{"amount": "9223372036854775807"}"#] {
            let leg: v1::Leg = from_json(json.as_bytes()).unwrap();
            let written: Value = serde_json::from_slice(&to_json(&leg)).unwrap();
            assert_eq!(written["amount"], "9223372036854775807");
            assert_eq!(written["kind"], "KIND_TRANSFER");
        }
    }

    #[test]
    fn an_error_names_the_field_and_never_its_value() {
        for (json, named) in [
            (r#"{"legs": [{"amount": "canary"}]}"#, "`legs[0].amount`"),
            (r#"{"legs": [{"amount": 1.5}]}"#, "`legs[0].amount`"),
            (r#"{"legs": [{"amount": -1}]}"#, "`legs[0].amount`"),
            (r#"{"legs": [{"kind": "canary"}]}"#, "`legs[0].kind`"),
            (r#"{"expiry": "canary"}"#, "`expiry`"),
            (r#""canary""#, "JSON object"),
            (r#"{} canary"#, "line 1, column 4"),
        ] {
            let problem = read(descriptor("SubmitRequest"), json.as_bytes()).unwrap_err();
            assert_eq!(problem.code, Code::InvalidRequest);
            assert!(problem.message.contains(named), "{json}: {problem}");
            assert!(!problem.message.contains("canary"), "{problem}");
        }
    }

    #[test]
    fn values_are_counted_and_the_text_of_strings_is_not() {
        let commas = ",".repeat(api::MAX_REQUEST_VALUES);
        read(descriptor("Leg"), format!(r#"{{"memo": "\"{commas}"}}"#).as_bytes()).unwrap();
        let problem = read(descriptor("Leg"), format!(r#"["\\"{commas}]"#).as_bytes()).unwrap_err();
        assert!(problem.message.contains("more values"), "{problem}");
    }

    /// It goes by the definition, so that a new field cannot be forgotten.
    #[test]
    fn every_64_bit_field_is_read_exactly_or_refused() {
        let messages = DEFINITION.all_messages();
        let fields = Vec::from_iter(messages.flat_map(|it| Vec::from_iter(it.fields())));
        assert!(!fields.iter().any(|it| matches!(it.kind(), Kind::Float | Kind::Double)));
        let fields = Vec::from_iter(fields.iter().filter(|it| it.kind() == Kind::Uint64));
        assert!(fields.len() > 50);
        for field in fields {
            let read = |number: &str| {
                let value = if field.is_list() { format!("[{number}]") } else { number.to_owned() };
                let json = format!(r#"{{"{}": {value}}}"#, field.json_name());
                read(field.parent_message().clone(), json.as_bytes()).ok()
            };
            let exact = read(r#""9000000000000001""#).unwrap();
            for number in ["9000000000000001.0", "9.000000000000001e15"] {
                assert_eq!(read(number).as_ref(), Some(&exact), "{}", field.full_name());
            }
            for number in ["4503599627370497.5", "18446744073709551616", "1e-400", "-1.0"] {
                assert_eq!(read(number), None, "{}: {number}", field.full_name());
            }
        }
    }

    #[test]
    fn a_field_that_is_given_twice_is_refused_and_named() {
        for (message, json, named) in [
            ("SubmitRequest", r#"{"legs": [{}], "legs": [{}]}"#, "`legs`"),
            ("SubmitRequest", r#"{"legs": [{"amount": 1, "amount": 2}]}"#, "`amount`"),
            ("SubmitRequest", r#"{"trade_id": "a", "tradeId": "b"}"#, "`trade_id`"),
            ("SubmitRequest", r#"{"expiresAt": 7, "expires_at": null}"#, "`expires_at`"),
            (
                "SetMandatesRequest",
                r#"{"grant": [{}, {"total_limit": 5, "totalLimit": 0}]}"#,
                "`grant[1].total_limit`",
            ),
        ] {
            let problem = read(descriptor(message), json.as_bytes()).unwrap_err();
            assert!(problem.message.contains(&format!("{named} is given twice")), "{problem}");
        }
    }

    #[test]
    fn a_page_token_may_be_put_into_a_query_as_it_came() {
        for token in ["+/+/+w==", "%2B%2F%2B%2F%2Bw%3D%3D", "-_-_-w"] {
            let request: v1::ListUpdatesRequest =
                from_query(&format!("page_token={token}")).unwrap();
            assert_eq!(*request.page_token, [0xfb, 0xff, 0xbf, 0xfb]);
        }
    }

    #[test]
    fn a_query_stands_for_the_same_message_as_a_body() {
        let query = "party=bank%2Da&as_issuer=true&at.exactly=7&page_size=2&page_token=AQI%3D";
        let message = read_query(descriptor("ListContractsRequest"), query).unwrap();
        let expected = v1::ListContractsRequest {
            party: "bank-a".into(),
            as_issuer: true,
            at: Some(v1::ReadAt { moment: Some(v1::read_at::Moment::Exactly(7)) }),
            page_size: 2,
            page_token: vec![1, 2].into(),
            ..Default::default()
        };
        assert_eq!(message.transcode_to::<v1::ListContractsRequest>().unwrap(), expected);

        let message = read_query(descriptor("CoordinateRequest"), "sides=a&sides=b").unwrap();
        assert_eq!(message.transcode_to::<v1::CoordinateRequest>().unwrap().sides, ["a", "b"]);

        for bad in [
            "party=a&party=b",
            "colour=red",
            "as_issuer=yes",
            "party.x=1",
            "at=1",
            "at.exactly=1&at.exactly=2",
            "at.exactly=1&at.at_least=2",
            "page_size=1&pageSize=2",
            "at.exactly=4503599627370497.5",
        ] {
            read_query(descriptor("ListContractsRequest"), bad).unwrap_err();
        }
    }
}
