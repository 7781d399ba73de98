//! The message `Update`, which is held encoded and converted straight from and to the ledger's type.
//!
//! A trade makes five or six updates, with over a hundred names among them. A generated struct would allocate
//! each name at both ends, and work out the length again for each message that the update is nested in.

use std::fmt;

use ledger::{
    AccountName, Amount, Code, ContractId, ContractRun, Leg, Offset, Outcome, Party, Problem,
    SubAccount,
};
use prost::bytes::{Buf, BufMut, Bytes};
use prost::encoding::{DecodeContext, WireType, decode_varint, skip_field};
use prost::{DecodeError, Message};

use super::{kind_fields, parse_kind};
use crate::convert::{garbled, optional, or_empty};
use crate::fields::{self, Writer};
use crate::v1;

/// Its fields are those of `Update` in `ledger.proto`. To read them, convert it to a [`ledger::Update`].
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Update(Vec<u8>);

/// It shows nothing of the legs, so that no log can hold one by accident.
impl fmt::Debug for Update {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Update").finish_non_exhaustive()
    }
}

/// Most updates fit in this.
const USUAL_BYTES: usize = 512;

impl Message for Update {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        buffer.put_slice(&self.0);
    }

    fn merge_field(
        &mut self,
        tag: u32,
        kind: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        let mut copy = Writer(std::mem::take(&mut self.0));
        copy.0.reserve(USUAL_BYTES.saturating_sub(copy.0.len()));
        match kind {
            WireType::Varint => copy.number(tag, decode_varint(buffer)?),
            WireType::LengthDelimited => {
                let mut value = Bytes::new();
                prost::encoding::bytes::merge(kind, &mut value, buffer, context)?;
                copy.key(tag, kind);
                copy.varint(value.len() as u64);
                copy.0.extend_from_slice(&value);
            }
            _ => skip_field(kind, tag, buffer, context)?,
        }
        self.0 = copy.0;
        Ok(())
    }

    fn encoded_len(&self) -> usize {
        self.0.len()
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}

pub(super) fn status_of(outcome: Outcome) -> v1::Status {
    match outcome {
        Outcome::Committed => v1::Status::Committed,
        Outcome::Aborted(_) => v1::Status::Aborted,
    }
}

impl From<ledger::Update> for Update {
    fn from(update: ledger::Update) -> Self {
        let mut out = Writer(Vec::with_capacity(USUAL_BYTES));
        out.number(1, update.offset.0);
        out.number(2, update.requested_at.0);
        out.text(3, update.submitter.as_bytes());
        out.text(4, update.trade_id.as_bytes());
        out.number(5, status_of(update.outcome) as u64);
        if let Outcome::Aborted(code) = update.outcome {
            out.message(6, |out| v1::Problem::from(Problem::from(code)).encode_raw(&mut out.0));
        }
        update.legs.iter().for_each(|leg| out.message(7, |out| write_leg(leg, out)));
        update.consumed.iter().for_each(|run| out.message(8, |out| write_run(run, out)));
        update.created.iter().for_each(|run| out.message(9, |out| write_run(run, out)));
        out.number(10, update.is_pruned.into());
        if let Some(event) = ledger::PaymentId::event(&update.trade_id, &update.legs) {
            out.text(11, event.as_str().as_bytes());
        }
        Self(out.0)
    }
}

fn write_leg(leg: &Leg, out: &mut Writer) {
    let (kind, contracts) = kind_fields(leg.kind);
    out.number(1, kind as u64);
    write_account(2, &leg.sender, &leg.sub_accounts.sender, out);
    write_account(3, &leg.receiver, &leg.sub_accounts.receiver, out);
    out.text(4, leg.instrument.as_bytes());
    out.number(5, leg.amount.get());
    out.text(6, or_empty(leg.lot.as_ref()).as_bytes());
    out.number(7, contracts.into());
    out.text(8, leg.memo.as_str().as_bytes());
}

fn write_run(run: &ContractRun, out: &mut Writer) {
    write_account(1, &run.owner.party, &run.owner.sub_account, out);
    out.text(2, run.instrument.as_bytes());
    out.message(3, |out| write_id(run.first, out));
    out.number(4, run.count);
    out.number(5, run.amount);
    out.text(6, or_empty(run.lot.as_ref()).as_bytes());
    out.message(7, |out| write_id(run.last, out));
}

