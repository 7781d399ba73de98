//! What the gateway keeps on the ledger, in an offer's private note: the message that made the offer.
//!
//! So a gateway that has lost its state still confirms the offer as it was instructed, and knows a repeat.

use jiff::civil::Date;
use ledger::{OfferNote, OfferStatus};

use crate::read::{Instruction, Particulars, QuantityForm, Request};
use crate::state::digest;

const MARK: &str = "sese.023";
const NO_DATE: &str = "-";

#[derive(Debug, PartialEq)]
pub struct Origin {
    /// Of all that was read of the message. If a later release prints that otherwise, the node judges a repeat.
    pub digest: u64,
    pub particulars: Particulars,
}

impl Origin {
    pub fn of_message(request: &Request, instruction: &Instruction) -> Self {
        let digest = digest(&format!("{:?} {instruction:?}", request.owner));
        Self { digest, particulars: instruction.particulars.clone() }
    }

    /// `None` unless a gateway has made the offer.
    pub fn of_offer(offer: &OfferStatus) -> Option<Self> {
        Self::read(offer.note.as_str())
    }

    /// Such as `sese.023 00c0ffee00c0ffee F REPU 2027-03-01 DEAL-7`.
    pub fn to_note(&self) -> OfferNote {
        let Particulars { transaction_type, trade_date, common_id, form } = &self.particulars;
        let form = if *form == QuantityForm::FaceAmount { 'F' } else { 'U' };
        let (date, id) = (trade_date.as_deref().unwrap_or(NO_DATE), common_id.as_deref());
        let text = format!(
            "{MARK} {:016x} {form} {transaction_type} {date} {}",
            self.digest,
            id.unwrap_or_default()
        );
        text.parse().expect("a CmonId has up to 35 characters that XML can hold")
    }

    /// Any program may have written the note.
    fn read(note: &str) -> Option<Self> {
        let [MARK, digest, form, kind, date, id] = Vec::from_iter(note.splitn(6, ' '))[..] else {
            return None;
        };
        let particulars = Particulars {
            transaction_type: Particulars::is_transaction_type(kind).then(|| kind.into())?,
            trade_date: date
                .parse::<Date>()
                .ok()
                .filter(|it| it.year() > 1970)
                .map(|it| it.to_string()),
            common_id: (!id.is_empty()).then(|| id.into()),
            form: if form == "F" { QuantityForm::FaceAmount } else { QuantityForm::Units },
        };
        Some(Self { digest: u64::from_str_radix(digest, 16).ok()?, particulars })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_gives_back_all_that_went_into_it_and_another_programs_gives_nothing() {
        let longest = "𝄞".repeat(35);
        for (date, id) in
            [(None, None), (Some("2027-03-01"), Some(" a b ")), (None, Some(&*longest))]
        {
            let particulars = Particulars {
                transaction_type: "REPU".into(),
                trade_date: date.map(Into::into),
                common_id: id.map(Into::into),
                form: QuantityForm::FaceAmount,
            };
            let origin = Origin { digest: 7, particulars };
            assert_eq!(Origin::read(origin.to_note().as_str()), Some(origin));
        }
        for note in ["", "for the desk in Leeds, by noon", "sese.023 7 F <b> - "] {
            assert_eq!(Origin::read(note), None);
        }
    }
}
