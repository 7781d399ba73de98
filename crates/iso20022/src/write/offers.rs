//! What is said of an offer: its status, its confirmations, and its allegement against this party.

use std::sync::Arc;

use ledger::{
    Calendar, Hours, InstructionState, InstrumentKind, NearMiss, Obstacle, OfferStatus, TradeId,
    Window,
};

use super::Document;
use super::answers::{awaits_counterparty, has_settled, status_advice};
use super::xml::{ISSUER, Xml, time};
use crate::branch::Branch;
use crate::directory::{Asset, Holder};
use crate::read::{Particulars, QuantityForm, Reason, When};

const FROZEN: &str = "Frozen, as the ledger has given up history. If you still intend it, send it again with the \
                      ticket from your operator, as ticket.TICKET in AppHdr/BizSvc";

/// An offer with the reference data of all that it names.
pub struct Described {
    pub offer: OfferStatus,
    pub own: Holder,
    pub other: Holder,
    pub security: Asset,
    pub currency: Option<Asset>,
    pub calendar: Arc<Calendar>,
    /// Its settlement date, unless it has a time instead, or neither.
    pub date: Option<String>,
    pub branch: Branch,
    /// An offer that was not made through a gateway has none.
    pub particulars: Option<Particulars>,
    /// This is set if `offer` stands for a leg of the party's instruction for that trade.
    pub trade: Option<TradeId>,
}

impl Described {
    /// An allegement goes by its number, since the other party's reference is private.
    pub fn reference(&self) -> String {
        let OfferStatus { reference, number, .. } = &self.offer;
        reference.as_ref().map_or_else(|| format!("ALLEGED-{number}"), ToString::to_string)
    }

    fn form(&self) -> QuantityForm {
        self.particulars.as_ref().map_or(self.security.usual_form(), |it| it.form)
    }

    fn quantity(&self, x: &mut Xml, path: &str, units: u64) {
        x.quantity(path, &self.security, self.form(), units);
    }

    fn cash(&self, x: &mut Xml, path: &str, units: u64) {
        if let Some(currency) = &self.currency {
            x.group(path, |x| x.money(currency, units, "CdtDbtInd", self.offer.terms.delivers()));
        }
    }

    fn movement(&self, x: &mut Xml) {
        x.movement(self.offer.terms.delivers(), self.currency.is_some());
    }

    fn parties(&self, x: &mut Xml) {
        x.parties(self.offer.terms.delivers(), &self.own, &self.other);
    }

    fn settlement_date(&self, x: &mut Xml) {
        match (&self.date, self.offer.controls.settle_from) {
            (Some(date), _) => x.leaf("SttlmDt/Dt/Dt", date),
            (None, Some(from)) => x.leaf("SttlmDt/Dt/DtTm", time(from)),
            (None, None) => x.group("SttlmDt/DtCd/Prtry", |x| {
                x.leaf("Id", When::UNDATED_CODE);
                x.leaf("Issr", ISSUER);
            }),
        }
    }

    /// The one that is matched, or else the one that the instruction gave.
    fn common_id(&self, x: &mut Xml) {
        let matched = self.offer.terms.particulars.common_id.as_ref().map(|it| it.as_str());
        let given = || self.particulars.as_ref()?.common_id.as_deref();
        matched.or_else(given).inspect(|it| x.id("CmonId", it));
    }

    fn trade_date(&self, x: &mut Xml) {
        let matched = self.offer.terms.particulars.trade_date.map(|it| it.to_string());
        let given = || self.particulars.as_ref()?.trade_date.clone();
        matched.or_else(given).inspect(|it| x.leaf("TradDt/Dt/Dt", it));
    }

    fn transaction_type(&self, x: &mut Xml) {
        x.leaf(
            "SctiesTxTp/Cd",
            self.particulars.as_ref().map_or("TRAD", |it| &it.transaction_type),
        );
    }

    /// A stream does not say this, so it is worked out as the node does.
    fn is_failing(&self) -> bool {
        if self.trade.is_some() {
            return self.offer.is_failing;
        }
        let has_cash =
            self.currency.iter().chain([&self.security]).any(|it| it.kind == InstrumentKind::Cash);
        let hours = if has_cash { Hours::UntilCashCutOff } else { Hours::UntilClose };
        let from = self.offer.controls.settle_from;
        from.is_some_and(|from| self.calendar.is_failing(Window { from, hours }, self.offer.offset))
    }

