//! Calls that are encoded once, however often they are sent.
//!
//! Protobuf takes a message's fields in any order. So each send only puts its number and time in front of the same bytes.

use std::hash::BuildHasher;

use api::v1::exchange_request::Call;
use api::v1::{ExchangeRequest, ExchangeResponse};
use bytes::{BufMut, Bytes, BytesMut};
use ledger::Offset;
use prost::Message;
use rustc_hash::FxBuildHasher;
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, EncodeBuf, Encoder};
use tonic_prost::ProstDecoder;

use super::Lane;
use super::throttle::Throttle;

/// The most that its number and its time add to a call.
const NUMBER_BYTES: usize = 22;

pub(crate) struct Encoded {
    pub(super) bytes: Bytes,
    pub(super) mark: Option<u64>,
    pub lane: Lane,
    /// The same for an instruction and its coordination, which a node pairs if they come on one stream.
    pub id_hash: u64,
}

impl Encoded {
    /// It takes its bytes from `buffer`, which many calls may share.
    pub fn new(request: &ExchangeRequest, now: Offset, buffer: &mut BytesMut) -> Self {
        request.encode(buffer).expect("the buffer grows");
        let call = request.call.as_ref();
        let id = match call {
            Some(Call::Instruct(it)) => it.trade_id.as_bytes(),
            Some(Call::Coordinate(it)) => it.trade_id.as_bytes(),
            Some(Call::Submit(it)) => it.trade_id.as_bytes(),
            Some(Call::MakeOffer(it)) => it.reference.as_bytes(),
            Some(Call::SubmitSealed(it)) => it.sealed.last_chunk::<16>().map_or(&[][..], |it| it),
            _ => &[],
        };
        Self {
            bytes: buffer.split().freeze(),
            mark: call.and_then(Throttle::mark),
            lane: call.map_or(Lane::Urgent, |call| Lane::of(call, now)),
            id_hash: FxBuildHasher.hash_one(id),
        }
    }

    pub fn request_bytes(&self) -> usize {
        self.bytes.len() + NUMBER_BYTES
    }
}

/// One send of a call. Without bytes, it gives the call of that number up.
pub(super) struct Numbered {
    pub number: u64,
    pub sent_us: u64,
    pub bytes: Option<Bytes>,
}

pub(super) struct ExchangeCodec;

impl Codec for ExchangeCodec {
    type Encode = Numbered;
    type Decode = ExchangeResponse;
    type Encoder = Self;
    type Decoder = ProstDecoder<ExchangeResponse>;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self::Decoder {
        ProstDecoder::new(BufferSettings::default())
    }
}

impl Encoder for ExchangeCodec {
    type Item = Numbered;
    type Error = Status;

    fn encode(&mut self, send: Numbered, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        send.write_to(out);
        Ok(())
    }
}

impl Numbered {
    fn write_to(self, out: &mut impl BufMut) {
        let Self { number, sent_us, bytes } = self;
        let call = bytes.is_none().then_some(Call::Cancel(Default::default()));
        let head = ExchangeRequest { number, sent_us, call, ..Default::default() };
        head.encode(out).expect("the buffer grows");
        out.put_slice(&bytes.unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_reads_a_numbered_call_as_the_request_that_it_was_encoded_from() {
        let call = api::v1::CoordinateRequest { trade_id: "t1".into(), ..Default::default() };
        let call = Some(Call::Coordinate(call));
        let request = ExchangeRequest { call, brief: true, ..Default::default() };
        let encoded = Encoded::new(&request, Offset::ZERO, &mut BytesMut::new());
        let (mut sent, number, sent_us) = (Vec::new(), u64::MAX, u64::MAX);
        Numbered { number, sent_us, bytes: Some(encoded.bytes.clone()) }.write_to(&mut sent);
        assert_eq!(sent.len(), encoded.request_bytes());
        assert_eq!(Message::decode(&*sent), Ok(ExchangeRequest { number, sent_us, ..request }));
    }
}
