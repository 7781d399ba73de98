//! What `harbourline govern` prints.

use std::path::Path;
use std::process::ExitCode;

use cluster::{
    Cluster, Governance, Grown, Made, Obeyed, Resumed, Review, Stragglers, Unvouched, Vouched,
};
use ledger::Offset;
use serde_json::json;

use crate::failure::Failure;
use crate::output::{Output, table};
use crate::process::this_binary;

/// It also starts the nodes that the change has left to be started, if they are on this machine.
pub async fn change(cluster: &Cluster, made: Made, output: Output) -> Result<ExitCode, Failure> {
    let Made {
        what,
        offset,
        profiles,
        governors,
        to_start,
        updates,
        moved_from,
        warning,
        stragglers,
    } = made;
    let mut text = format!("{what}, as of offset {offset}.");
    for profile in &profiles {
        text += &format!("\nA client's profile is in {}.", profile.display());
    }
    for folder in &governors {
        text += &format!(
            "\nCopy {} over the folder in which that governor made its keys.",
            folder.display()
        );
    }
    let (mut started, mut to_copy) = (Vec::new(), Vec::new());
    for name in to_start {
        let Some(machine) = &cluster.node(&name)?.machine else {
            cluster::restart(&this_binary()?, cluster, &name).await?;
            text += &format!("\nStarted {name}, and it is ready.");
            started.push(name);
            continue;
        };
        let bundle = &updates[&name];
        text += &format!(
            "\nFor {name}: copy {} over the bundle on {machine}, and `run` it afresh.",
            bundle.display()
        );
        let mut step = json!({ "node": name, "machine": machine, "bundle": bundle });
        if let Some(old) = &moved_from {
            (step["machine"], step["new_machine"]) = (json!(old), json!(machine));
        }
        to_copy.push(step);
    }
    if let Some(warning) = &warning {
        text += &format!("\nWarning: {warning}");
    }
    let mut json = json!({
        "offset": offset,
        "profiles": profiles,
        "governors": governors,
        "started": started,
        "to_copy": to_copy,
        "warning": warning,
    });
    if let Some(Stragglers { behind, unanswered }) = stragglers {
        let lists = [
            ("These nodes run an older build, and serve nobody until it is replaced", &behind),
            ("These nodes did not answer, and need this build when they start", &unanswered),
        ];
        for (words, nodes) in lists.iter().filter(|(_, nodes)| !nodes.is_empty()) {
            text += &format!("\n{words}: {}.", nodes.join(", "));
        }
        (json["behind"], json["unanswered"]) = (json!(behind), json!(unanswered));
    }
    output.print(text, json)?;
    Ok(ExitCode::SUCCESS)
}

pub fn relocation(node: &str, bundle: &Path, output: Output) -> Result<ExitCode, Failure> {
    let text = format!(
        "The log is halted without {node}, so the move is not announced yet.\n\
         Copy {} over the bundle on its new machine, and `run` it there.\n\
         Once the sequencers are ready, give the same command again.",
        bundle.display()
    );
    output.print(text, json!({ "announced": false, "node": node, "bundle": bundle }))?;
    Ok(ExitCode::FAILURE)
}

pub fn growth(cluster: &Cluster, grown: Grown, output: Output) -> Result<ExitCode, Failure> {
    let (Grown { replica_count, update, missing_secrets }, dir) = (grown, cluster.dir().display());
    let mut text = format!("The cluster's files list {replica_count} sequencers.\n");
    for file in &missing_secrets {
        text += &format!("Copy an old replica's file of that name to {}.\n", file.display());
    }
    text += &match &update {
        None => format!(
            "Start every node again: harbourline down --dir {dir} && harbourline up --dir {dir}"
        ),
        Some(update) => format!(
            "Give each new replica's machine its folder from {dir}/machines, and do not `found` it.\n\
             Copy {} to every other machine, run `harbourline update-bundle` there, and restart its nodes.\n\
             Take the old sequencers last, and together, as ordering stops until all of them have restarted.",
            update.display()
        ),
    };
    let json = json!({ "sequencers": replica_count, "update": update, "missing_secrets": missing_secrets });
    output.print(text, json)?;
    Ok(ExitCode::SUCCESS)
}

pub fn rekeying(
    node: &str,
    ([certificate, pins], warning): ([std::path::PathBuf; 2], Option<&str>),
    output: Output,
) -> Result<ExitCode, Failure> {
    let mut text = format!(
        "{node} has a new certificate, {}. Its old key counts at no node that has {}.\n\
         On other machines, put the first in that replica's keys folder, and the second in every node's and every governor's.\n\
         A node ends its connections with the old key within a second of that. Then restart {node}.",
        certificate.display(),
        pins.display()
    );
    text.extend(warning.map(|it| format!("\nWarning: {it}")));
    output.print(text, json!({ "certificate": certificate, "pins": pins, "warning": warning }))?;
    Ok(ExitCode::SUCCESS)
}

pub fn order(obeyed: Obeyed, output: Output) -> Result<ExitCode, Failure> {
    let (node, is_retired) = match obeyed {
        Obeyed::Retirement { replica, is_retired } => (format!("sequencer-{replica}"), is_retired),
        Obeyed::Vouching(vouched) => return vouching(vouched, output),
        Obeyed::Resumption(resumed) => return resumption(resumed, output),
    };
    let text = match is_retired {
        true => format!("{node} is retired. The others restart without it."),
        false => {
            format!("{node} is reinstated. Wait until it is ready before you restart another.")
        }
    };
    output.print(text, json!({ "node": node, "retired": is_retired }))?;
    Ok(ExitCode::SUCCESS)
}

