//! The pages of statements, and the messages about one movement.

use std::sync::Arc;

use jiff::civil::Date;
use ledger::{LegKind, Memo, Offset, Reference, TradeKey};

use super::events::CorporateAction;
use super::xml::{Xml, decimal, time};
use super::{Document, MessageId};
use crate::directory::{Asset, Holder};

/// Stands for the `TxId` of a trade that no sese.023 or offer has instructed.
pub const NO_REFERENCE: &str = "NONREF";

/// One debit or credit of an account.
pub struct Posting {
    pub owner: Holder,
    pub at: Offset,
    pub date: Date,
    pub trade: TradeKey,
    /// Its place among the party's postings of that trade.
    pub place: u32,
    /// Only a trade that settles one of the party's offers, or its move between its own accounts, has this.
    pub reference: Option<Reference>,
    pub is_of_offer: bool,
    pub asset: Asset,
    pub units: u64,
    pub is_credit: bool,
    pub counterparty: Holder,
    /// The cash that these securities moved against.
    pub payment: Option<(Asset, u64)>,
    /// This is such cash, or settles an offer.
    pub is_settlement: bool,
    pub kind: LegKind,
    pub memo: Memo,
    /// The event that the trade pays.
    pub event: Option<Arc<CorporateAction>>,
}

pub struct Page<'a> {
    pub owner: &'a Holder,
    /// All pages of a statement share it.
    pub statement: MessageId,
    pub id: MessageId,
    pub number: u32,
    pub is_last: bool,
    pub period: Period,
}

/// A statement has the commits after `opening`, up to and including `closing`.
#[derive(Clone, Copy)]
pub struct Period {
    pub date: Date,
    pub opening: Offset,
    pub closing: Offset,
    pub is_whole_day: bool,
}

impl Period {
    fn span(&self, x: &mut Xml) {
        x.leaf("FrDtTm", time(Offset(self.opening.0 + 1)));
        x.leaf("ToDtTm", time(self.closing));
    }

    fn frequency(&self, x: &mut Xml) {
        x.leaf("Frqcy/Cd", if self.is_whole_day { "DAIL" } else { "INDA" });
        x.leaf("UpdTp/Cd", "COMP");
    }
}

impl Page<'_> {
    fn heading(&self, x: &mut Xml, details: impl FnOnce(&mut Xml)) {
        x.page("Pgntn", self.number, self.is_last);
        x.group("StmtGnlDtls", |x| {
            x.leaf("StmtId", &self.statement.text);
            details(x);
        });
        x.account(self.owner);
    }

    fn settled_basis(&self, x: &mut Xml, has_entries: bool) {
        self.period.frequency(x);
        x.leaf("StmtBsis/Cd", "SETT");
        x.leaf("ActvtyInd", has_entries);
        x.leaf("SubAcctInd", false);
    }

    /// semt.002.
    pub fn holdings(&self, balances: &[(Asset, u128)]) -> Document {
        Document::new("semt.002.001.11", "SctiesBalCtdyRpt", |x| {
            self.heading(x, |x| {
                match self.period.is_whole_day {
                    true => x.leaf("StmtDtTm/Dt", self.period.date),
                    false => x.leaf("StmtDtTm/DtTm", time(self.period.closing)),
                }
                self.settled_basis(x, !balances.is_empty());
            });
            for (asset, units) in balances {
                x.group("BalForAcct", |x| {
                    x.security(asset);
                    x.group("AggtBal", |x| {
                        x.leaf("ShrtLngInd", "LONG");
                        x.quantity("Qty/Qty/Qty", asset, asset.usual_form(), *units);
                    });
                });
            }
        })
    }

    /// semt.017.
    pub fn postings(&self, postings: &[Posting]) -> Document {
        let mut sorted = Vec::from_iter(postings);
        sorted.sort_by_key(|it| &it.asset.instrument);
        Document::new("semt.017.001.12", "SctiesTxPstngRpt", |x| {
            self.heading(x, |x| {
                x.group("StmtPrd/FrDtTmToDtTm", |x| self.period.span(x));
                self.settled_basis(x, !postings.is_empty());
            });
            for alike in sorted.chunk_by(|one, next| one.asset.instrument == next.asset.instrument)
            {
                x.group("FinInstrmDtls", |x| {
                    x.security(&alike[0].asset);
                    alike.iter().for_each(|it| x.group("Tx", |x| it.transaction(x)));
                });
            }
        })
    }

    /// semt.018.
    pub fn pending(&self, entries: &Xml) -> Document {
        Document::new("semt.018.001.13", "SctiesTxPdgRpt", |x| {
            self.heading(x, |x| {
                x.leaf("StmtDtTm/DtTm", time(self.id.at));
                self.period.frequency(x);
                x.leaf("StmtStr", "TRAN");
                x.leaf("ActvtyInd", !entries.text.is_empty());
            });
            x.append(entries);
        })
    }

    /// camt.053, with the balances before and after this page's entries.
    pub fn cash(
        &self,
        currency: &Asset,
        before: i128,
        entries: &[Posting],
        after: i128,
    ) -> Document {
        Document::new("camt.053.001.10", "BkToCstmrStmt", |x| {
            group_header(x, &self.id);
            x.group("Stmt", |x| {
                x.leaf("Id", &self.statement.text);
                x.page("StmtPgntn", self.number, self.is_last);
                x.group("FrToDt", |x| self.period.span(x));
                x.cash_account(self.owner, currency);
                let first = if self.number == 1 { "OPBD" } else { "ITBD" };
                let last = if self.is_last && self.period.is_whole_day { "CLBD" } else { "ITBD" };
                for (kind, units) in [(first, before), (last, after)] {
                    x.group("Bal", |x| {
                        x.leaf("Tp/CdOrPrtry/Cd", kind);
                        x.money(currency, units.unsigned_abs(), "CdtDbtInd", units >= 0);
                        x.leaf("Dt/Dt", self.period.date);
                    });
                }
                entries.iter().for_each(|it| x.group("Ntry", |x| it.entry(x)));
            });
        })
    }
}

