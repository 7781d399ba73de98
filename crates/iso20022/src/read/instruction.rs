//! sese.023, a settlement instruction.

use ledger::{OfferDirection, Priority};
use serde::{Deserialize, Serialize};

use super::fields::{self, Decimal, need, unsupported, when};
use super::tree::Element;
use super::{Action, PartyId, Quantity, QuantityForm, Reason, Request, SecurityId, When};

/// A confirmation can repeat each of these. Each settles as one delivery, so a repo's return is another instruction.
const TRANSACTION_TYPES: &str = "AUTO BSBK BYIY CLAI CNCB COLI COLO CONV CORP ETFT FCTA INSP ISSU MKDW MKUP NETT NSYN \
    OWNE OWNI PAIR PLAC PORT REAL REDI REDM RELE REPU RODE RVPO SBBK SBRE SECB SECL SLRE SUBS SWIF SWIT SYND TBAC \
    TRAD TRPO TRVO TURN";

#[derive(Debug, PartialEq)]
pub struct Instruction {
    pub direction: OfferDirection,
    pub counterparty: Vec<PartyId>,
    /// The BICs of the depositories that it names.
    pub depositories: Vec<String>,
    pub security: SecurityId,
    pub quantity: Quantity,
    pub cash: Option<(String, Decimal)>,
    pub settles: When,
    pub is_held: bool,
    pub priority: Priority,
    pub allows_parts: bool,
    pub allows_netting: bool,
    pub particulars: Particulars,
}

/// What a confirmation repeats of its instruction. The ledger matches the date and the id only under `--match`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Particulars {
    pub transaction_type: String,
    pub trade_date: Option<String>,
    pub common_id: Option<String>,
    pub form: QuantityForm,
}

impl Particulars {
    pub(crate) fn is_transaction_type(code: &str) -> bool {
        TRANSACTION_TYPES.split(' ').any(|it| it == code)
    }
}

pub(super) fn read(body: &Element) -> Result<Request, Reason> {
    let reference = fields::reference(body, "TxId")?;
    let mut owner = body.at("QtyAndAcctDtls").map(fields::owner).unwrap_or_default();
    let (own_side, other_side) = match body.token("SttlmTpAndAddtlParams/SctiesMvmntTp") {
        Some("DELI") => ("DlvrgSttlmPties/Pty1", "RcvgSttlmPties/Pty1"),
        _ => ("RcvgSttlmPties/Pty1", "DlvrgSttlmPties/Pty1"),
    };
    owner.extend(body.at(own_side).into_iter().flat_map(fields::party));
    let cash_account = body.token("QtyAndAcctDtls/CshAcct/Prtry");
    owner.extend(cash_account.map(|it| PartyId::CashAccount(it.into())));
    Ok(Request {
        reference,
        owner,
        action: Action::Instruct(terms(body, other_side).map(Box::new)),
    })
}

fn terms(body: &Element, other_side: &str) -> Result<Instruction, Reason> {
    body.pass_over("FinInstrmAttrbts OthrAmts OthrBizPties");
    let kind = need(body, "SttlmTpAndAddtlParams", "OTHR", Element::at)?;
    let (direction, is_against_payment) = fields::movement(kind)?;
    if kind.token("RcncltnInd").is_some_and(|it| !NO.contains(&it)) {
        return Err(unsupported("OTHR", "SttlmTpAndAddtlParams/RcncltnInd"));
    }
    let common_id = kind.at("CmonId").map(|_| fields::reference(kind, "CmonId")).transpose()?;

    let trade = need(body, "TradDtls", "DDAT", Element::at)?;
    trade.pass_over(
        "TradId CollTxId PlcOfTrad PlcOfClr DealPric NbOfDaysAcrd OpngClsg InvstrCpcty TradOrgtrRole TpOfPric AffirmSts",
    );
    trade.allow("MtchgSts", "Cd", &["NMAT"]);
    let settles = settlement_date(trade)?;

    let parameters = need(body, "SttlmParams", "SETR", Element::at)?;
    pass_over_defaults(parameters);
    let transaction_type = need(parameters, "SctiesTxTp/Cd", "SETR", Element::token)?;
    if !Particulars::is_transaction_type(transaction_type) {
        return Err(unsupported("SETR", &format!("SttlmParams/SctiesTxTp {transaction_type}")));
    }
    let allows_parts = match parameters.token("PrtlSttlmInd") {
        None | Some("NPAR") => false,
        Some("PART" | "PARQ") => true,
        Some(other) => {
            return Err(unsupported("OTHR", &format!("SttlmParams/PrtlSttlmInd {other}")));
        }
    };

    let quantity = fields::quantity(need(body, "QtyAndAcctDtls", "DQUA", Element::at)?)?;
    let instruction = Instruction {
        direction,
        counterparty: fields::party(need(body, other_side, "ICAG", Element::at)?),
        depositories: depositories(body),
        security: fields::security(body)?,
        cash: cash(body, direction, is_against_payment, settles)?,
        settles,
        is_held: fields::hold(parameters)?.unwrap_or_default(),
        priority: fields::priority(parameters)?.unwrap_or(Priority::Normal),
        allows_parts,
        allows_netting: fields::flag(parameters, "NetgElgblty")?.unwrap_or_default(),
        particulars: Particulars {
            transaction_type: transaction_type.into(),
            trade_date: trade_date(trade)?,
            common_id: common_id.map(|it| it.to_string()),
            form: quantity.form,
        },
        quantity,
    };
    super::check_all_read(body).map(|()| instruction)
}

