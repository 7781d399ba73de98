//! The demo's one page of output.

use std::path::Path;

use cluster::{Cluster, Role};
use comfy_table::{Cell, Color, Table, presets};
use ledger::{EventStatus, Leg};
use serde_json::{Value, json};

use super::evidence::{Evidence, Holds, MemoSearch, Part};
use super::ring::{Payment, Ring};
use super::story::{
    BOND, BUYER, CASH, CASH_ISSUER, CLIENT_ACCOUNT, CLIENT_BONDS, NETTING_AGENT, OPENING_RING_CASH,
    OUTSIDER, REGISTRAR, RING_CASH, SELLER, Settled,
};
use crate::calls::render::leg_json;
use crate::cluster_dir::DEFAULT_DIR;

pub fn welcome(address: &str) -> String {
    format!(
        "Console: {address}\n\
         Open it in a browser. It is already signed in, so keep the address to yourself."
    )
}

pub fn text(
    cluster: &Cluster,
    (settled, coupon): (&Settled, &EventStatus),
    evidence: &Evidence,
    ring: (&Ring, &[Evidence]),
    binary: &Path,
    dir: &Path,
    console: &str,
) -> String {
    let count = |role| cluster.nodes_with(role).count();
    let (sequencers, mediators) = (count(Role::Sequencer), count(Role::Mediator));
    let participants = count(Role::Participant);
    let legs = settled.trade.legs.iter();
    let legs = legs.map(|leg| format!("  {:<36}memo \"{}\"\n", leg_text(leg), leg.memo.as_str()));
    let (legs, took_ms) = (legs.collect::<String>(), settled.took.as_secs_f64() * 1e3);
    format!(
        "\nHarbourline is running: {sequencers} sequencers, {mediators} mediators and \
         {participants} participants, each its own process.\n\n\
         {BUYER} has just bought bonds from {SELLER}. Both legs committed together, in \
         {took_ms:.0} ms:\n\n{legs}\n\
         What each really holds of that trade, read from the nodes' own disks and keys:\n\n{}\n\
         The mediator also read the votes. The sequencer saw only who sent them, and when.\n\n\
         {}\n\n\
         {OUTSIDER} keeps {CLIENT_BONDS} {BOND} for a client in the account {CLIENT_ACCOUNT}, which it has frozen.\n\
         Only it and the {REGISTRAR} know of that account, and nothing leaves it until {OUTSIDER} opens it.\n\n\
         The {REGISTRAR} has announced a coupon on {BOND}, and the nodes have paid {} {CASH} into {} accounts, the\n\
         frozen one too. No holder had to instruct anything.\n\n\
         A few trades a second now run by themselves. In the console you can see any of them in this\n\
         way, and pause or kill a node.\n\n\
         Your turn, in another terminal:\n\n{}\n\
         Ctrl-C stops the consortium. Until then its console is at {console}",
        holdings(evidence),
        ring_text(ring),
        coupon.sums.paid,
        coupon.sums.payments,
        suggestions(cluster, settled, binary, dir),
    )
}

fn holdings(evidence: &Evidence) -> Table {
    let mut table = Table::new();
    table.load_style(presets::UTF8_FULL);
    table.set_header(["who", "holds", "cash memo", "bond memo"]);
    for Part { name: part, party, nodes, holds, memos } in &evidence.parts {
        let who = match party {
            Some(party) => format!("{part}\n{party} on {}", nodes.join(", ")),
            None => format!("{part}\n{} replicas", nodes.len()),
        };
        let memos = memos.iter().map(memo_cell);
        table.add_row([Cell::new(who), Cell::new(holds_text(holds))].into_iter().chain(memos));
    }
    table
}

fn memo_cell(found: &MemoSearch) -> Cell {
    match found {
        MemoSearch::Found => Cell::new("on disk").fg(Color::Green),
        MemoSearch::Absent => Cell::new("absent").fg(Color::DarkGrey),
        MemoSearch::NotSought => Cell::new("not sought"),
        MemoSearch::Inconclusive => Cell::new("text without its leg"),
    }
}

