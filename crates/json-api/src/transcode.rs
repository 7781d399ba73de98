//! Writes an encoded message as JSON, with no tree of values in between.
//!
//! In rows, the text is just what `prost_reflect` would write, which takes several times as long.

use std::collections::HashMap;
use std::mem::swap;
use std::ops::Range;
use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use prost::encoding::{WireType, decode_key, decode_varint};
use prost_reflect::{FieldDescriptor, Kind, MessageDescriptor};

use crate::route::DEFINITION;

static LAYOUTS: LazyLock<HashMap<String, Vec<Field>>> = LazyLock::new(|| {
    DEFINITION.all_messages().map(|it| (it.full_name().to_owned(), layout(&it))).collect()
});

/// How the lists of messages at the top of an answer are written.
#[derive(Clone, Copy, PartialEq)]
pub enum Lists {
    /// Each is an array of objects, as protobuf's standard mapping has it.
    Rows,
    /// Each is an object with an array for each field, and no number is quoted. Python reads a long
    /// listing in less than half the time so.
    Columns,
}

/// What the definition says of a field, looked up once.
struct Field {
    number: u32,
    /// The quoted name and a colon.
    key: String,
    form: Form,
    is_list: bool,
    may_be_absent: bool,
}

enum Form {
    Bool,
    Uint32,
    Uint64,
    Enum(HashMap<u64, String>),
    String,
    Bytes,
    Message(Vec<Field>),
}

/// A value on the wire is either a number or some bytes. The default stands for one that was left out.
#[derive(Clone, Copy, Default)]
struct Value<'a> {
    number: u64,
    bytes: &'a [u8],
}

/// Every field is written, even if it is zero or empty, but for one that can be absent and is.
/// Returns `None` unless the bytes are such a message.
pub fn to_json(descriptor: &MessageDescriptor, encoded: &[u8], lists: Lists) -> Option<Vec<u8>> {
    let mut writer =
        Writer { json: Vec::with_capacity(4 * encoded.len()), stack: Vec::new(), lists };
    writer.message(LAYOUTS.get(descriptor.full_name())?, encoded)?;
    Some(writer.json)
}

/// The fields are in the order of their numbers. No message of the API contains itself.
fn layout(message: &MessageDescriptor) -> Vec<Field> {
    let describe = |field: FieldDescriptor| Field {
        number: field.number(),
        key: format!("\"{}\":", field.name()),
        is_list: field.is_list(),
        may_be_absent: field.supports_presence(),
        form: match field.kind() {
            Kind::Bool => Form::Bool,
            Kind::Uint32 => Form::Uint32,
            Kind::Uint64 => Form::Uint64,
            Kind::String => Form::String,
            Kind::Bytes => Form::Bytes,
            Kind::Enum(all) => Form::Enum(
                all.values().map(|it| (it.number() as u64, it.name().to_owned())).collect(),
            ),
            Kind::Message(inner) if !field.is_map() => Form::Message(layout(&inner)),
            _ => panic!("{} has a type that `Form` lacks", field.full_name()),
        },
    };
    message.fields().map(describe).collect()
}

struct Writer<'a> {
    lists: Lists,
    json: Vec<u8>,
    /// Holds the values of each message that is being written, each with its field's index.
    stack: Vec<(usize, Value<'a>)>,
}

impl<'a> Writer<'a> {
    fn message(&mut self, fields: &[Field], encoded: &'a [u8]) -> Option<()> {
        let is_outermost = self.stack.is_empty();
        self.json.push(b'{');
        self.each_field(fields, encoded, |this, index, places| {
            let field = &fields[index];
            if places.is_empty() && field.may_be_absent {
                return Some(());
            }
            this.json.extend(field.key.as_bytes());
            match &field.form {
                Form::Message(inner)
                    if this.lists == Lists::Columns && field.is_list && is_outermost =>
                {
                    let rows = Vec::from_iter(this.stack[places].iter().map(|it| it.1.bytes));
                    this.columns(inner, &rows)?;
                }
                _ => this.field(field, places)?,
            }
            this.json.push(b',');
            Some(())
        })?;
        self.close(b'}');
        Some(())
    }

    /// Visits every field in order, with the places of its values on the stack.
    fn each_field(
        &mut self,
        fields: &[Field],
        encoded: &'a [u8],
        mut visit: impl FnMut(&mut Self, usize, Range<usize>) -> Option<()>,
    ) -> Option<()> {
        let base = self.stack.len();
        self.push_values(fields, encoded)?;
        self.stack[base..].sort_by_key(|(index, _)| *index);
        let mut next = base;
        for index in 0..fields.len() {
            let count = self.stack[next..].iter().take_while(|it| it.0 == index).count();
            visit(self, index, next..next + count)?;
            next += count;
        }
        self.stack.truncate(base);
        Some(())
    }