pub fn vouching(vouched: Vouched, output: Output) -> Result<ExitCode, Failure> {
    match vouched {
        Vouched::NotYet(Unvouched { through, hearing, unheard, absent }) => {
            let unheard = Vec::from_iter(unheard.iter().map(ToString::to_string));
            let list = |names: &[String]| {
                if names.is_empty() { "none".to_owned() } else { names.join(", ") }
            };
            let text = format!(
                "The log ends at offset {through}, and no node that answers has read further.\n\
                 Participants that the sequencers have not heard in full: {}.\n\
                 Nodes that do not answer here, or have read nothing: {}.\n\
                 Any of those may know of a later commit, if a sequencer runs on an old copy of its disk.\n\
                 Nothing has been changed. If you know that none does, run:\n  \
                 harbourline govern vouch-for-log --through {through} --hearing {hearing}",
                list(&unheard),
                list(&absent)
            );
            let json = json!({ "running": false, "through": through, "hearing": hearing, "unheard": unheard, "absent": absent });
            output.print(text, json)?;
            Ok(ExitCode::FAILURE)
        }
        Vouched::Running { is_by_order } => {
            let text = match is_by_order {
                true => "The log goes on. Nothing has been given up or frozen.",
                false => "The log is running, and needs no order.",
            };
            output.print(text, json!({ "running": true, "vouched": is_by_order }))?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn what_is_kept(lost_after: Offset, kept_through: Offset) -> String {
    let doubt = match kept_through > lost_after {
        true => " What lies between the two stands, but members may have been told otherwise.",
        false => "",
    };
    format!("The log keeps all that it has through offset {kept_through}.{doubt}\n")
}

pub fn resumption(resumed: Resumed, output: Output) -> Result<ExitCode, Failure> {
    match resumed {
        Resumed::NotYet { lost_after, kept_through, source } => {
            let kept = what_is_kept(lost_after, kept_through);
            let text = format!(
                "The log can go on from {source}. Commits after offset {lost_after} may be lost.\n\
                 {kept}Nothing has been given up. If no lost disk can be put back, run:\n  \
                 harbourline govern resume-log --lost-after {lost_after}"
            );
            let json = json!({ "resumed": false, "lost_after": lost_after, "kept_through": kept_through, "source": source });
            output.print(text, json)?;
            Ok(ExitCode::FAILURE)
        }
        Resumed::At { offset, lost_after, kept_through, changes, are_restored, ticket } => {
            let kept = kept_through.map(|it| what_is_kept(lost_after, it)).unwrap_or_default();
            let registry = match (changes, are_restored) {
                (0, _) => "No later change to the registry was seen to come back, from this governor or a running member.".to_owned(),
                (_, true) => format!("The registry has got {changes} of its changes back."),
                (_, false) => format!(
                    "Of {changes} lost changes to the registry, not all were seen to come back."
                ),
            };
            let outcome = match offset {
                Some(offset) => format!("The log goes on at offset {offset}."),
                None => "This order has already been obeyed.".to_owned(),
            };
            let named = match ticket {
                Some(ticket) => format!("the ticket {ticket}"),
                None => "the ticket, which the error LOG_RESUMED gives".to_owned(),
            };
            let text = format!(
                "{outcome} Tell every member that commits after offset \
                 {lost_after} may be lost, and that applications must follow again from there.\n\
                 Every open instruction, offer and mandate is frozen until its owner gives it again, \
                 and every change must now name {named}.\n\
                 No account can be debited until its owner and the instrument's issuer have reopened it. Each member \
                 first makes its lost freezes again, and then runs, with the ticket:\n  \
                 harbourline accounts reopen --profile clients/participants/NAME.toml\n\
                 {kept}Start any node that has ended with LOG_FORKED.\n{registry} \
                 Look at `harbourline registry --as PARTY`, and make again at once any change that it lacks."
            );
            let json = json!({ "resumed": true, "lost_after": lost_after, "kept_through": kept_through, "offset": offset, "changes": changes, "changes_restored": are_restored, "ticket": ticket });
            output.print(text, json)?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

pub fn review(review: &Review, file: &Path, output: Output) -> Result<ExitCode, Failure> {
    let Review { words, valid_until, signed_by, threshold, .. } = review;
    let signers = if signed_by.is_empty() { "nobody".to_owned() } else { signed_by.join(", ") };
    let file = file.display();
    let next = match threshold.map(|it| it.saturating_sub(signed_by.len())) {
        Some(0) => format!("That is enough: harbourline govern submit {file}"),
        Some(more) => format!("It needs {more} more: harbourline govern sign {file}"),
        None => format!("Once enough governors have signed: harbourline govern submit {file}"),
    };
    let text =
        format!("{words}\n\nIt holds until {valid_until}, and is signed by {signers}.\n{next}");
    output.print(text, json!(review))?;
    Ok(ExitCode::SUCCESS)
}

pub fn governors(governance: &Governance, output: Output) -> Result<ExitCode, Failure> {
    let (council, mut rows) = (governance.council(), table(["governor", "key"]));
    for (name, seat) in &council.governors {
        rows.add_row([name, &seat.key.to_string()]);
    }
    let (threshold, count) = (council.threshold, council.governors.len());
    output.print(format!("{rows}\nA change takes {threshold} of {count}."), json!(council))?;
    Ok(ExitCode::SUCCESS)
}