    fn processing_status(&self, x: &mut Xml, path: &str) {
        let asked_by_other = Obstacle::CancelRequested(self.other.party.clone());
        let cancelled = |x: &mut Xml, code, why| x.reasons("Canc", &[Reason::new(code, why)]);
        x.group(path, |x| match self.offer.state {
            InstructionState::Cancelled => cancelled(x, "CANI", ""),
            InstructionState::Expired | InstructionState::OVERLOADED => {
                cancelled(x, "CANS", "Its time has run out");
            }
            InstructionState::Failed(_) => cancelled(x, "CANS", "It has failed for good"),
            InstructionState::Settled => x.reasons("AckdAccptd", &[has_settled()]),
            _ if self.offer.is_cancel_requested => x.reasons("PdgCxl", &[awaits_counterparty()]),
            _ if self.offer.waiting_for.contains(&asked_by_other) => x.group("CxlReqd", |_| ()),
            _ => x.reasons("AckdAccptd", &[]),
        });
    }

    /// An attempt in flight says nothing yet, since a cancellation may have crossed it.
    fn matching_status(&self) -> Option<Xml> {
        let mut x = Xml::default();
        match self.offer.state {
            InstructionState::Pending => x.group("MtchgSts/Mtchd", |_| ()),
            state if !state.is_final() && self.offer.settled_quantity > 0 => {
                x.group("MtchgSts/Mtchd", |_| ());
            }
            InstructionState::Unmatched | InstructionState::Mismatched => {
                let near_misses = self.offer.near_misses.iter().map(|it| match it {
                    NearMiss::Counterparty(_) => "ICAG",
                    NearMiss::Direction(_) => "DELN",
                    NearMiss::Instrument(_) => "DSEC",
                    NearMiss::Quantity(_) => "DQUA",
                    NearMiss::Currency(Some(_)) if self.currency.is_some() => "NCRR",
                    NearMiss::Currency(_) => "FRAP",
                    NearMiss::CashAmount(_) => "DMON",
                    NearMiss::SettleFrom(_) | NearMiss::SettleDate(_) => "DDAT",
                    NearMiss::Account(_) | NearMiss::CounterpartyAccount(_) => "SAFE",
                    NearMiss::CommonId(_) => "IIND",
                    NearMiss::TradeDate(_) => "DTRD",
                });
                let codes = ["CMIS"].into_iter().chain(near_misses);
                x.reasons("MtchgSts/Umtchd", &Vec::from_iter(codes.map(|it| Reason::new(it, ""))));
            }
            _ => return None,
        }
        Some(x)
    }

    fn settlement_status(&self) -> Option<Xml> {
        let (offer, is_failing) = (&self.offer, self.is_failing());
        let is_matched = offer.state == InstructionState::Pending || offer.settled_quantity > 0;
        // That the counterparty is not ready gets no code, since `CLAC` and `CMON` would disclose its shortage.
        let code = |obstacle: &Obstacle| match obstacle {
            Obstacle::Funds(it) if *it == offer.terms.instrument => Some("LACK"),
            Obstacle::Funds(_) => Some("MONY"),
            Obstacle::Account(_) => Some("BLOC"),
            Obstacle::Hold(party) if *party != self.own.party => Some("PRCY"),
            Obstacle::Date(_) | Obstacle::Closed => Some(if is_failing { "CYCL" } else { "FUTU" }),
            _ => obstacle.is_suspension().then_some("PRSY"),
        };
        let mut codes =
            Vec::from_iter(offer.waiting_for.iter().filter(|_| is_matched).filter_map(code));
        let is_frozen = offer.waiting_for.contains(&Obstacle::Frozen);
        codes.extend(is_frozen.then_some("PRSY"));
        codes.extend(offer.controls.is_held.then_some("PREA"));
        codes.extend((offer.settled_quantity > 0).then_some("PART"));
        if offer.state.is_final() || codes.is_empty() && !is_matched && !is_failing {
            return None;
        }
        codes.sort_unstable();
        codes.dedup();
        let explained =
            |code| Reason::new(code, if is_frozen && code == "PRSY" { FROZEN } else { "" });
        let (mut x, reasons) = (Xml::default(), codes.into_iter().map(explained));
        x.reasons(
            if is_failing { "SttlmSts/Flng" } else { "SttlmSts/Pdg" },
            &Vec::from_iter(reasons),
        );
        Some(x)
    }

    /// The statuses of a sese.024, which is sent whenever they change.
    pub fn statuses(&self) -> Xml {
        let mut x = Xml::default();
        self.processing_status(&mut x, "PrcgSts");
        [self.matching_status(), self.settlement_status()]
            .iter()
            .flatten()
            .for_each(|it| x.append(it));
        x
    }

    pub fn status_advice(&self) -> Document {
        status_advice(&self.reference(), |x| x.append(&self.statuses()))
    }