fn write_account(tag: u32, party: &Party, sub_account: &Option<SubAccount>, out: &mut Writer) {
    match sub_account {
        None => out.text(tag, party.as_bytes()),
        Some(_) => out.text(tag, AccountName::new(party, sub_account).to_string().as_bytes()),
    }
}

fn write_id(id: ContractId, out: &mut Writer) {
    out.number(1, id.offset.0);
    out.number(2, id.leg.into());
    out.number(3, id.serial.into());
}

impl TryFrom<Update> for ledger::Update {
    type Error = Problem;

    fn try_from(update: Update) -> Result<Self, Problem> {
        read_update(&update.0).ok_or_else(|| garbled("update"))
    }
}

fn read_update(message: &[u8]) -> Option<ledger::Update> {
    let (mut offset, mut requested_at, mut status, mut pruned) = (0, 0, 0, 0u8);
    let (mut submitter, mut trade_id, mut problem) = ("", "", None);
    let (mut legs, mut consumed, mut created) = (Vec::new(), Vec::new(), Vec::new());
    fields::read(message, |tag, value| {
        match tag {
            1 => offset = value.number()?,
            2 => requested_at = value.number()?,
            3 => submitter = value.text()?,
            4 => trade_id = value.text()?,
            5 => status = value.number()?,
            6 => problem = Some(v1::Problem::decode(value.bytes()?).ok()?),
            7 => legs.push(read_leg(value.bytes()?)?),
            8 => consumed.push(read_run(value.bytes()?)?),
            9 => created.push(read_run(value.bytes()?)?),
            10 => pruned = value.number()?,
            _ => {}
        }
        Some(())
    })?;
    let outcome = match (v1::Status::try_from(status).ok()?, problem) {
        (v1::Status::Committed, None) => Outcome::Committed,
        // A reason that only a newer node knows must not stop a reader: the trade has aborted.
        (v1::Status::Aborted, Some(problem)) => {
            Outcome::Aborted(problem.code.parse().unwrap_or(Code::Malformed))
        }
        _ => return None,
    };
    Some(ledger::Update {
        offset: Offset(offset),
        requested_at: Offset(requested_at),
        submitter: submitter.parse().ok()?,
        trade_id: trade_id.parse().ok()?,
        outcome,
        legs,
        consumed,
        created,
        is_pruned: pruned != 0,
    })
}

fn read_leg(message: &[u8]) -> Option<Leg> {
    let (mut kind, mut amount, mut contracts) = (0, 0, 0);
    let [mut sender, mut receiver, mut instrument, mut lot, mut memo] = [""; 5];
    fields::read(message, |tag, value| {
        match tag {
            1 => kind = value.number()?,
            2 => sender = value.text()?,
            3 => receiver = value.text()?,
            4 => instrument = value.text()?,
            5 => amount = value.number()?,
            6 => lot = value.text()?,
            7 => contracts = value.number()?,
            8 => memo = value.text()?,
            _ => {}
        }
        Some(())
    })?;
    let (from, to) = (sender.parse().ok()?, receiver.parse().ok()?);
    Some(Leg {
        kind: parse_kind(kind, contracts).ok()?,
        lot: optional(lot).ok()?,
        memo: memo.to_owned().try_into().ok()?,
        ..Leg::between(from, to, instrument.parse().ok()?, Amount::new(amount).ok()?)
    })
}

fn read_run(message: &[u8]) -> Option<ContractRun> {
    let (mut first, mut last, mut count, mut amount) = (None, None, 0, 0);
    let [mut owner, mut instrument, mut lot] = [""; 3];
    fields::read(message, |tag, value| {
        match tag {
            1 => owner = value.text()?,
            2 => instrument = value.text()?,
            3 => first = read_id(value.bytes()?),
            4 => count = value.number()?,
            5 => amount = value.number()?,
            6 => lot = value.text()?,
            7 => last = read_id(value.bytes()?),
            _ => {}
        }
        Some(())
    })?;
    let (owner, instrument) = (owner.parse().ok()?, instrument.parse().ok()?);
    let lot = optional(lot).ok()?;
    Some(ContractRun { owner, instrument, first: first?, last: last?, count, amount, lot })
}

