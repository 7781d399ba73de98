//! The messages about coupons, dividends and redemptions.

use ledger::{Event, EventKind, InstrumentKind};

use super::Document;
use super::statements::Posting;
use super::xml::{Xml, time};
use crate::directory::{Asset, Holder};

/// An event, with the reference data of what it names.
pub struct CorporateAction {
    /// No other event has it.
    pub id: String,
    pub event: Event,
    pub issuer: Holder,
    pub security: Asset,
    pub currency: Asset,
}

impl CorporateAction {
    pub fn code(&self) -> &'static str {
        match (self.event.kind, self.security.kind) {
            (EventKind::Redemption, _) => "REDM",
            (EventKind::Coupon, InstrumentKind::Bond) => "INTR",
            (EventKind::Coupon, _) => "DVCA",
        }
    }

    /// seev.031.
    pub fn announcement(&self) -> Document {
        let payout = &self.event.payout;
        Document::new("seev.031.001.12", "CorpActnNtfctn", |x| {
            x.group("NtfctnGnlInf", |x| {
                x.leaf("NtfctnTp", "NEWM");
                x.group("PrcgSts/Cd", complete_and_confirmed);
            });
            x.group("CorpActnGnlInf", |x| {
                self.heading(x);
                x.leaf("MndtryVlntryEvtTp/Cd", "MAND");
                x.group("UndrlygScty", |x| x.security(&self.security));
            });
            x.leaf("AcctDtls/ForAllAccts/IdCd", "GENR");
            x.leaf("CorpActnDtls/DtDtls/RcrdDt/Dt/DtTm", time(payout.record_at));
            x.group("CorpActnOptnDtls", |x| {
                x.leaf("OptnNb", "001");
                x.leaf("OptnTp/Cd", "CASH");
                x.leaf("DfltPrcgOrStgInstr/DfltOptnInd", true);
                x.group("CshMvmntDtls", |x| {
                    x.leaf("CdtDbtInd", "CRDT");
                    x.leaf("DtDtls/PmtDt/Dt/DtTm", time(payout.pay_from));
                    self.rate(x);
                });
            });
            x.group("AddtlInf/AddtlTxt", |x| {
                let (rate, Event { instrument, .. }) = (payout.rate, &self.event);
                x.leaf("Lang", "en");
                x.leaf(
                    "AddtlInf",
                    format_args!(
                        "It pays {} of the smallest units of {} for {} of those of {instrument}, rounded down.",
                        rate.numerator, payout.currency, rate.denominator
                    ),
                );
            });
            x.group("Issr", |x| x.party(&self.issuer));
        })
    }

    /// seev.039.
    pub fn cancellation(&self) -> Document {
        Document::new("seev.039.001.11", "CorpActnCxlAdvc", |x| {
            x.group("CxlAdvcGnlInf", |x| {
                x.leaf("CxlRsnCd", "WITH");
                x.group("PrcgSts", complete_and_confirmed);
            });
            x.group("CorpActnGnlInf", |x| {
                self.heading(x);
                x.leaf("MndtryVlntryEvtTp/Cd", "MAND");
                x.security(&self.security);
            });
            x.leaf("AcctsDtls/ForAllAccts/IdCd", "GENR");
        })
    }

    /// seev.036, for the holder's postings of one payment, which is for that `position`.
    pub fn confirmation(
        &self,
        cash: Option<&Posting>,
        taken: Option<&Posting>,
        position: u64,
    ) -> Option<Document> {
        let (any, security) = (cash.or(taken)?, &self.security);
        Some(Document::new("seev.036.001.13", "CorpActnMvmntConf", |x| {
            x.id("TxId/MktInfrstrctrTxId", any.trade.id.as_str());
            x.group("CorpActnGnlInf", |x| {
                self.heading(x);
                x.security(security);
            });
            x.group("AcctDtls", |x| {
                x.id("SfkpgAcct", &any.owner.account_id(35));
                x.group("Bal/ConfdBal/Bal", |x| {
                    x.leaf("ShrtLngPos", "LONG");
                    x.quantity("QtyChc/Qty", security, security.usual_form(), position);
                });
            });
            x.group("CorpActnConfDtls", |x| {
                x.leaf("OptnNb/Nb", "001");
                x.leaf("OptnTp/Cd", "CASH");
                if let Some(it) = taken {
                    x.group("SctiesMvmntDtls", |x| {
                        x.security(security);
                        x.leaf("CdtDbtInd", "DBIT");
                        x.quantity("PstngQty/Qty", security, security.usual_form(), it.units);
                        x.leaf("DtDtls/PstngDt/Dt", it.date);
                    });
                }
                if let Some(it) = cash {
                    x.group("CshMvmntDtls", |x| {
                        x.leaf("CdtDbtInd", "CRDT");
                        x.group("AmtDtls", |x| x.amount("PstngAmt", &it.asset, it.units));
                        x.leaf("DtDtls/PstngDt/Dt", it.date);
                    });
                }
            });
        }))
    }

    fn heading(&self, x: &mut Xml) {
        x.id("CorpActnEvtId", &self.id);
        x.leaf("EvtTp/Cd", self.code());
    }

    /// It is left out unless ISO can give it exactly.
    fn rate(&self, x: &mut Xml) {
        let Some(cash) = self.cash_for_one_unit().filter(|_| self.currency.is_currency()) else {
            return;
        };
        let amount = |x: &mut Xml, name| x.in_currency(name, &self.currency, &cash);
        match self.code() {
            "INTR" => x.group("RateAndAmtDtls/IntrstRateUsdForPmt", |x| amount(x, "Amt")),
            "DVCA" => x.group("RateAndAmtDtls/GrssDvddRate", |x| amount(x, "Amt")),
            _ => x.group("PricDtls/GncCshPricRcvdPerPdct/AmtPric", |x| {
                x.leaf("AmtPricTp", "ACTU");
                amount(x, "PricVal");
            }),
        }
    }

    /// For a whole unit of the security, in at most 18 digits, of which at most 13 follow the point.
    fn cash_for_one_unit(&self) -> Option<String> {
        let power = |exponent: u8| 10_u128.checked_pow(exponent.into());
        let rate = self.event.payout.rate;
        let above = u128::from(rate.numerator).checked_mul(power(self.security.decimals.get())?)?;
        let below =
            u128::from(rate.denominator).checked_mul(power(self.currency.decimals.get())?)?;
        (0..=13).find_map(|places| {
            let scaled = above.checked_mul(power(places)?).filter(|it| it % below == 0)? / below;
            let (whole, part, width) =
                (scaled / power(places)?, scaled % power(places)?, places.into());
            let text =
                if places == 0 { whole.to_string() } else { format!("{whole}.{part:0width$}") };
            (scaled < power(18)?).then_some(text)
        })
    }
}

fn complete_and_confirmed(x: &mut Xml) {
    x.leaf("EvtCmpltnsSts", "COMP");
    x.leaf("EvtConfSts", "CONF");
}
