//! The direct answers to a bank's messages.

use ledger::{Amendment, Offset};

use super::xml::{ISSUER, Xml, time};
use super::{Document, MessageId};
use crate::read::Reason;

/// admi.007.
pub fn receipt(id: &MessageId, subject: &str, status: &str, why: &str) -> Document {
    Document::new("admi.007.001.01", "RctAck", |x| {
        x.leaf("MsgId/MsgId", &id.text);
        x.group("Rpt", |x| {
            x.id("RltdRef/Ref", subject);
            x.group("ReqHdlg", |x| {
                x.leaf("StsCd", status);
                x.narrative("Desc", why, 140);
            });
        });
    })
}

/// sese.024.
pub fn status_advice(reference: &str, statuses: impl FnOnce(&mut Xml)) -> Document {
    Document::new("sese.024.001.12", "SctiesSttlmTxStsAdvc", |x| {
        x.id("TxId/AcctOwnrTxId", reference);
        statuses(x);
    })
}

pub fn rejection(reference: &str, reason: Reason) -> Document {
    status_advice(reference, |x| x.reasons("PrcgSts/Rjctd", &[reason]))
}

pub fn has_settled() -> Reason {
    Reason::new("OTHR", "It has settled")
}

pub fn settled(reference: &str) -> Document {
    status_advice(reference, |x| x.reasons("PrcgSts/AckdAccptd", &[has_settled()]))
}

/// The ledger has given up its history after that offset.
pub fn retraction(reference: &str, after: Offset) -> Document {
    let why = format!(
        "The ledger has given up its history after {}. Later messages about this instruction \
         are void. If you still intend it, send it as you do now, with the ticket.",
        time(after)
    );
    status_advice(reference, |x| {
        x.group("PrcgSts/Prtry", |x| {
            x.group("PrtrySts", |x| {
                x.leaf("Id", "VOID");
                x.leaf("Issr", ISSUER);
            });
            x.narrative("PrtryRsn/AddtlRsnInf", &why, 210);
        });
    })
}

/// What has become of a request to cancel or to modify.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Done,
    /// The counterparty has yet to ask too.
    Pending,
    /// The request is sound, and the instruction is past it.
    Denied(Reason),
    Rejected(Reason),
}

impl Verdict {
    fn write(&self, x: &mut Xml, done: impl FnOnce(&mut Xml), pending: &str) {
        x.group("PrcgSts", |x| match self.clone() {
            Self::Done => done(x),
            Self::Pending => x.reasons(pending, &[awaits_counterparty()]),
            Self::Denied(reason) => x.reasons("Dnd", &[reason]),
            Self::Rejected(reason @ Reason { code: "SAFE" | "NRGN" | "REFE", .. }) => {
                x.reasons("Rjctd", &[reason]);
            }
            Self::Rejected(reason) => x.reasons("Rjctd", &[Reason { code: "OTHR", ..reason }]),
        });
    }
}

pub fn awaits_counterparty() -> Reason {
    Reason::new("CONF", "It is on hold until the counterparty cancels too")
}

/// sese.027.
pub fn cancellation_status(request: &str, reference: &str, verdict: &Verdict) -> Document {
    Document::new("sese.027.001.07", "SctiesTxCxlReqStsAdvc", |x| {
        x.id("CxlReqRef", request);
        x.id("TxId/AcctOwnrTxId/OthrTxId/Id", reference);
        verdict.write(x, |x| x.reasons("Canc", &[Reason::new("CANI", "")]), "PdgCxl");
    })
}

/// sese.031.
pub fn modification_status(
    request: &str,
    reference: &str,
    amendment: Amendment,
    verdict: &Verdict,
) -> Document {
    Document::new("sese.031.001.09", "SctiesSttlmCondModStsAdvc", |x| {
        x.id("ReqRef", request);
        x.group("ReqDtls", |x| {
            x.id("Ref/AcctOwnrTxId", reference);
            amendment.hold.inspect(|it| x.leaf("HldInd/Ind", it));
        });
        verdict.write(x, |x| x.group("Cmpltd", |_| ()), "Pdg");
    })
}
