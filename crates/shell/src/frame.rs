//! Messages on a connection: a little-endian 32-bit length, then postcard.

use std::io;

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LENGTH_BYTES: usize = 4;
const READ_BYTES: usize = 16 << 10;

/// Appends one frame to `buffer`, so that many can leave in one write.
pub fn put<T: Serialize>(buffer: &mut Vec<u8>, message: &T) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; LENGTH_BYTES]);
    postcard::to_io(message, &mut *buffer).expect("our messages serialise, and a vector has room");
    let length = u32::try_from(buffer.len() - start - LENGTH_BYTES).expect("messages are bounded");
    buffer[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Writes and empties `buffer`.
pub async fn flush(writer: &mut (impl AsyncWrite + Unpin), buffer: &mut Vec<u8>) -> io::Result<()> {
    writer.write_all(buffer).await?;
    empty(buffer);
    writer.flush().await
}

/// One large message must not cost an idle connection its size for ever.
pub fn empty(buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(16 * READ_BYTES);
}

/// Reads one message and nothing beyond it, so that the source can be handed on.
pub async fn read_one<T: DeserializeOwned>(
    source: &mut (impl AsyncRead + Unpin),
    max_frame_bytes: usize,
) -> io::Result<T> {
    let length = source.read_u32_le().await?.to_le_bytes();
    let frame = AsyncReadExt::chain(&length[..], source.take(u32::from_le_bytes(length).into()));
    Reader::new(frame, max_frame_bytes).next().await
}

pub struct Reader<R> {
    source: R,
    buffer: BytesMut,
    max_frame_bytes: usize,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(source: R, max_frame_bytes: usize) -> Self {
        Self { source, buffer: BytesMut::new(), max_frame_bytes }
    }

    pub fn source(&mut self) -> &mut R {
        &mut self.source
    }

    /// The next message. Safe to cancel.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            self.fill().await?;
        }
    }

    /// Waits for more bytes, which are a sign of life even if they do not complete a message.
    pub async fn fill(&mut self) -> io::Result<()> {
        // Memory follows the bytes that arrived, not the length that the peer claimed.
        self.buffer.reserve(READ_BYTES);
        match self.source.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// The next message, if all of it has already been read.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((length, rest)) = self.buffer.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > self.max_frame_bytes {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the frame is too long"));
        }
        let Some(frame) = rest.get(..length) else { return Ok(None) };
        let message = postcard::from_bytes(frame)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        self.buffer.advance(LENGTH_BYTES + length);
        Ok(Some(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_arrive_whole_and_a_long_one_is_refused() {
        let mut bytes = Vec::new();
        put(&mut bytes, &"short");
        put(&mut bytes, &"rather too long");
        let mut reader = Reader::new(bytes.as_slice(), 8);
        assert_eq!(reader.next::<String>().await.unwrap(), "short");
        assert_eq!(reader.next::<String>().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
