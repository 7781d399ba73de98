"""Gives each feature of the participant, the sequencer and the stream a folder."""

import rust

# Each new parent has its opening comment, and its members as `OLD` or `OLD>NEW`, below a common old parent.
FOLDERS = {
    "participant::core::trade": (
        "One trade's way through the core: it is checked, its funds are reserved, and its verdict is applied.",
        "participant::core",
        "confirm authority mandates needs reserve queues flights>pending_requests apply invariants unsolicited "
        + "look_ahead whereabouts",
    ),
    "participant::core::instruction": (
        "The life of an instruction, from its filing until it settles, fails, expires or is cancelled.",
        "participant::core",
        "instructions>life_cycle allegements contributions expiries reminders shared_expiry",
    ),
    "participant::core::recovery": (
        "What the core does when votes, legs, keys or part of the log have been lost or stolen.",
        "participant::core",
        "theft missing_legs retransmit waivers key_claims lost_keys lost_history retractions",
    ),
    "participant::snapshot::queries": (
        "The calls that only read: holdings, history, instructions and receipts.",
        "participant::desk",
        "lookup history holdings instructions news>update_page receipts",
    ),
    "participant::snapshot::submissions": (
        "The calls that send something to the log, and the submissions that are made for them.",
        "participant::desk",
        "cancel errand>trade_command follow_up mandates notices outline>admission reminders request standing>dedup",
    ),
    "sequencer::replica::ordering": (
        "How the leader takes submissions from members, and puts them in one order.",
        "sequencer::replica",
        "leader fair cadence>batching once>dedup resends previews lobby>pending_sessions",
    ),
    "sequencer::replica::delivery": (
        "How a replica gives each member its slice of the log.",
        "sequencer::replica",
        "readers connections heads>read_index rereading delegation",
    ),
    "sequencer::replica::time": (
        "The ledger's time, and how it is kept right when clocks are wrong.",
        "sequencer::replica",
        "clock clock_witnesses lost_time",
    ),
    "sequencer::replica::disaster": (
        "How a replica finds that commits have been lost, and how an operator resumes the log.",
        "sequencer::replica",
        "audit candidacy orders replay resuming rivals",
    ),
    "sequencer::consensus::rollback": (
        "The rules that keep a replica with an old or empty disk from undoing a commit.",
        "sequencer::consensus",
        "restart recovery contact doubt marks survey retirement prefix",
    ),
}

# These go below a module that exists already.
GATHERED = [
    ("participant::state", "participant", "schema table pool head context"),
    ("participant::state", "participant::core", "cache fronts>contract_prefetch small_map"),
    ("participant", "participant", "dossier>matching diary>scheduler desk>snapshot"),
    ("participant::commands", "participant::commands", "hand_in>submit"),
    ("participant_node::service", "participant_node::service", "hand_in>submit"),
    ("sequencer", "sequencer", "spare>hinted_handoff"),
    ("sequencer::consensus", "sequencer::consensus", "pace>election_clock"),
    ("sequencer::replica", "sequencer::replica", "unread>flow_control"),
    ("sequencer::replica::flow_control", "sequencer::replica", "pacing overloads roll>failure_detector shares delays"),
    ("stream", "stream", "door>admission pass>rotation_secret"),
    ("stream::admission", "stream", "own_pace>own_rate_limit credits late_calls attendance>liveness"),
    ("backup", "backup", "hold>retention_pin vault>backup_store"),
]


def run() -> None:
    moves = {}
    for new_parent, old_parent, members in [(new, old, it) for new, (_, old, it) in FOLDERS.items()] + GATHERED:
        for member in members.split():
            old, _, new = member.partition(">")
            assert rust.file_of(rust.path(f"{old_parent}::{old}")).exists(), member
            moves[f"{old_parent}::{old}"] = f"{new_parent}::{new or old}"
    moves["participant::outline"] = "participant::admission"
    rust.move(moves, {name: comment for name, (comment, _, _) in FOLDERS.items()})
    rust.substitute("crates/sequencer/src/consensus/tests.rs", r"(?<!::)\bcontact::", "rollback::contact::")