    /// sese.025, for what has settled beyond this quantity and this cash.
    pub fn confirmation(&self, earlier_quantity: u64, earlier_cash: u64) -> Document {
        let offer = &self.offer;
        let left = offer.terms.quantity.get().saturating_sub(offer.settled_quantity);
        let is_part = left > 0 || earlier_quantity > 0;
        Document::new("sese.025.001.11", "SctiesSttlmTxConf", |x| {
            x.group("TxIdDtls", |x| {
                x.id("AcctOwnrTxId", &self.reference());
                offer.settlements.last().inspect(|it| x.id("MktInfrstrctrTxId", it.id.as_str()));
                self.movement(x);
                self.common_id(x);
            });
            if is_part {
                x.leaf("AddtlParams/PrtlSttlm", if left > 0 { "PAIN" } else { "PARC" });
            }
            x.group("TradDtls", |x| {
                self.trade_date(x);
                self.settlement_date(x);
                x.leaf("FctvSttlmDt/Dt/Dt", self.calendar.date_at(offer.offset));
            });
            x.security(&self.security);
            x.group("QtyAndAcctDtls", |x| {
                self.quantity(x, "SttldQty/Qty", offer.settled_quantity - earlier_quantity);
                if is_part {
                    self.quantity(x, "PrevslySttldQty", earlier_quantity);
                    self.quantity(x, "RmngToBeSttldQty", left);
                    self.cash(x, "PrevslySttldAmt", earlier_cash);
                }
                x.account(&self.own);
            });
            x.group("SttlmParams", |x| self.transaction_type(x));
            self.parties(x);
            self.cash(x, "SttldAmt", offer.settled_cash - earlier_cash);
        })
    }

    /// An allegement gives the instruction as the other party made it.
    fn alleged_movement(&self, x: &mut Xml) {
        x.movement(!self.offer.terms.delivers(), self.currency.is_some());
    }

    /// sese.028.
    pub fn allegement(&self) -> Document {
        let offer = &self.offer;
        Document::new("sese.028.001.10", "SctiesSttlmTxAllgmtNtfctn", |x| {
            x.id("TxId", &self.reference());
            x.group("SttlmTpAndAddtlParams", |x| {
                self.alleged_movement(x);
                self.common_id(x);
            });
            x.group("TradDtls", |x| {
                self.trade_date(x);
                self.settlement_date(x);
            });
            x.security(&self.security);
            x.group("QtyAndAcctDtls", |x| {
                self.quantity(x, "SttlmQty", offer.terms.quantity.get());
                x.account(&self.own);
            });
            x.group("SttlmParams", |x| {
                self.transaction_type(x);
                x.leaf("PrtlSttlmInd", if offer.min_partial.is_some() { "PART" } else { "NPAR" });
            });
            self.parties(x);
            if let Some(currency) = &self.currency {
                let (units, is_credit) = (offer.terms.cash_amount(), !offer.terms.delivers());
                x.group("SttlmAmt", |x| x.money(currency, units, "CdtDbtInd", is_credit));
            }
        })
    }

    /// sese.029.
    pub fn removal(&self) -> Document {
        Document::new("sese.029.001.06", "SctiesSttlmAllgmtRmvlAdvc", |x| {
            x.group("AcctSvcrTxId", |x| {
                x.id("TxId", &self.reference());
                self.alleged_movement(x);
            });
            x.account(&self.own);
        })
    }

    /// Its entry in a semt.018, with what is still to settle.
    pub fn pending_entry(&self, x: &mut Xml) {
        let OfferStatus { terms, settled_quantity, settled_cash, .. } = &self.offer;
        x.group("Txs", |x| {
            x.id("AcctOwnrTxId", &self.reference());
            self.trade.iter().for_each(|it| x.id("MktInfrstrctrTxId", it.as_str()));
            x.group("TxDtls", |x| {
                x.leaf("TxActvty/Cd", "SETT");
                self.movement(x);
                x.security(&self.security);
                self.quantity(
                    x,
                    "PstngQty/Qty",
                    terms.quantity.get().saturating_sub(*settled_quantity),
                );
                if self.currency.as_ref().is_some_and(Asset::is_currency) {
                    self.cash(x, "PstngAmt", terms.cash_amount().saturating_sub(*settled_cash));
                }
                self.settlement_date(x);
                self.parties(x);
            });
            self.processing_status(x, "StsAndRsn/InstrPrcgSts");
            for status in [self.matching_status(), self.settlement_status()].iter().flatten() {
                x.group("StsAndRsn", |x| x.append(status));
            }
        });
    }
}
