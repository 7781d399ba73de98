//! The messages that the gateway sends. Nothing here asks the ledger or touches a disk.

pub mod answers;
pub mod events;
pub mod offers;
pub mod statements;
pub mod xml;

use data_encoding::BASE32HEX_NOPAD;
use ledger::{Bic, Offset, Party};
use serde::{Deserialize, Serialize};

use self::xml::{ISSUER, Xml, time};
use crate::directory::Holder;
use crate::read::NAMESPACE;

const PROLOG: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

/// What a message's `Document` holds.
pub struct Document {
    definition: &'static str,
    content: Xml,
}

impl Document {
    fn new(definition: &'static str, root: &str, write: impl FnOnce(&mut Xml)) -> Self {
        let mut content = Xml::default();
        content.group(root, write);
        Self { definition, content }
    }
}

/// A message's id follows from what it reports, so that the same event always gets the same one.
#[derive(Clone, Serialize, Deserialize)]
pub struct MessageId {
    pub at: Offset,
    pub text: String,
}

impl MessageId {
    /// Ids sort by offset. Those of one subject at one offset sort by `place`.
    pub fn new(at: Offset, subject: std::fmt::Arguments, place: u32) -> Self {
        let hash = blake3::hash(subject.to_string().as_bytes()).to_hex();
        Self { at, text: format!("{:016}-{:.13}{place:05}", at.0, hash.as_str()) }
    }

    /// It sorts after all other ids of that millisecond, and among its own kind by `order`, subject and `place`.
    /// An id has 35 characters, so these get 40, 48 and 16 bits. Any higher bits go into the hash.
    pub fn after_millisecond(
        at: Offset,
        order: u64,
        subject: std::fmt::Arguments,
        place: u32,
    ) -> Self {
        let hash = blake3::hash(format!("{subject} {} {}", order >> 40, place >> 16).as_bytes());
        let rest = [&order.to_be_bytes()[3..], &hash.as_bytes()[..6], &place.to_be_bytes()[2..]];
        Self { at, text: format!("{:013}R{}", at.0 / 1000, BASE32HEX_NOPAD.encode(&rest.concat())) }
    }
}

/// A message as the gateway's state keeps it until its file is safely on the disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outgoing {
    id: MessageId,
    /// A gateway of several parties may not know whose message it answers.
    pub to: Option<Party>,
    bic: Option<Bic>,
    definition: String,
    content: String,
    pub is_possible_duplicate: bool,
}

impl Outgoing {
    /// A document with an amount that ISO cannot express is replaced by an admi.007 that says so.
    pub fn new(id: MessageId, to: Option<&Holder>, subject: &str, mut document: Document) -> Self {
        if let Some(amount) = &document.content.unfit {
            let why = format!("A {} cannot hold {amount}, so ask the API", document.definition);
            document = answers::receipt(&id, subject, "NSNT", &why);
        }
        Self {
            id,
            to: to.map(|it| it.party.clone()),
            bic: to.and_then(|it| it.bic.clone()),
            definition: document.definition.into(),
            content: document.content.text,
            is_possible_duplicate: false,
        }
    }

    pub fn dated(&self) -> Offset {
        self.id.at
    }

    /// No part of it comes from a user's text.
    pub fn file_name(&self) -> String {
        format!("{}.{:.8}.xml", self.id.text, self.definition)
    }

    /// The header is the third line and the document the fourth, and each can be validated by itself.
    pub fn to_xml(&self, depository: Option<&Bic>) -> String {
        [PROLOG, &self.payload(depository)].concat()
    }

    /// Each message has the four lines that it would have after the first of a file of its own.
    pub fn all_to_xml(messages: &[Self], depository: Option<&Bic>) -> String {
        let payloads = String::from_iter(messages.iter().map(|it| it.payload(depository)));
        [PROLOG, "<Messages>\n", &payloads, "</Messages>\n"].concat()
    }

    fn payload(&self, depository: Option<&Bic>) -> String {
        let mut header = Xml::default();
        let recipient = self.to.as_ref().map_or("NOTPROVIDED", Party::as_str);
        for (side, bic, name) in [("Fr", depository, ISSUER), ("To", self.bic.as_ref(), recipient)]
        {
            header.group(side, |x| match bic {
                Some(bic) => x.leaf("FIId/FinInstnId/BICFI", bic),
                None => x.id("FIId/FinInstnId/Othr/Id", name),
            });
        }
        header.leaf("BizMsgIdr", &self.id.text);
        header.leaf("MsgDefIdr", &self.definition);
        header.leaf("CreDt", time(self.id.at));
        if self.is_possible_duplicate {
            header.leaf("PssblDplct", true);
        }
        let (Self { definition, content, .. }, header) = (self, header.text);
        format!(
            "<RequestPayload>\n\
             <AppHdr xmlns=\"{NAMESPACE}head.001.001.03\">{header}</AppHdr>\n\
             <Document xmlns=\"{NAMESPACE}{definition}\">{content}</Document>\n</RequestPayload>\n"
        )
    }
}
