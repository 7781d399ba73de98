//! A bank's side of a gateway: its folders, and the messages that it writes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use cluster::{Consortium, LocalParticipant};

use crate::support::{
    TestCluster, consortium, eventually, failure, harbourline, instruments, scratch, success,
};

pub const SELL: &str = include_str!("../../../../examples/iso20022/sell.xml");
pub const BUY: &str = include_str!("../../../../examples/iso20022/buy.xml");

/// The consortium of the example, on ports of its own. `bank-b` shares its node with `pension-fund`.
pub async fn market() -> TestCluster {
    market_with_history(86_400).await
}

pub async fn market_with_history(seconds: u32) -> TestCluster {
    let participants = vec![
        LocalParticipant::new("issuers", &["central-bank", "registrar"]),
        LocalParticipant::new("bank-a", &["bank-a"]),
        LocalParticipant::new("custodian", &["bank-b", "pension-fund"]),
    ];
    let mut instruments = instruments();
    instruments[0].decimals = "2".parse().ok();
    instruments[1].isin = "XS0000000017".parse().ok();
    let local = Consortium::local(3, participants, instruments).expect("free ports");
    let (history_seconds, retention) = (seconds.try_into().unwrap(), consortium(3).retention);
    let test = TestCluster::start_with(&Consortium {
        decision_timeout_ms: 30_000,
        history_seconds,
        retention,
        ..local
    })
    .await;
    run(&test, "govern add-party bank-a --host bank-a --bic AAAADEFF");
    run(&test, "govern add-party bank-b --host custodian --bic BBBBFRPP");
    test
}

pub fn command(test: &TestCluster, words: &str) -> Command {
    let mut command = harbourline();
    command
        .env("HARBOURLINE_DIR", test.dir())
        .current_dir(test.dir())
        .args(words.split_whitespace());
    command
}

pub fn run(test: &TestCluster, words: &str) -> serde_json::Value {
    success(&mut command(test, words))
}

/// The content of the first element at a path, whose steps need not be adjacent.
pub fn field<'a>(xml: &'a str, path: &str) -> &'a str {
    let inside = |xml: &'a str, name| {
        let (start, end) = (format!("<{name}"), format!("</{name}>"));
        let mut tags = xml.match_indices(&start).map(|(at, _)| &xml[at + start.len()..]);
        let content = tags.find(|it| it.starts_with(['>', ' ']))?.split_once('>')?.1;
        Some(content.split_once(&end).map_or(content, |it| it.0))
    };
    path.split('/').try_fold(xml, inside).unwrap_or_default()
}

/// Replaces the contents of these elements.
pub fn with(xml: &str, changes: &[(&str, &str)]) -> String {
    changes.iter().fold(xml.to_owned(), |xml, (path, content)| {
        let old = field(&xml, path);
        assert!(!old.is_empty(), "no {path}");
        let start = old.as_ptr() as usize - xml.as_ptr() as usize;
        [&xml[..start], content, &xml[start + old.len()..]].concat()
    })
}

fn message(id: &str, definition: &str, body: &str) -> String {
    with(SELL, &[("BizMsgIdr", id), ("Document", body)]).replace("sese.023.001.11", definition)
}

pub fn cancellation(id: &str, reference: &str, movement: &str) -> String {
    let ids =
        format!("<TxId>{reference}</TxId><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>APMT</Pmt>");
    let ids = format!("<AcctOwnrTxId><SctiesSttlmTxId>{ids}</SctiesSttlmTxId></AcctOwnrTxId>");
    message(id, "sese.020.001.07", &format!("<SctiesTxCxlReq>{ids}</SctiesTxCxlReq>"))
}

pub fn modification(id: &str, reference: &str, change: &str) -> String {
    let details =
        format!("<ReqDtls><Ref><AcctOwnrTxId>{reference}</AcctOwnrTxId></Ref>{change}</ReqDtls>");
    message(
        id,
        "sese.030.001.09",
        &format!("<SctiesSttlmCondsModReq>{details}</SctiesSttlmCondsModReq>"),
    )
}

/// The message as a bank sends it once it has been told of the last resumption.
pub fn ticketed(test: &TestCluster, xml: &str) -> String {
    let ticket = test.profile("bank-a").ticket.expect("the log has been resumed");
    xml.replacen("</MsgDefIdr>", &format!("</MsgDefIdr><BizSvc>ticket.{ticket}</BizSvc>"), 1)
}

pub const HOLD: &str = "<HldInd><Ind>true</Ind></HldInd>";
pub const RELEASE: &str = "<HldInd><Ind>false</Ind></HldInd>";
pub const TRADE: &str = "<SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>";

/// Dropping it kills the gateway, and validates all that it has sent.
pub struct Bank {
    pub folder: PathBuf,
    /// Every message that has been taken from the outbox, repeats included.
    pub received: Vec<String>,
    awaited: BTreeSet<usize>,
    command: Command,
    process: Child,
    files: u32,
}

