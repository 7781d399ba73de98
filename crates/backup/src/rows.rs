//! How the journal and the pieces hold changes: one after another, each key without the bytes that
//! it shares with the one before. Two encodings joined together are an encoding.
//!
//! Values are not compressed. Other members choose some of their bytes, and could learn about the
//! rest from the sizes of objects.

/// The shared bytes of the key, its other bytes, and the bytes of the value unless it is deleted.
type Lengths = (usize, usize, Option<usize>);

#[derive(Default)]
pub struct Encoder {
    pub bytes: Vec<u8>,
    last_key: Vec<u8>,
}

impl Encoder {
    pub fn after(bytes: Vec<u8>) -> Self {
        Self { bytes, last_key: Vec::new() }
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let shared = self.last_key.iter().zip(key).take_while(|(a, b)| a == b).count();
        let lengths: Lengths = (shared, key.len() - shared, value.map(<[u8]>::len));
        postcard::to_io(&lengths, &mut self.bytes).expect("a vector takes any bytes");
        self.bytes.extend_from_slice(&key[shared..]);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
    }
}

pub struct Decoder<'a> {
    rest: &'a [u8],
    last_key: Vec<u8>,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, last_key: Vec::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.rest.is_empty()
    }

    /// `None` if the bytes are not what an [`Encoder`] makes.
    pub fn take(&mut self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let ((shared, other, value_bytes), rest) =
            postcard::take_from_bytes::<Lengths>(self.rest).ok()?;
        let (suffix, rest) = rest.split_at_checked(other)?;
        let (value, rest) = rest.split_at_checked(value_bytes.unwrap_or(0))?;
        let key = [self.last_key.get(..shared)?, suffix].concat();
        self.last_key.clone_from(&key);
        self.rest = rest;
        Some((key, value_bytes.map(|_| value.to_vec())))
    }
}
