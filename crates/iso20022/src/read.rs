//! Reads a bank's message into a request, without asking the ledger anything.
//!
//! **Invariant: no element is dropped unseen.** Each is read, or is listed here as one that changes no terms.
//! Any other rejects the request by its name. So other versions of the three messages are safe to take too.

mod envelope;
mod fields;
mod instruction;
pub mod many;
#[cfg(test)]
mod tests;
mod tree;

use ledger::{Amendment, OfferDirection, Reference, Ticket};

pub use self::fields::{PartyId, Quantity, QuantityForm, SecurityId, When};
use self::fields::{need, owner, priority, quantity, reference};
pub use self::instruction::{Instruction, Particulars};
use self::tree::Element;
pub(crate) use self::tree::is_xml_char;

pub const MAX_MESSAGE_BYTES: usize = 256 << 10;
const MAX_MODIFICATIONS: usize = 100;
pub(crate) const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

#[derive(Debug, PartialEq)]
pub struct Message {
    /// The header's `BizMsgIdr`.
    pub id: Option<String>,
    /// From the header's `BizSvc`. It is all that tells a message which was decided after a loss from an earlier one.
    pub ticket: Option<Ticket>,
    /// Only a sese.030 has more than one.
    pub requests: Vec<Request>,
}

#[derive(Debug, PartialEq)]
pub struct Request {
    pub reference: Reference,
    /// Every way in which the message names the account's owner.
    pub owner: Vec<PartyId>,
    pub action: Action,
}

#[derive(Debug, PartialEq)]
pub enum Action {
    Instruct(Result<Box<Instruction>, Reason>),
    Cancel(Result<Cancellation, Reason>),
    Modify(Result<Amendment, Reason>),
}

/// What a sese.020 says of the instruction that it means.
#[derive(Debug, PartialEq)]
pub struct Cancellation {
    pub direction: OfferDirection,
    pub is_against_payment: bool,
    pub securities: Option<(SecurityId, Quantity)>,
}

/// One of ISO's reason codes, with a sentence.
#[derive(Clone, Debug, PartialEq)]
pub struct Reason {
    pub code: &'static str,
    pub text: String,
}

impl Reason {
    pub fn new(code: &'static str, text: impl Into<String>) -> Self {
        Self { code, text: text.into() }
    }
}

/// Why a message is answered with admi.007.
#[derive(Debug, PartialEq)]
pub struct Unreadable {
    pub id: Option<String>,
    pub why: String,
}

pub fn read(bytes: &[u8]) -> Result<Message, Unreadable> {
    read_whole(&decode(bytes)?)
}

/// For a whole file or call, whose envelope must hide no second message.
pub(crate) fn read_whole(text: &str) -> Result<Message, Unreadable> {
    let message = read_text(text)?;
    let parts = envelope::parts(text).unwrap_or_default();
    let Some(stray) = parts.iter().find(|it| it.kind == envelope::Kind::Stray) else {
        return Ok(message);
    };
    let line = text[..stray.span.start].split('\n').count();
    let why = format!("Line {line} has a second message, so none is taken. {}", many::NO_DOCUMENT);
    Err(Unreadable { id: message.id, why })
}

pub(crate) fn decode(bytes: &[u8]) -> Result<String, Unreadable> {
    decode_within(("A message", MAX_MESSAGE_BYTES), bytes)
}

pub(crate) fn decode_within(
    (what, most): (&str, usize),
    bytes: &[u8],
) -> Result<String, Unreadable> {
    let anonymous = |why| Unreadable { id: None, why };
    if bytes.len() > most {
        return Err(anonymous(format!("{what} has at most {} KiB", most >> 10)));
    }
    // XML that declares the order of its bytes has no mark for it.
    let mark: &[u8] = match bytes {
        [0, b'<', ..] => b"\xfe\xff",
        [b'<', 0, ..] => b"\xff\xfe",
        _ => b"",
    };
    input::decode(&[mark, bytes].concat()).map(String::from).map_err(|it| anonymous(it.to_string()))
}

/// It checks no size, since a message that came as UTF-16 may have grown.
pub(crate) fn read_text(text: &str) -> Result<Message, Unreadable> {
    let root = Element::parse(text).map_err(|why| Unreadable { id: None, why })?;
    let (mut headers, mut documents) = (Vec::new(), Vec::new());
    unwrap(&root, "", &mut headers, &mut documents);
    let id = headers.first().and_then(|it| it.text("BizMsgIdr"));
    let id = id.filter(|it| !it.is_empty()).map(str::to_owned);
    let ticket = headers.first().and_then(|it| it.token("BizSvc")?.strip_prefix("ticket."));
    let ticket = ticket.map(str::parse).transpose().map_err(|why| format!("AppHdr/BizSvc: {why}"));
    let requests = match documents[..] {
        [(document, namespace)] if headers.len() <= 1 => {
            requests(document, namespace, headers.pop())
        }
        _ => Err("A message has exactly one Document, and at most one AppHdr".into()),
    };
    match requests.and_then(|requests| Ok((ticket?, requests))) {
        Ok((ticket, requests)) => Ok(Message { id, ticket, requests }),
        Err(why) => Err(Unreadable { id, why }),
    }
}