impl Bank {
    pub fn start(test: &TestCluster, party: &str, options: &str) -> Self {
        let folder = test.dir().join(format!("gateway-{party}"));
        for name in ["inbox", "outbox"] {
            fs::create_dir_all(folder.join(name)).expect("a folder");
        }
        let mut command =
            command(test, &format!("iso20022 gateway-{party} --as {party} {options}"));
        let process = command.spawn().expect("a gateway");
        Self { folder, received: Vec::new(), awaited: BTreeSet::new(), command, process, files: 0 }
    }

    pub fn kill(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).expect("it ends");
    }

    pub fn restart(&mut self) {
        self.kill();
        self.collect();
        self.start_again();
    }

    pub fn lose_state(&mut self) {
        self.kill();
        fs::remove_dir_all(self.folder.join("state")).expect("it goes");
    }

    pub fn start_again(&mut self) {
        self.process = self.command.spawn().expect("a gateway");
    }

    /// Waits for the gateway to stop, sees that it will not start again, and has it accept the gap.
    pub async fn accept_gap(&mut self, test: &TestCluster, party: &str, code: &str) {
        eventually("it stops", async || self.process.try_wait().unwrap()).await;
        assert_eq!(
            failure(&mut command(test, &format!("iso20022 gateway-{party} --as {party}"))).0,
            code
        );
        self.command.arg("--accept-gaps");
        self.restart();
    }

    pub fn send(&mut self, xml: &str) {
        self.files += 1;
        self.write(&format!("{:08}.xml", self.files), xml);
    }

    pub fn write(&self, name: &str, content: &str) {
        fs::write(self.folder.join("inbox").join(name), content).expect("a file");
    }

    pub fn collect(&mut self) {
        for file in messages_in(&self.folder.join("outbox")) {
            let taken = self.folder.join("taken");
            fs::rename(file, &taken).expect("it moves");
            let text = fs::read_to_string(&taken).expect("a message");
            match Vec::from_iter(text.split_inclusive('\n'))[..] {
                [prolog, "<Messages>\n", ref lines @ .., "</Messages>\n"] => {
                    self.received
                        .extend(lines.chunks(4).map(|it| prolog.to_owned() + &it.concat()));
                }
                _ => self.received.push(text),
            }
            fs::remove_file(taken).expect("it goes");
        }
    }

    pub fn of_kind(&self, kind: &str) -> Vec<&str> {
        let all = self.received.iter().map(String::as_str);
        all.filter(|it| field(it, "MsgDefIdr").starts_with(kind)).collect()
    }

    /// Waits for a message of this kind that has all of these texts, and that no earlier call has returned.
    pub async fn expect(&mut self, kind: &str, texts: &[&str]) -> String {
        let index = eventually(&format!("a {kind} with {texts:?}"), async || {
            self.collect();
            let fits = |it: &str| {
                field(it, "MsgDefIdr").starts_with(kind)
                    && texts.iter().all(|text| it.contains(text))
            };
            (0..self.received.len())
                .find(|it| !self.awaited.contains(it) && fits(&self.received[*it]))
        })
        .await;
        self.awaited.insert(index);
        self.received[index].clone()
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        self.kill();
        self.collect();
        if std::thread::panicking() {
            self.received
                .iter()
                .rev()
                .take(12)
                .for_each(|it| eprintln!("{:.1500}", field(it, "Document")));
            return;
        }
        assert!(!self.received.iter().any(|it| it.contains(">CLAC<") || it.contains(">CMON<")));
        validate(&self.received);
    }
}

pub fn messages_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).expect("a folder").map(|it| it.expect("an entry").path());
    let files = entries.flat_map(|it| if it.is_dir() { messages_in(&it) } else { vec![it] });
    BTreeSet::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "xml")))
        .into_iter()
        .collect()
}

pub fn schemas() -> Option<PathBuf> {
    let folder = std::env::var_os("ISO20022_SCHEMAS").map(PathBuf::from);
    if folder.is_none() {
        eprintln!(
            "note: ISO20022_SCHEMAS is not set, so NO MESSAGE HAS BEEN VALIDATED against ISO's schemas."
        );
    }
    folder
}

pub fn validate(messages: &[String]) {
    let Some(schemas) = schemas() else { return };
    let (folder, mut files) = (scratch(), BTreeMap::<_, Vec<_>>::new());
    for (number, part) in messages.iter().flat_map(|it| it.lines().skip(2).take(2)).enumerate() {
        let definition = &part.split_once("xsd:").expect("a namespace").1[..15];
        fs::write(folder.path().join(number.to_string()), part).expect("a file");
        files.entry(definition).or_default().push(number.to_string());
    }
    for (definition, files) in files {
        let mut lint = Command::new("xmllint");
        lint.current_dir(&folder).args(["--noout", "--schema"]);
        let output = lint.arg(schemas.join(format!("{definition}.xsd"))).args(files).output();
        let output = output.expect("xmllint, which comes with libxml2");
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success(),
            "{:?}",
            said.lines().find(|it| !it.ends_with(" validates"))
        );
    }
}