const YES: &[&str] = &["true", "1"];
const NO: &[&str] = &["false", "0"];

fn pass_over_defaults(parameters: &Element) {
    parameters.pass_over("MktClntSd SttlgCpcty TaxCpcty XpsrTp");
    parameters.allow("SttlmTxCond", "Cd", &["NOMC"]);
    parameters.allow("SttlmSysMtd", "Cd", &["NSET"]);
    parameters.allow("CshClrSys", "Cd", &["GROS"]);
    parameters.allow("SctiesRTGS", "Ind", YES);
    parameters.allow("BnfclOwnrsh", "Ind", YES);
    parameters.allow("CCPElgblty", "Ind", NO);
}

fn settlement_date(trade: &Element) -> Result<When, Reason> {
    let Some(code) = trade.at("SttlmDt/DtCd") else { return when(trade, "SttlmDt/Dt", "DDAT") };
    code.at("Prtry").inspect(|it| it.pass_over("Issr SchmeNm"));
    match code.token("Prtry/Id") {
        Some(When::UNDATED_CODE) => Ok(When::Undated),
        _ => Err(unsupported("DDAT", "SttlmDt/DtCd other than the Prtry code ASAP")),
    }
}

fn trade_date(trade: &Element) -> Result<Option<String>, Reason> {
    let text = trade.token("TradDt/Dt/Dt").or_else(|| trade.token("TradDt/Dt/DtTm"));
    let why = || Reason::new("DTRD", "TradDt must be a date such as 2027-03-01");
    text.map(|it| fields::leading_date(it).map(|it| it.to_string()).ok_or_else(why)).transpose()
}

/// The parties behind `Pty1` are its own clients, who have no account on the ledger.
fn depositories(body: &Element) -> Vec<String> {
    let sides = ["DlvrgSttlmPties", "RcvgSttlmPties"].into_iter().filter_map(|it| body.at(it));
    let depository = |side: &Element| {
        side.pass_over("Pty2 Pty3 Pty4 Pty5");
        side.at("Dpstry")?.pass_over("LEI AltrnId PrcgDt PrcgId AddtlInf");
        side.token("Dpstry/Id/AnyBIC").map(str::to_owned)
    };
    sides.filter_map(depository).collect()
}

fn cash(
    body: &Element,
    direction: OfferDirection,
    is_against_payment: bool,
    settles: When,
) -> Result<Option<(String, Decimal)>, Reason> {
    let refuse = |why: &str| Err(Reason::new("DMON", why));
    let Some(cash) = body.at("SttlmAmt") else {
        return if is_against_payment { refuse("APMT needs SttlmAmt") } else { Ok(None) };
    };
    let amount = Decimal::read(body, "SttlmAmt/Amt", "DMON")?;
    if !is_against_payment {
        cash.pass_over("CdtDbtInd");
        return if amount.is_zero() { Ok(None) } else { refuse("FREE takes no SttlmAmt") };
    }
    cash.pass_over("AcrdIntrstInd StmpDtyInd BrkrgAmtInd RsrchFeeInd");
    let expected = if direction == OfferDirection::Deliver { "CRDT" } else { "DBIT" };
    if cash.token("CdtDbtInd") != Some(expected) {
        return refuse(&format!("SttlmAmt/CdtDbtInd must be {expected}, since the receiver pays"));
    }
    let day = body.token("TradDtls/SttlmDt/Dt/DtTm").and_then(fields::leading_date).map(When::On);
    if cash.at("ValDt").is_some()
        && ![Some(settles), day].contains(&Some(when(cash, "ValDt", "DDAT")?))
    {
        return Err(unsupported("DDAT", "SttlmAmt/ValDt other than SttlmDt or its day"));
    }
    let currency = cash.at("Amt").and_then(|it| it.currency.clone());
    Ok(Some((currency.ok_or_else(|| Reason::new("NCRR", "SttlmAmt/Amt needs Ccy"))?, amount)))
}