/// There is one piece of evidence for each payment.
fn ring_text((ring, evidence): (&Ring, &[Evidence])) -> String {
    let payments = ring.payments.iter().map(|Payment { leg, waited_for, .. }| {
        let obstacles = Vec::from_iter(waited_for.iter().map(ToString::to_string));
        format!(
            "  {:<36}stuck: {} waited for {}\n",
            leg_text(leg),
            leg.sender,
            obstacles.join(" and ")
        )
    });
    let mut table = Table::new();
    table.load_style(presets::UTF8_FULL_CONDENSED);
    let columns = ring.payments.iter().map(|it| format!("{}'s payment", it.leg.sender));
    table.set_header(["who".to_owned()].into_iter().chain(columns));
    for (row, part) in evidence[0].parts.iter().enumerate() {
        let role = if part.nodes == [NETTING_AGENT] { ", the netting agent" } else { "" };
        let who = Cell::new(format!("{}{role}", part.party.unwrap_or(part.name)));
        let memos = evidence.iter().flat_map(|it| &it.parts[row].memos).map(memo_cell);
        table.add_row([who].into_iter().chain(memos));
    }
    format!(
        "Before that, the banks were in gridlock. Each held {OPENING_RING_CASH} {RING_CASH}, and owed the next more:\n\n{}\n\
         The netting agent found the ring, and after {:.1} s all three committed at offset {}.\n\
         It was told the ids and the sides, but no leg. What the nodes' disks hold of the ring:\n\n{table}",
        payments.collect::<String>(),
        ring.took.as_secs_f64(),
        ring.offset,
    )
}

fn holds_text(holds: &Holds) -> String {
    let lines: Vec<_> = match holds {
        Holds::Legs { legs, .. } if legs.is_empty() => vec!["nothing".to_owned()],
        Holds::Legs { legs, .. } => legs.values().map(leg_text).collect(),
        Holds::BlindTree(leaves) => leaves
            .iter()
            .map(|(_, hash, confirmers)| format!("hash {hash:.8}…, needs {}", confirmers.join(" ")))
            .collect(),
        Holds::Ciphertext { sender, recipients, bytes } => {
            let recipients = Vec::from_iter(recipients.iter().map(|(name, _)| name.as_str()));
            vec![format!("{bytes} encrypted bytes, from {sender} to"), recipients.join(" ")]
        }
    };
    lines.join("\n")
}

fn leg_text(Leg { amount, instrument, sender, receiver, .. }: &Leg) -> String {
    format!("{amount} {instrument} from {sender} to {receiver}")
}

fn suggestions(cluster: &Cluster, settled: &Settled, binary: &Path, dir: &Path) -> String {
    let id = &settled.trade.key.id;
    let mut lines =
        vec![format!("alias harbourline={}", quoted(&quoted(&binary.to_string_lossy())))];
    if dir != Path::new(DEFAULT_DIR) {
        lines.push(format!("export HARBOURLINE_DIR={}", quoted(&cluster.dir().to_string_lossy())));
    } else if let Some(here) = cluster.dir().parent() {
        lines.push(format!("cd {}", quoted(&here.to_string_lossy())));
    }
    lines.extend([
        format!(
            "harbourline submit --as {BUYER} '995 {CASH} from {BUYER} to {SELLER}' \
             '10 {BOND} from {SELLER} to {BUYER}'"
        ),
        format!("harbourline balances --as {SELLER}"),
        format!("harbourline updates --as {CASH_ISSUER}"),
        format!("harbourline trade {id} --submitter {BUYER} --as {REGISTRAR}"),
        format!("harbourline trade {id} --submitter {BUYER} --as {OUTSIDER}"),
        format!("harbourline balances --all-accounts --as {OUTSIDER}"),
        format!("harbourline events list --as {OUTSIDER}"),
        format!("harbourline accounts open {CLIENT_ACCOUNT} --as {OUTSIDER}"),
        format!(
            "harbourline submit --as {OUTSIDER} '10 {BOND} from {CLIENT_ACCOUNT} to {OUTSIDER}'"
        ),
        "harbourline status".to_owned(),
    ]);
    lines.iter().map(|line| format!("  {line}\n")).collect()
}

/// As one word for a shell.
fn quoted(text: &str) -> String {
    if text.chars().all(|it| it.is_alphanumeric() || "/._-".contains(it)) {
        return text.to_owned();
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}

pub fn json(
    console: &str,
    settled: &Settled,
    evidence: &Evidence,
    (ring, of_ring): (&Ring, &[Evidence]),
) -> Value {
    let parts = |of: &Evidence| {
        Value::from_iter(of.parts.iter().map(|part| (part.name, part.json(leg_json))))
    };
    let payments = ring.payments.iter().zip(of_ring).map(|(payment, evidence)| {
        let waited_for = Vec::from_iter(payment.waited_for.iter().map(ToString::to_string));
        json!({ "leg": leg_json(&payment.leg), "waited_for": waited_for, "parts": parts(evidence) })
    });
    json!({
        "console": console,
        "trade_id": settled.trade.key.id,
        "offset": settled.update.offset,
        "legs": Value::from_iter(settled.trade.legs.iter().map(leg_json)),
        "parts": parts(evidence),
        "ring": { "offset": ring.offset, "payments": Value::from_iter(payments) },
    })
}