fn group_header(x: &mut Xml, id: &MessageId) {
    x.group("GrpHdr", |x| {
        x.leaf("MsgId", &id.text);
        x.leaf("CreDtTm", time(id.at));
    });
}

impl Posting {
    /// camt.054.
    pub fn notification(&self, id: &MessageId) -> Document {
        Document::new("camt.054.001.10", "BkToCstmrDbtCdtNtfctn", |x| {
            group_header(x, id);
            x.group("Ntfctn", |x| {
                x.leaf("Id", &id.text);
                x.cash_account(&self.owner, &self.asset);
                x.group("Ntry", |x| self.entry(x));
            });
        })
    }

    /// sese.025, for securities that have moved without an offer.
    pub fn confirmation(&self) -> Document {
        let owner = &self.owner;
        let transaction_type = match self.kind {
            LegKind::Issue { .. } => "ISSU",
            LegKind::Redeem => "REDM",
            LegKind::Transfer if self.counterparty.party == owner.party => "OWNI",
            LegKind::Transfer => "TRAD",
        };
        Document::new("sese.025.001.11", "SctiesSttlmTxConf", |x| {
            x.group("TxIdDtls", |x| {
                x.id("AcctOwnrTxId", self.reference());
                x.id("MktInfrstrctrTxId", self.trade.id.as_str());
                x.movement(!self.is_credit, self.payment.is_some());
                self.name_event(x);
            });
            x.leaf("TradDtls/FctvSttlmDt/Dt/Dt", self.date);
            x.security(&self.asset);
            x.group("QtyAndAcctDtls", |x| {
                x.quantity("SttldQty/Qty", &self.asset, self.asset.usual_form(), self.units);
                x.account(owner);
            });
            x.leaf("SttlmParams/SctiesTxTp/Cd", transaction_type);
            x.parties(!self.is_credit, owner, &self.counterparty);
            if let Some((currency, units)) = &self.payment {
                x.group("SttldAmt", |x| x.money(currency, *units, "CdtDbtInd", !self.is_credit));
            }
        })
    }

    fn entry(&self, x: &mut Xml) {
        x.money(&self.asset, self.units, "CdtDbtInd", self.is_credit);
        x.leaf("Sts/Cd", "BOOK");
        x.leaf("BookgDt/DtTm", time(self.at));
        x.leaf("ValDt/Dt", self.date);
        let [domain, family, kind] = match (&self.event, self.is_settlement, self.is_credit) {
            (Some(event), ..) => ["SECU", "CUST", event.code()],
            (_, true, _) => ["SECU", "SETT", "TRAD"],
            (_, false, true) => ["PMNT", "RCDT", "BOOK"],
            (_, false, false) => ["PMNT", "ICDT", "BOOK"],
        };
        x.group("BkTxCd/Domn", |x| {
            x.leaf("Cd", domain);
            x.group("Fmly", |x| {
                x.leaf("Cd", family);
                x.leaf("SubFmlyCd", kind);
            });
        });
        x.group("NtryDtls/TxDtls", |x| {
            x.group("Refs", |x| {
                self.reference.as_ref().inspect(|it| x.id("AcctOwnrTxId", it.as_str()));
                x.id("MktInfrstrctrTxId", self.trade.id.as_str());
            });
            let role =
                if self.is_credit { "RltdPties/Dbtr/Pty/Nm" } else { "RltdPties/Cdtr/Pty/Nm" };
            x.leaf(role, &self.counterparty.party);
            let memo = Vec::from_iter(self.memo.as_str().chars());
            if !memo.is_empty() {
                x.group("RmtInf", |x| {
                    memo.chunks(140).for_each(|it| x.leaf("Ustrd", String::from_iter(it)))
                });
            }
            if let Some(event) = &self.event {
                x.group("CorpActn", |x| {
                    x.leaf("EvtTp", event.code());
                    x.id("EvtId", &event.id);
                });
            }
        });
    }

    fn name_event(&self, x: &mut Xml) {
        self.event.as_ref().inspect(|it| x.id("CorpActnEvtId", &it.id));
    }

    fn reference(&self) -> &str {
        self.reference.as_ref().map_or(NO_REFERENCE, Reference::as_str)
    }

    fn transaction(&self, x: &mut Xml) {
        x.id("AcctOwnrTxId", self.reference());
        x.id("MktInfrstrctrTxId", self.trade.id.as_str());
        self.name_event(x);
        x.group("TxDtls", |x| {
            x.leaf("TxActvty/Cd", if self.event.is_some() { "CORP" } else { "SETT" });
            x.movement(!self.is_credit, self.payment.is_some());
            x.quantity("PstngQty/Qty", &self.asset, self.asset.usual_form(), self.units);
            if let Some((currency, units)) = &self.payment
                && currency.is_currency()
                && decimal(currency, (*units).into(), 5).is_some()
            {
                x.group("PstngAmt", |x| x.money(currency, *units, "CdtDbt", !self.is_credit));
            }
            x.leaf("FctvSttlmDt/Dt", self.date);
            x.parties(!self.is_credit, &self.owner, &self.counterparty);
            x.narrative("TxAddtlDtls", self.memo.as_str(), 350);
        });
    }
}