    fn field(&mut self, field: &Field, places: Range<usize>) -> Option<()> {
        if field.is_list {
            self.json.push(b'[');
            for place in places {
                self.value(&field.form, self.stack[place].1)?;
                self.json.push(b',');
            }
            self.close(b']');
        } else if places.is_empty() && field.may_be_absent {
            self.json.extend(b"null");
        } else {
            let last = self.stack[places].last().map(|it| it.1);
            self.value(&field.form, last.unwrap_or_default())?;
        }
        Some(())
    }

    fn columns(&mut self, fields: &[Field], rows: &[&'a [u8]]) -> Option<()> {
        // A column has either its text so far, or the inner message of each row.
        let mut columns = vec![(Vec::new(), Vec::new()); fields.len()];
        for row in rows {
            self.each_field(fields, row, |this, index, places| {
                let (field, (text, messages)) = (&fields[index], &mut columns[index]);
                if matches!(field.form, Form::Message(_)) && !field.is_list {
                    messages.push(this.stack[places].last().map(|it| it.1.bytes));
                } else {
                    swap(&mut this.json, text);
                    this.field(field, places)?;
                    swap(&mut this.json, text);
                    text.push(b',');
                }
                Some(())
            })?;
        }
        self.json.push(b'{');
        for (field, (text, messages)) in fields.iter().zip(columns) {
            self.json.extend(field.key.as_bytes());
            match &field.form {
                Form::Message(inner) if !field.is_list => self.inner_column(inner, messages)?,
                _ => {
                    self.json.push(b'[');
                    self.json.extend(text);
                    self.close(b']');
                }
            }
            self.json.push(b',');
        }
        self.close(b'}');
        Some(())
    }

    fn inner_column(&mut self, fields: &[Field], rows: Vec<Option<&'a [u8]>>) -> Option<()> {
        if let Some(rows) = rows.iter().copied().collect::<Option<Vec<_>>>() {
            return self.columns(fields, &rows);
        }
        self.json.push(b'[');
        for row in rows {
            match row {
                Some(encoded) => self.message(fields, encoded)?,
                None => self.json.extend(b"null"),
            }
            self.json.push(b',');
        }
        self.close(b']');
        Some(())
    }

    fn push_values(&mut self, fields: &[Field], mut encoded: &'a [u8]) -> Option<()> {
        let take_number =
            |from: &mut &[u8]| Some(Value { number: decode_varint(from).ok()?, bytes: &[] });
        while !encoded.is_empty() {
            let (number, wire_type) = decode_key(&mut encoded).ok()?;
            let index = fields.binary_search_by_key(&number, |it| it.number).ok()?;
            let first = take_number(&mut encoded)?;
            let mut bytes = match wire_type {
                WireType::Varint => {
                    self.stack.push((index, first));
                    continue;
                }
                WireType::LengthDelimited => encoded.split_off(..first.number.try_into().ok()?)?,
                _ => return None,
            };
            if matches!(fields[index].form, Form::String | Form::Bytes | Form::Message(_)) {
                self.stack.push((index, Value { number: 0, bytes }));
            } else {
                // A list of numbers is packed.
                while !bytes.is_empty() {
                    self.stack.push((index, take_number(&mut bytes)?));
                }
            }
        }
        Some(())
    }

    fn value(&mut self, form: &Form, Value { number, bytes }: Value<'a>) -> Option<()> {
        let json = &mut self.json;
        let written = match form {
            Form::Message(fields) => return self.message(fields, bytes),
            Form::Bool => serde_json::to_writer(json, &(number != 0)),
            Form::Uint32 => serde_json::to_writer(json, &number),
            Form::Uint64 if self.lists == Lists::Columns => serde_json::to_writer(json, &number),
            Form::Uint64 => serde_json::to_writer(json, itoa::Buffer::new().format(number)),
            Form::Enum(names) => serde_json::to_writer(json, names.get(&number)?),
            Form::String => serde_json::to_writer(json, str::from_utf8(bytes).ok()?),
            Form::Bytes => serde_json::to_writer(json, &BASE64_STANDARD.encode(bytes)),
        };
        written.ok()
    }

    fn close(&mut self, bracket: u8) {
        self.json.pop_if(|last| *last == b',');
        self.json.push(bracket);
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use prost_reflect::{DynamicMessage, SerializeOptions, Value};
    use rand::rngs::StdRng;
    use rand::seq::IteratorRandom;
    use rand::{RngExt, SeedableRng};
    use serde_json::Value as Json;

    use super::*;

    fn draw_message(descriptor: MessageDescriptor, rng: &mut StdRng) -> DynamicMessage {
        let mut message = DynamicMessage::new(descriptor.clone());
        for field in descriptor.fields() {
            let mut values =
                Vec::from_iter((0..rng.random_range(0..3)).map(|_| draw(field.kind(), rng)));
            if field.is_list() {
                message.set_field(&field, Value::List(values));
            } else if let Some(value) = values.pop() {
                message.set_field(&field, value);
            }
        }
        message
    }

    fn draw(kind: Kind, rng: &mut StdRng) -> Value {
        let number = [0, 1, rng.random(), u64::MAX][rng.random_range(0..4)];
        let length = rng.random_range(0..9);
        match kind {
            Kind::Bool => Value::Bool(number > 0),
            Kind::Uint32 => Value::U32(number as u32),
            Kind::String => Value::String(",\"\\\n\0é😀,".chars().take(length).collect()),
            Kind::Bytes => Value::Bytes(number.to_le_bytes()[..length].to_vec().into()),
            Kind::Enum(all) => Value::EnumNumber(all.values().choose(rng).unwrap().number()),
            Kind::Message(inner) => Value::Message(draw_message(inner, rng)),
            _ => Value::U64(number),
        }
    }

    #[test]
    fn every_message_is_written_byte_for_byte_as_the_standard_mapping_has_it() {
        let options = SerializeOptions::new().use_proto_field_name(true).skip_default_fields(false);
        let mut rng = StdRng::seed_from_u64(1);
        for descriptor in DEFINITION.all_messages() {
            for _ in 0..100 {
                let message = draw_message(descriptor.clone(), &mut rng);
                let mut standard = serde_json::Serializer::new(Vec::new());
                message.serialize_with_options(&mut standard, &options).unwrap();
                let ours = to_json(&descriptor, &message.encode_to_vec(), Lists::Rows).unwrap();
                assert_eq!(str::from_utf8(&ours), str::from_utf8(&standard.into_inner()));
            }
        }
    }

    /// Whether the two say the same, although the second may have columns and bare numbers.
    fn agrees(standard: &Json, other: &Json) -> bool {
        match (standard, other) {
            (Json::Object(fields), Json::Object(others)) => {
                fields.keys().chain(others.keys()).all(|it| agrees(&standard[it], &other[it]))
            }
            (Json::Array(rows), Json::Object(columns)) => {
                let column =
                    |name: &String| Json::from_iter(rows.iter().map(|it| it[name].clone()));
                let names = rows.iter().flat_map(|it| it.as_object().unwrap().keys());
                names.chain(columns.keys()).all(|it| agrees(&column(it), &other[it]))
            }
            (Json::Array(items), Json::Array(others)) => {
                items.len() == others.len() && items.iter().zip(others).all(|(a, b)| agrees(a, b))
            }
            (Json::String(digits), Json::Number(number)) => digits.parse().ok() == number.as_u64(),
            _ => standard == other,
        }
    }

    #[test]
    fn a_listing_in_columns_has_an_array_for_each_field_and_bare_numbers() {
        let id = Some(api::v1::ContractId { offset: 7, leg: 1, serial: 0 });
        let contracts = vec![api::v1::Contract { id, amount: u64::MAX, ..Default::default() }];
        let page = api::v1::ListContractsResponse { contracts, ..Default::default() };
        let descriptor = DEFINITION.get_message_by_name("harbourline.v1.ListContractsResponse");
        let text = to_json(&descriptor.unwrap(), &page.encode_to_vec(), Lists::Columns).unwrap();
        let expected = serde_json::json!({
            "id": { "offset": [7], "leg": [1], "serial": [0] },
            "owner": [""], "instrument": [""], "amount": [u64::MAX], "lot": [""],
        });
        assert_eq!(serde_json::from_slice::<Json>(&text).unwrap()["contracts"], expected);
    }

    #[test]
    fn columns_say_the_same_as_rows() {
        let mut rng = StdRng::seed_from_u64(2);
        for descriptor in DEFINITION.all_messages() {
            for _ in 0..100 {
                let encoded = draw_message(descriptor.clone(), &mut rng).encode_to_vec();
                let [rows, columns]: [Json; 2] = [Lists::Rows, Lists::Columns].map(|lists| {
                    serde_json::from_slice(&to_json(&descriptor, &encoded, lists).unwrap()).unwrap()
                });
                assert!(agrees(&rows, &columns), "{rows}\n{columns}");
            }
        }
    }
}
