//! Finds a field of a request that this release does not have.
//!
//! Protobuf would pass over it, and the call would then do something other than its caller meant.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use ledger::{Code, Problem};
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{DescriptorPool, FieldDescriptor, MessageDescriptor};

use crate::v1::FILE_DESCRIPTOR_SET;

/// By the message's name. Answers are not here, since a reader may pass over what is new in them.
static REQUESTS: LazyLock<BTreeMap<String, Shape>> = LazyLock::new(|| {
    let pool =
        DescriptorPool::decode(FILE_DESCRIPTOR_SET).expect("the descriptors are compiled in");
    let ledger = pool.services().next().expect("the API has a service");
    ledger.methods().map(|it| (it.input().name().into(), Shape::of(&it.input()))).collect()
});

/// The fields of one message.
pub struct Shape {
    name: String,
    /// At their numbers, which are small. One that is a message has a shape.
    fields: Vec<Option<Option<Box<Self>>>>,
}

impl Shape {
    fn of(message: &MessageDescriptor) -> Self {
        let last = message.fields().map(|it| it.number()).max().unwrap_or_default();
        let shape = |field: FieldDescriptor| field.kind().as_message().map(Self::of).map(Box::new);
        let fields = (0..=last).map(|number| message.get_field(number).map(shape));
        Self { name: message.name().into(), fields: fields.collect() }
    }

    /// `None` unless the message of this name is a request.
    pub fn of_request(name: &str) -> Option<&'static Self> {
        REQUESTS.get(name)
    }

    /// The refusal of a message that has a field which this lacks.
    pub fn refusal(&self, encoded: &[u8]) -> Result<Option<Problem>, DecodeError> {
        Ok(self.unknown_field(encoded)?.map(|(message, number)| {
            let what = format!("This node's release does not know field {number} of `{message}`");
            Problem::new(Code::InvalidRequest, what)
        }))
    }

    fn unknown_field(&self, mut encoded: &[u8]) -> Result<Option<(&str, u32)>, DecodeError> {
        while !encoded.is_empty() {
            let (number, kind) = decode_key(&mut encoded)?;
            let Some(Some(field)) = self.fields.get(number as usize) else {
                return Ok(Some((&self.name, number)));
            };
            let rest = encoded;
            skip_field(kind, number, &mut encoded, DecodeContext::default())?;
            if let (Some(shape), WireType::LengthDelimited) = (field, kind) {
                let mut inner = &rest[..rest.len() - encoded.len()];
                decode_varint(&mut inner)?;
                if let Some(found) = shape.unknown_field(inner)? {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }
}