fn read_id(message: &[u8]) -> Option<ContractId> {
    let mut id = ContractId { offset: Offset::ZERO, leg: 0, serial: 0 };
    fields::read(message, |tag, value| {
        match tag {
            1 => id.offset = Offset(value.number()?),
            2 => id.leg = value.number()?,
            3 => id.serial = value.number()?,
            _ => {}
        }
        Some(())
    })?;
    Some(id)
}

#[cfg(test)]
mod tests {
    use ledger::LegKind;
    use prost_reflect::{DescriptorPool, DynamicMessage};
    use serde_json::json;

    use super::*;

    const PAYMENT: &str = "event-0123456789abcdef01234567";

    /// No field has its default, and no two of one message have the same value.
    fn update(memo: &str) -> ledger::Update {
        let (owner, instrument) = ("b".parse().unwrap(), "EUR".parse().unwrap());
        let lot = Some("L7@1".parse().unwrap());
        let leg = Leg::transfer("a".parse().unwrap(), owner, instrument, Amount::MAX);
        let (kind, memo) = (LegKind::Issue { contracts: 3 }, memo.to_owned().try_into().unwrap());
        let leg = Leg { kind, lot, memo, ..leg };
        let id = |serial| ContractId { offset: Offset(4), leg: 5, serial };
        let run = |amount| ContractRun {
            owner: leg.receiver.clone().into(),
            instrument: leg.instrument.clone(),
            first: id(6),
            last: id(7),
            count: 2,
            amount,
            lot: leg.lot.clone(),
        };
        ledger::Update {
            offset: Offset(300),
            requested_at: Offset(200),
            submitter: "s".parse().unwrap(),
            trade_id: PAYMENT.parse().unwrap(),
            outcome: Outcome::Aborted(Code::Contended),
            consumed: vec![run(8)],
            created: vec![run(9)],
            legs: vec![leg],
            is_pruned: true,
        }
    }

    #[test]
    fn an_update_has_every_field_of_the_definition_and_reads_back() {
        let pool = DescriptorPool::decode(v1::FILE_DESCRIPTOR_SET).unwrap();
        let definition = pool.get_message_by_name("harbourline.v1.Update").unwrap();
        for memo in (1..200).chain([4096]).map(|length| "m".repeat(length)) {
            let encoded = Update::from(update(&memo)).encode_to_vec();
            let message = DynamicMessage::decode(definition.clone(), &encoded[..]).unwrap();
            // A payment's memo is the id of its event, which has at most 64 letters.
            let is_due = |name: &str| name != "event_id" || memo.len() <= 64;
            assert!(definition.fields().all(|it| message.has_field(&it) == is_due(it.name())));
            let id = |serial| json!({"offset": "4", "leg": 5, "serial": serial});
            let run = |amount| {
                json!([{"owner": "b", "instrument": "EUR", "first": id(6), "last": id(7),
                        "count": "2", "amount": amount, "lot": "L7@1"}])
            };
            let mut shown = serde_json::to_value(&message).unwrap();
            assert_eq!(shown["problem"].take()["code"], "CONTENDED");
            let mut expected = json!({
                "offset": "300", "requestedAt": "200", "submitter": "s", "tradeId": PAYMENT,
                "status": "STATUS_ABORTED", "problem": null, "pruned": true,
                "legs": [{"kind": "KIND_ISSUE", "sender": "a", "receiver": "b", "instrument": "EUR",
                          "amount": i64::MAX.to_string(), "lot": "L7@1", "contracts": 3, "memo": memo}],
                "consumed": run("8"), "created": run("9"),
            });
            if is_due("event_id") {
                expected["eventId"] = memo.as_str().into();
            }
            assert_eq!(shown, expected);
            let again = Update::decode(&message.encode_to_vec()[..]).unwrap();
            assert_eq!(again.try_into(), Ok(update(&memo)));
        }
    }

    #[test]
    fn a_field_of_a_later_release_is_passed_over_and_a_damaged_update_never_panics() {
        let encoded = Update::from(update("m m")).0;
        let extended = [&encoded[..], &[15 << 3, 1, 14 << 3 | 5, 0, 0, 0, 0]].concat();
        assert_eq!(read_update(&extended), Some(update("m m")));
        for (place, byte) in (0..encoded.len()).flat_map(|it| [(it, 0), (it, 0x7f), (it, 0xff)]) {
            let mut damaged = encoded.clone();
            damaged[place] = byte;
            read_update(&damaged);
            assert_ne!(read_update(&encoded[..place]), Some(update("m m")));
        }
    }
}
