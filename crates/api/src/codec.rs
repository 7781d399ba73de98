//! Protobuf as gRPC carries it, with a bound on the lists of a request.
//!
//! An empty entry takes two bytes to send and over a hundred to hold, so lists are bounded while they
//! are decoded. Legs and sides are cut to one more than a call may have. Its conversion then refuses
//! it, which on an exchange fails that call alone. A change of mandates is counted first.

use std::any::Any;
use std::marker::PhantomData;

use ledger::{Code, MAX_LEGS, MAX_MANDATE_CHANGES, MAX_SIDES, Problem};
use prost::bytes::{Buf, Bytes};
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use prost::{DecodeError, Message, Name};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::known_fields::Shape;
use crate::v1::exchange_request::Call;
use crate::v1::{
    CoordinateRequest, ExchangeRequest, InstructRequest, SetMandatesRequest, SubmitRequest,
};

/// No request has more fields and list entries. The most are in as many mandates as a call may have.
pub const MAX_REQUEST_VALUES: usize = 20 * MAX_MANDATE_CHANGES;

/// Encodes a `T`, and decodes a `U`.
pub struct BoundedCodec<T, U>(PhantomData<(T, U)>);

pub struct BoundedDecoder<U>(Option<&'static Shape>, PhantomData<U>);

impl<T, U> Default for BoundedCodec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Name + Default + 'static> Codec for BoundedCodec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = BoundedDecoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self::Decoder {
        BoundedDecoder(Shape::of_request(U::NAME), PhantomData)
    }
}

impl<U: Name + Default + 'static> Decoder for BoundedDecoder<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, encoded: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        decode(self.0, encoded.copy_to_bytes(encoded.remaining())).map(Some)
    }
}

fn decode<U: Name + Default + 'static>(shape: Option<&Shape>, encoded: Bytes) -> Result<U, Status> {
    let (mut message, garbled) = (U::default(), |it: DecodeError| Status::internal(it.to_string()));
    let any: &mut dyn Any = &mut message;
    if any.is::<SetMandatesRequest>() && has_too_many_mandates(encoded.clone()).map_err(garbled)? {
        let what = "One call changes at most 10,000 mandates";
        return Err(crate::to_status(Problem::new(Code::TooLarge, what)));
    }
    let refusal = shape.map_or(Ok(None), |it| it.refusal(&encoded)).map_err(garbled)?;
    match (any.downcast_mut(), refusal) {
        (Some(request), refusal) => {
            merge_exchange(request, encoded).map_err(garbled)?;
            // It is then refused like a call of an unknown kind, and the stream goes on.
            request.call.take_if(|it| refusal.is_some() && !matches!(it, Call::Cancel(_)));
        }
        (None, Some(refusal)) => return Err(crate::to_status(refusal)),
        (None, None) => merge_and_cut(&mut message, encoded).map_err(garbled)?,
    }
    Ok(message)
}

