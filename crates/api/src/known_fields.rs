//! Finds a field of a request that this release does not have.
//!
//! Protobuf would pass over it, and the call would then do something other than its caller meant.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use ledger::{Code, Problem};
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{DescriptorPool, MessageDescriptor};

use crate::v1::FILE_DESCRIPTOR_SET;

/// By the message's name. Answers are not here, since a reader may pass over what is new in them.
static REQUESTS: LazyLock<BTreeMap<String, Shape>> = LazyLock::new(|| {
    let pool =
        DescriptorPool::decode(FILE_DESCRIPTOR_SET).expect("the descriptors are compiled in");
    let ledger = pool.services().next().expect("the API has a service");
    ledger.methods().map(|it| (it.input().name().into(), Shape::of(&it.input()))).collect()
});

struct Shape {
    name: String,
    /// By number. One that is a message has a shape.
    fields: BTreeMap<u32, Option<Self>>,
}

impl Shape {
    fn of(message: &MessageDescriptor) -> Self {
        let fields = message.fields().map(|it| (it.number(), it.kind().as_message().map(Self::of)));
        Self { name: message.name().into(), fields: fields.collect() }
    }

    fn unknown_field(&self, mut encoded: &[u8]) -> Result<Option<(&str, u32)>, DecodeError> {
        while !encoded.is_empty() {
            let (number, kind) = decode_key(&mut encoded)?;
            let Some(field) = self.fields.get(&number) else {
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

/// The refusal of a message of this name, if it is a request and has such a field.
pub fn refusal(name: &str, encoded: &[u8]) -> Result<Option<Problem>, DecodeError> {
    let Some(shape) = REQUESTS.get(name) else { return Ok(None) };
    Ok(shape.unknown_field(encoded)?.map(|(message, number)| {
        let what = format!("This node's release does not know field {number} of `{message}`");
        Problem::new(Code::InvalidRequest, what)
    }))
}