/// ISO leaves the envelope to each network, so any will do.
fn unwrap<'a>(
    element: &'a Element,
    inherited: &'a str,
    headers: &mut Vec<&'a Element>,
    documents: &mut Vec<(&'a Element, &'a str)>,
) {
    let namespace = element.namespace.as_deref().unwrap_or(inherited);
    match element.name.as_str() {
        "AppHdr" => headers.push(element),
        "Document" => documents.push((element, namespace)),
        _ => element.children.iter().for_each(|it| unwrap(it, namespace, headers, documents)),
    }
}

fn requests(
    document: &Element,
    namespace: &str,
    header: Option<&Element>,
) -> Result<Vec<Request>, String> {
    let definition = namespace.strip_prefix(NAMESPACE);
    let definition = definition
        .ok_or_else(|| format!("The Document's namespace must begin with {NAMESPACE}"))?;
    let in_header = |name| header.and_then(|it| it.token(name));
    if in_header("MsgDefIdr").is_some_and(|it| it != definition) {
        return Err(format!("AppHdr/MsgDefIdr is not the Document's {definition}"));
    }
    if in_header("CpyDplct").is_some_and(|it| it != "DUPL") {
        return Err("AppHdr/CpyDplct marks a copy for information, which is not carried out".into());
    }
    let body = |name| {
        let only = document.at(name).filter(|_| document.children.len() == 1);
        only.ok_or_else(|| format!("The Document must hold one {name}, and nothing else"))
    };
    let requests = match definition.rsplit_once('.').unwrap_or_default().0 {
        "sese.023.001" => instruction::read(body("SctiesSttlmTxInstr")?).map(|it| vec![it]),
        "sese.020.001" => cancellation(body("SctiesTxCxlReq")?).map(|it| vec![it]),
        "sese.030.001" => modifications(body("SctiesSttlmCondsModReq")?),
        _ => {
            return Err(format!(
                "Only sese.023, sese.020 and sese.030 are taken, and not {definition}"
            ));
        }
    };
    requests.map_err(|reason| reason.text)
}

fn check_all_read(element: &Element) -> Result<(), Reason> {
    element.unread().map_or(Ok(()), |path| Err(fields::unsupported("OTHR", &path)))
}

fn cancellation(body: &Element) -> Result<Request, Reason> {
    let id = need(body, "AcctOwnrTxId/SctiesSttlmTxId", "REFE", Element::at)?;
    let (reference, owner) = (reference(id, "TxId")?, owner(body));
    let read = || {
        let (direction, is_against_payment) = fields::movement(id)?;
        body.pass_over("AcctSvcrTxId MktInfrstrctrTxId PrcrTxId CxlRsn");
        let securities = body.at("TxDtls").map(|details| {
            details.pass_over("TradDt SttlmDt SttlmAmt DlvrgSttlmPties RcvgSttlmPties Invstr");
            Ok((fields::security(details)?, quantity(details)?))
        });
        let securities = securities.transpose()?;
        check_all_read(body)?;
        Ok(Cancellation { direction, is_against_payment, securities })
    };
    Ok(Request { reference, owner, action: Action::Cancel(read()) })
}

fn modifications(body: &Element) -> Result<Vec<Request>, Reason> {
    if !(1..=MAX_MODIFICATIONS).contains(&body.all("ReqDtls").count()) {
        return Err(Reason::new(
            "OTHR",
            format!("A sese.030 has 1 to {MAX_MODIFICATIONS} ReqDtls"),
        ));
    }
    let owner = owner(body);
    body.pass_over("ReqDtls");
    let amendment = |details: &Element| {
        let hold = fields::hold(details)?;
        let amendment = Amendment { hold, priority: priority(details)?, ..Amendment::default() };
        check_all_read(details).and(check_all_read(body))?;
        amendment.check().map_err(|_| Reason::new("OTHR", "ReqDtls needs HldInd or Prty"))?;
        Ok(amendment)
    };
    let request = |details| {
        let ids = need(details, "Ref", "REFE", Element::at)?;
        ids.pass_over(
            "AcctSvcrTxId MktInfrstrctrTxId CtrPtyMktInfrstrctrTxId PrcrTxId CmonId TradId",
        );
        let reference = reference(ids, "AcctOwnrTxId")?;
        Ok(Request { reference, owner: owner.clone(), action: Action::Modify(amendment(details)) })
    };
    body.all("ReqDtls").map(request).collect()
}