fn merge_and_cut(
    message: &mut (impl Message + 'static),
    mut encoded: Bytes,
) -> Result<(), DecodeError> {
    while encoded.has_remaining() {
        let (tag, kind) = decode_key(&mut encoded)?;
        message.merge_field(tag, kind, &mut encoded, DecodeContext::default())?;
        let any: &mut dyn Any = message;
        if let Some(SubmitRequest { legs, .. }) = any.downcast_mut() {
            legs.truncate(MAX_LEGS + 1);
        } else if let Some(InstructRequest { legs, sides, .. }) = any.downcast_mut() {
            legs.truncate(MAX_LEGS + 1);
            sides.truncate(MAX_SIDES + 1);
        } else if let Some(CoordinateRequest { sides, .. }) = any.downcast_mut() {
            sides.truncate(MAX_SIDES + 1);
        }
    }
    Ok(())
}

fn merge_exchange(request: &mut ExchangeRequest, mut encoded: Bytes) -> Result<(), DecodeError> {
    /// The numbers of the fields `submit` to `cancel`.
    const CALLS: std::ops::RangeInclusive<u32> = 2..=6;
    while encoded.has_remaining() {
        let (tag, kind) = decode_key(&mut encoded)?;
        if !CALLS.contains(&tag) {
            request.merge_field(tag, kind, &mut encoded, DecodeContext::default())?;
            continue;
        }
        // An empty message chooses the kind of call, and keeps what an earlier field of that kind gave.
        request.merge_field(tag, kind, &mut &[0][..], DecodeContext::default())?;
        let call = nested(kind, &mut encoded)?;
        match &mut request.call {
            Some(Call::Submit(it)) => merge_and_cut(it, call),
            Some(Call::SubmitSealed(it)) => merge_and_cut(it, call),
            Some(Call::Instruct(it)) => merge_and_cut(it, call),
            Some(Call::Coordinate(it)) => merge_and_cut(it, call),
            Some(Call::Cancel(it)) => merge_and_cut(it, call),
            _ => Ok(()),
        }?;
    }
    Ok(())
}

fn has_too_many_mandates(mut encoded: Bytes) -> Result<bool, DecodeError> {
    /// The numbers of the fields `grant` and `revoke`.
    const LISTS: [u32; 2] = [2, 3];
    let (mut entries, mut values) = (0, 0);
    while encoded.has_remaining() {
        let (tag, kind) = decode_key(&mut encoded)?;
        if !LISTS.contains(&tag) {
            skip_field(kind, tag, &mut encoded, DecodeContext::default())?;
            continue;
        }
        let mut entry = nested(kind, &mut encoded)?;
        entries += 1;
        while entry.has_remaining() {
            let (tag, kind) = decode_key(&mut entry)?;
            skip_field(kind, tag, &mut entry, DecodeContext::default())?;
            values += 1;
        }
    }
    Ok(entries > 2 * MAX_MANDATE_CHANGES || values > MAX_REQUEST_VALUES)
}

/// Takes the bytes of the message that is next.
fn nested(kind: WireType, encoded: &mut Bytes) -> Result<Bytes, DecodeError> {
    let mut message = Bytes::new();
    prost::encoding::bytes::merge(kind, &mut message, encoded, DecodeContext::default())?;
    Ok(message)
}

#[cfg(test)]
mod tests {
    use ledger::Coordination;

    use super::*;
    use crate::v1::{Leg, Mandate, Revocation};

    fn again<M: Name + Default + 'static>(message: &M) -> Result<M, Status> {
        decode(Shape::of_request(M::NAME), message.encode_to_vec().into())
    }

    fn exchange(call: Call) -> ExchangeRequest {
        ExchangeRequest { number: 7, call: Some(call), brief: true, ..Default::default() }
    }

    fn calls(legs: usize, sides: usize) -> [Call; 3] {
        let (legs, sides) = (vec![Leg::default(); legs], vec!["a".to_owned(); sides]);
        [
            Call::Submit(SubmitRequest { legs: legs.clone(), wait: true, ..Default::default() }),
            Call::Instruct(InstructRequest { legs, sides: sides.clone(), ..Default::default() }),
            Call::Coordinate(CoordinateRequest { sides, wait: true, ..Default::default() }),
        ]
    }

    #[test]
    fn a_list_is_cut_only_beyond_its_limit_however_the_call_is_split() {
        for call in calls(MAX_LEGS, MAX_SIDES).map(exchange) {
            assert_eq!(again(&call).unwrap(), call);
        }
        for (piece, cut) in calls(10, 10).into_iter().zip(calls(MAX_LEGS + 1, MAX_SIDES + 1)) {
            let pieces = exchange(piece).encode_to_vec().repeat(1000);
            assert_eq!(decode::<ExchangeRequest>(None, pieces.into()).unwrap(), exchange(cut));
        }
    }

    #[test]
    fn sides_that_were_cut_are_refused_even_if_those_that_are_left_repeat_each_other() {
        let sides = [vec!["a".to_owned(); 1000], vec!["b".to_owned()]].concat();
        let (coordinator, trade_id) = ("a".into(), "t".into());
        let request = CoordinateRequest { coordinator, trade_id, sides, ..Default::default() };
        let problem = Coordination::try_from(again(&request).unwrap()).unwrap_err();
        assert_eq!(problem.code, Code::TooLarge);
    }

    #[test]
    fn mandates_are_counted_before_they_are_decoded() {
        let of = |instruments| Mandate {
            grantee: "a".into(),
            instruments: vec!["EUR".into(); instruments],
            limit: 1,
            expires_at: 1,
            rights: vec![1, 2, 3, 4],
            total_limit: 1,
            used: Some(Default::default()),
            frozen: true,
        };
        let change = |grant, revoke| SetMandatesRequest { grant, revoke, ..Default::default() };
        let largest = change(vec![of(1); MAX_MANDATE_CHANGES], Vec::new());
        assert_eq!(again(&largest).unwrap(), largest);
        for request in [
            change(vec![Mandate::default(); 100_000], Vec::new()),
            change(Vec::new(), vec![Revocation::default(); 100_000]),
            change(vec![of(5_000); 100], Vec::new()),
        ] {
            let problem = crate::to_problem(&again(&request).unwrap_err()).unwrap();
            assert_eq!(problem.code, Code::TooLarge);
        }
    }
}
