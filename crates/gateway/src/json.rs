//! Messages as JSON: protobuf's standard mapping, with the definition's own field names.
//!
//! So a 64-bit number is written as a string, which no parser rounds. Either form is read. An
//! error names the field at fault and never its value, which could be a memo.

use ledger::{Code, Problem};
use prost::Name;
use prost_reflect::{DynamicMessage, Kind, MessageDescriptor, SerializeOptions};
use serde_json::{Map, Value};
use serde_path_to_error::Track;

use crate::route::DEFINITION;

/// No field's path is nearly as long, so an error need not repeat more.
const MAX_PATH_CHARS: usize = 100;

/// As a call's answer would be written.
pub fn to_json<M: Name>(message: &M) -> Vec<u8> {
    let mut dynamic = DynamicMessage::new(descriptor_of::<M>());
    dynamic.transcode_from(message).expect("it is of that type");
    write(&dynamic)
}

/// `None` unless it is such a message.
pub fn from_json<M: Name + Default>(json: &[u8]) -> Option<M> {
    read(descriptor_of::<M>(), json).ok()?.transcode_to().ok()
}

/// The same, from the query of a GET.
pub fn from_query<M: Name + Default>(query: &str) -> Option<M> {
    read_query(descriptor_of::<M>(), query).ok()?.transcode_to().ok()
}

fn descriptor_of<M: Name>() -> MessageDescriptor {
    DEFINITION.get_message_by_name(&M::full_name()).expect("it is a message of the API")
}

/// Every field is written, even if it is zero or empty, but for a message that is absent.
pub fn write(message: &DynamicMessage) -> Vec<u8> {
    let options = SerializeOptions::new().use_proto_field_name(true).skip_default_fields(false);
    let mut serializer = serde_json::Serializer::new(Vec::new());
    message.serialize_with_options(&mut serializer, &options).expect("every message has a form");
    serializer.into_inner()
}

/// An unknown field is refused: a misspelt `expires_at` must not pass for none.
pub fn read(descriptor: MessageDescriptor, json: &[u8]) -> Result<DynamicMessage, Problem> {
    let json = if json.is_empty() { b"{}" } else { json };
    let (mut parser, mut track) = (serde_json::Deserializer::from_slice(json), Track::new());
    let tracked = serde_path_to_error::Deserializer::new(&mut parser, &mut track);
    let message = DynamicMessage::deserialize(descriptor, tracked);
    message.and_then(|message| parser.end().map(|()| message)).map_err(|error| {
        // The path ends at the object that has an unknown field, so only the error can name it.
        if let Some(rest) = error.to_string().strip_prefix("unrecognized field name '") {
            return bad_field(rest.split('\'').next().unwrap_or_default());
        }
        if error.is_data() {
            return bad_field(&track.path().to_string());
        }
        let (line, column) = (error.line(), error.column());
        invalid(format!("The body is not JSON, at line {line}, column {column}"))
    })
}

/// Each value takes far more memory once it is parsed, so a request's are counted first.
pub fn check_size(json: &[u8]) -> Result<(), Problem> {
    let (mut values, mut is_in_string, mut is_escaped) = (0, false, false);
    for byte in json {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            b',' | b'[' | b'{' if !is_in_string => values += 1,
            _ => {}
        }
    }
    if values > api::MAX_REQUEST_VALUES {
        return Err(invalid("The body has more values than any call takes".to_owned()));
    }
    Ok(())
}

/// `party=bank-a&at.exactly=7` stands for `{"party": "bank-a", "at": {"exactly": 7}}`. A list is
/// given by repeating its name.
pub fn read_query(descriptor: MessageDescriptor, query: &str) -> Result<DynamicMessage, Problem> {
    let mut fields = Map::new();
    for (path, text) in form_urlencoded::parse(query.as_bytes()) {
        set(&mut fields, &descriptor, &path, &text).ok_or_else(|| bad_field(&path))?;
    }
    read(descriptor, Value::Object(fields).to_string().as_bytes())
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
    let value =
        if field.kind() == Kind::Bool { Value::Bool(text.parse().ok()?) } else { text.into() };
    if field.is_list() {
        fields.entry(path).or_insert_with(|| Value::Array(Vec::new())).as_array_mut()?.push(value);
        return Some(());
    }
    fields.insert(path.to_owned(), value).is_none().then_some(())
}

fn bad_field(path: &str) -> Problem {
    if path == "." {
        return invalid("The body is not a JSON object of this call's fields".to_owned());
    }
    invalid(format!(
        "`{path:.MAX_PATH_CHARS$}` is not a field of this call, or cannot have that value \
         (see /openapi.json)"
    ))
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
            let leg = read(descriptor("Leg"), json.as_bytes()).unwrap();
            let written: Value = serde_json::from_slice(&write(&leg)).unwrap();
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
        check_size(format!(r#"{{"memo": "\"{commas}"}}"#).as_bytes()).unwrap();
        check_size(format!(r#"["\\"{commas}]"#).as_bytes()).unwrap_err();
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

        for bad in ["party=a&party=b", "colour=red", "as_issuer=yes", "party.x=1", "at=1"] {
            read_query(descriptor("ListContractsRequest"), bad).unwrap_err();
        }
    }
}
