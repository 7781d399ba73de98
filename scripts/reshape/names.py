"""Renames types to the field's words, together with their variables and the prose that speaks of them.

String literals keep their words, since some are cryptographic labels. Only a format string's variables follow.
"""

import re
from pathlib import Path

import rust

ANYWHERE = ""

# Each row has a pattern for the files that it applies to, since some old names mean other things elsewhere.
NAMES = [
    (ANYWHERE, "Desk>LedgerSnapshot DeskError>CallError desk>snapshot"),
    (ANYWHERE, "Errand>TradeCommand Errands>TradeCommands errand>trade_command errands>trade_commands"),
    (ANYWHERE, "HandIn>SubmitCommand HandedIn>SubmitResult"),
    (r"participant(?!/src/scheduler)", "News>UpdatePage"),
    ("participant/", "Standing>DedupStatus"),
    ("participant", "Flight>PendingRequest Flights>PendingRequests FLIGHTS>PENDING_REQUESTS"),
    ("participant/", "flight>pending flights>pending_requests"),
    ("participant", "Stance>LocalVerdict stance>local_verdict change_stance>change_local_verdict"),
    ("participant", "Objection>CheckError objection>check_error"),
    ("participant", "Fronts>ContractPrefetch fronts>contract_prefetch Hold>LegRecovery"),
    ("participant", "Dossier>MatchState dossier>match_state Diary>Scheduler diary>scheduler"),
    ("participant", "Lack>Shortfall Case>InstructionKey Chore>FollowUp chore>follow_up chores>follow_ups"),
    ("participant|simulator", "Word>CoordinatorSignal"),
    ("participant", "Life>InstructionRecord LIVES>INSTRUCTION_RECORDS"),
    ("stream/|link/", "Door>AdmissionControl door>admission Gate>RecipientLimiter gate>limiter gates>limiters"),
    ("stream/", "own_gate>own_limiter"),
    (ANYWHERE, "Shut>AdmissionError Outline>AdmissionRequest"),
    (r"stream/|simulator/|sequencer/src/(?!consensus)", "Pace>RateLimit OwnPace>OwnRateLimit"),
    ("sequencer/src/consensus", "Pace>ElectionClock"),
    (ANYWHERE, "Attendance>Liveness attendance>liveness set_attendance>set_liveness"),
    (ANYWHERE, "OnceTag>DedupKey OnceTags>DedupKeys NoOnceTag>NoDedupKey once_tag>dedup_key"),
    (ANYWHERE, "Pass>RotationSecret PassHash>RotationHash PassHashes>RotationHashes"),
    (ANYWHERE, "Starts>NewWork Finishes>Completion"),
    (r"(?!simulator/src/(clients|witness)/mandates)", "Terms>MemberPolicy"),
    ("sequencer/", "Roll>FailureDetector Unread>FlowControl Heads>ReadIndex Spare>HintedHandoff"),
    ("sequencer/src/replica", "roll>failure_detector"),
    ("sequencer/", "Inlet>MemberSession inlet>member_session inlets>member_sessions"),
    ("sequencer/", "Lobby>PendingSessions lobby>pending_sessions Cadence>Batching cadence>batching"),
    (ANYWHERE, "TermsHash>CommandHash Vault>BackupStore vault>backup_store open_vault>open_backup_store"),
    ("backup/", "Hold>RetentionPin"),
]

# These are replaced in comments and in the manual, in the plural too, and an article before them follows.
PROSE = [
    (r"crates/(participant|simulator|fuzzing)|ARCHITECTURE|docs", "desk", "ledger snapshot"),
    (r"crates/(participant|simulator)|ARCHITECTURE", "errand", "trade command"),
    (r"crates/participant|ARCHITECTURE", r"(?<![Ii]n[ -])flight", "pending request"),
    (r"crates/participant/|ARCHITECTURE", "landed", "ended"),
    (r"crates/participant/|ARCHITECTURE", "land", "end"),
    ("crates", "attendance", "liveness"),
    ("crates/participant", "stance", "local verdict"),
    ("crates/participant", "dossier", "match state"),
    (r"crates/(participant|simulator)", "diary", "scheduler"),
    ("crates/participant", "chore", "follow-up"),
    (r"crates/(participant|stream|link|simulator|sequencer)|ARCHITECTURE|docs", "door", "admission control"),
    ("crates/stream/src/admission", "gate", "limiter"),
    (ANYWHERE, r"once[- ]tag", "dedup key"),
    ("crates/sequencer", "inlet", "member session"),
    (r"crates/(backup|participant|simulator)", "vault", "backup store"),
]


def reworded(text: str, file: Path) -> str:
    for scope, old, new in PROSE:

        def replacement(found: re.Match[str], new: str = new) -> str:
            article = found[1] and found[1][0] + ("n " if new[0] in "aeiou" else " ")
            return (article or "") + found[2] + (new.capitalize() if found[3][0].isupper() else new)

        if re.match(scope, str(file)):
            text = re.sub(rf"(?i)(\ban? )?(\*?)(?<![\w`/#-])({old})(?=s?(?![\w`/-]|\.rs))", replacement, text)
    return text.replace("at the admission c", "admission c").replace("the admission c", "admission c")


def check_for_clashes(file: Path, code: str, names: dict[str, str]) -> None:
    """A variable that took the name of another in its function could shadow it, and still compile."""
    for function in re.split(r"\bfn \w+", code):
        variables = set(re.findall(r"(?<![.\w])(?<!::)[a-z_]+\b(?!\(|::)", function))
        for old in variables & names.keys():
            if names[old] in variables:
                print(f"Check by hand: {file} has both `{old}` and `{names[old]}` in one function.")


def renamed(source: str, file: Path, names: dict[str, str]) -> str:
    def words(text: str) -> str:
        return re.sub(r"\w+", lambda word: names.get(word[0], word[0]), text)

    def code_span(found: re.Match[str]) -> str:
        return found[0] if "/" in found[0] else words(found[0])

    def piece(kind: str, text: str) -> str:
        if kind == "code":
            return words(text)
        if kind == "literal":
            return re.sub(r"\{\w+[:}]", lambda found: words(found[0]), text)
        return reworded(re.sub(r"`[^`]+`|\]\([\w:]+\)", code_span, text), file)

    return "".join(piece(*it) for it in rust.pieces(source)) if file.suffix == ".rs" else piece("comment", source)


def run() -> None:
    for file in rust.files("crates/*.rs", "ARCHITECTURE.md", "SECURITY.md", "docs/*.md"):
        place, source = str(file).removeprefix("crates/"), file.read_text()
        pairs = (pair.split(">") for scope, row in NAMES if re.match(scope, place) for pair in row.split())
        names = {old: new for old, new in pairs}
        if file.suffix == ".rs":
            check_for_clashes(file, rust.masked(source), names)
        file.write_text(renamed(source, file, names))
