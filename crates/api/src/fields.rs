//! Protobuf a field at a time, for a message that is too frequent to go through a generated struct.

use prost::encoding::{WireType, decode_key, decode_varint, encode_varint, encoded_len_varint};

/// Writes fields in proto3's canonical form, which leaves out zeros and empty texts.
pub struct Writer(pub Vec<u8>);

impl Writer {
    #[inline]
    pub fn number(&mut self, tag: u32, value: u64) {
        if value != 0 {
            self.key(tag, WireType::Varint);
            self.varint(value);
        }
    }

    /// It takes a name as its bytes, which spares checking them again.
    #[inline]
    pub fn text(&mut self, tag: u32, text: &[u8]) {
        if !text.is_empty() {
            self.key(tag, WireType::LengthDelimited);
            self.varint(text.len() as u64);
            self.0.extend_from_slice(text);
        }
    }

    /// The length is filled in afterwards, so that the fields are gone through only once.
    pub fn message(&mut self, tag: u32, write: impl FnOnce(&mut Self)) {
        self.key(tag, WireType::LengthDelimited);
        let at = self.0.len();
        self.0.push(0);
        write(self);
        let (end, length) = (self.0.len(), (self.0.len() - at - 1) as u64);
        let width = encoded_len_varint(length);
        if width == 1 {
            self.0[at] = length as u8;
            return;
        }
        self.0.resize(end + width - 1, 0);
        self.0.copy_within(at + 1..end, at + width);
        encode_varint(length, &mut &mut self.0[at..]);
    }

    #[inline]
    pub fn key(&mut self, tag: u32, kind: WireType) {
        self.varint(u64::from(tag) << 3 | kind as u64);
    }

    /// The library's own would make a call of `memcpy` for each byte.
    #[inline]
    pub fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
    }
}

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

impl<'a> Value<'a> {
    pub fn number<T: TryFrom<u64>>(self) -> Option<T> {
        let Self::Number(number) = self else { return None };
        number.try_into().ok()
    }

    pub fn bytes(self) -> Option<&'a [u8]> {
        let Self::Bytes(bytes) = self else { return None };
        Some(bytes)
    }

    pub fn text(self) -> Option<&'a str> {
        str::from_utf8(self.bytes()?).ok()
    }
}

/// Gives `take` each field with its tag. Returns `None` if the message is garbled, or `take` does.
pub fn read<'a>(
    mut message: &'a [u8],
    mut take: impl FnMut(u32, Value<'a>) -> Option<()>,
) -> Option<()> {
    while !message.is_empty() {
        let (tag, kind) = decode_key(&mut message).ok()?;
        let value = match kind {
            WireType::Varint => Value::Number(decode_varint(&mut message).ok()?),
            WireType::LengthDelimited => {
                let length = decode_varint(&mut message).ok()?.try_into().ok()?;
                Value::Bytes(message.split_off(..length)?)
            }
            WireType::ThirtyTwoBit => Value::Bytes(message.split_off(..4)?),
            WireType::SixtyFourBit => Value::Bytes(message.split_off(..8)?),
            WireType::StartGroup | WireType::EndGroup => return None,
        };
        take(tag, value)?;
    }
    Some(())
}
