#!/usr/bin/env python3
"""Has a release build do some business, and saves its cluster as format-FORMAT/cluster.tar.gz.

    make.py FORMAT BINARY CHECKOUT DATABASE

CHECKOUT is that release's source, and DATABASE is the address of an empty PostgreSQL database. The
script needs a C compiler and pg_dump. Every key in the result is a throwaway.

| in the archive | what it is                                                    |
| -------------- | ------------------------------------------------------------- |
| cluster/       | the cluster's folder, after `harbourline down`                |
| answers.json   | commands that only read, each with what the release answered  |
| receipts/      | exported receipts, which keys.json verifies                   |
| feed.sql       | the database of bank-a's feed                                 |
| python/        | the release's Python client, and its example                  |

From format 5 on it also has the business of dealing.py, the broker's rows in feed.sql, and the
folder of the broker's ISO 20022 gateway, as gateway/. From format 6 on the broker's desk has a large
book, and the custodian and one of the dealer's twins are behind. From format 7 on it has the business
of custody.py.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import custody
import dealing
from release import FAR, FAR_YEARS, Release, set_line, wait_until

HERE = Path(__file__).resolve().parent
HOSTS = {
    "central-bank": "central-bank",
    "registrar": "registrar",
    "bank-a": "bank-a",
    "bank-b": "custodian",
    "pension-fund": "custodian",
}
# The ledger's time never goes back, so the cluster is made well before any clock that will open it.
EARLIER_CLOCK = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) time->tv_sec -= 3 * 365 * 86400;
    return failed;
}"""


def lengthen_tokens(release: Release, hosts: dict[str, str]) -> None:
    for party, node in hosts.items():
        file = release.root / f"cluster/nodes/{node}/node.toml"
        [issued] = release.run(f"token {file} --act {party} --hours {FAR_YEARS * 365 * 24}")
        set_line(release.root / f"cluster/clients/{party}.toml", "token", f'"{issued["token"]}"')


def trade_until_pruned(release: Release) -> None:
    """In the end only the stores and their backups have the first of this business."""
    for grantor, grantee, instruments in [
        ("bank-a", "central-bank", "EUR"),
        ("pension-fund", "central-bank", "EUR"),
        ("bank-b", "registrar", "XS0001"),
        ("bank-b", "bank-a", "EUR XS0001"),
        ("pension-fund", "bank-a", "EUR"),
    ]:
        terms = f"--total-limit 2_000_000 --for {FAR}"
        release.run(f"mandate grant {grantee} {instruments} {terms} --as {grantor}")
    release.run("issue 1_000_000 EUR --to bank-a --contracts 20 --id cash --as central-bank")
    release.run("issue 1_000 XS0001 --to bank-b --id bonds --as registrar")
    release.run("issue 50 XS0001 --to bank-b --lot L1 --lot L2 --id lots --as registrar")
    release.run("submit --as bank-a --id lot '50 XS0001 from bank-b to bank-a lot L1'")
    overdraft = "submit --as bank-a --id short '1_500_000 EUR from bank-a to bank-b'"
    if subprocess.call(release.command(overdraft), env=release.environment) == 0:
        sys.exit("an overdraft has committed")
    release.pay("early", 30)
    release.run("govern rotate-keys bank-a")
    release.run("govern rotate-keys mediator")
    release.run("govern add-instrument USD --kind cash --issuer central-bank")
    release.pay("rotated", 30)
    wait_until("it prunes", lambda: any(release.root.glob("cluster/objects/archive/pruned/*")))


def instruct(release: Release) -> None:
    def give(trade_id: str, sides: list[str], given_by: list[str], legs: str) -> None:
        terms = f"--id {trade_id} --settle-within {FAR}"
        for side in given_by:
            release.run(f"instruct --as {side} --coordinator bank-a {terms} {legs}")
        release.run(f"coordinate --as bank-a {terms} {' '.join(sides)}")

    banks, with_fund = ["bank-a", "bank-b"], ["bank-a", "pension-fund"]
    bond = "'700 EUR from bank-a to bank-b' '7 XS0001 from bank-b to bank-a'"
    give("settled", banks, banks, bond)
    give("unmatched", banks, ["bank-a"], bond)
    give("cancelled", banks, ["bank-b"], bond)
    give("unfunded", with_fund, with_fund, "'300 EUR from pension-fund to bank-a'")
    release.run("instructions cancel cancelled --coordinator bank-a --as bank-b")


def trade_beyond_the_backups(release: Release, behind: list[str]) -> None:
    """A restored node has to replay this business, first from the archive and then from the log."""
    release.run("down")
    for node in behind:
        shutil.copytree(release.root / f"cluster/nodes/{node}/data", release.root.parent / node)
    release.set_backup_interval(2**32 - 1)
    release.run("up")
    release.pay("archived", 20)
    segments = list(release.root.glob("cluster/nodes/sequencer-*/data/*.log"))
    release.pay("late", 20)
    wait_until("those segments leave the disks", lambda: not any(it.exists() for it in segments))
    release.run("mandate revoke bank-a --as pension-fund")


def leave_behind(release: Release, behind: list[str]) -> None:
    """These nodes get back the disks that they had before that business."""
    for node in behind:
        data = release.root / f"cluster/nodes/{node}/data"
        shutil.rmtree(data)
        shutil.move(release.root.parent / node, data)


def save_answers(release: Release, dealers: list[str], has_custody: bool) -> int:
    """Returns the offset of the last trade."""
    [last] = release.run("submit --as bank-a --id last '1 EUR from bank-a to bank-b'")
    offset = int(last["update"]["offset"])
    [early] = release.run("trade early5 --as bank-a")
    lines = [f"balances --as bank-a --at {early['update']['offset']}"]
    for party in [*HOSTS, *dealers]:
        holdings = f"--at {offset}" + " --as-issuer" * (party in ("central-bank", "registrar"))
        reads = [f"balances {holdings}", f"contracts {holdings}", "mandate list"]
        reads += ["instructions list --all", "updates --instructions"]
        reads += ["offers list --all", "updates --offers", "calendar"] * (party in dealers)
        reads += ["accounts list", "accounts history", "events list"] * has_custody
        reads += [f"balances --all-accounts --at {offset}"] * has_custody
        lines += [f"{read} --as {party}" for read in reads]
    (release.root / "receipts").mkdir()
    for trade_id in ["early0", "lot", "rotated0", "settled", "late0"]:
        receipt = release.text(f"receipt {trade_id} --as bank-a")
        (release.root / f"receipts/{trade_id}.json").write_text(receipt)
    (release.root / "keys.json").write_text(release.text("public-keys --as registrar"))
    answers = {line: release.run(line) for line in lines}
    (release.root / "answers.json").write_text(json.dumps(answers, indent=1))
    return offset


def save_feed(release: Release, database: str, party: str, offset: int) -> None:
    question = f"SELECT ledger_offset >= {offset} FROM harbourline.progress WHERE party = '{party}'"
    ask = ["psql", "-XAt", "-d", database, "-c", question]
    command = [*release.command(f"feed --as {party} --database"), database]
    with subprocess.Popen(command, env=release.environment) as feed:
        try:
            wait_until(
                "the feed catches up",
                lambda: subprocess.run(ask, capture_output=True, check=False).stdout == b"t\n",
            )
        finally:
            feed.terminate()
    dump = subprocess.check_output(["pg_dump", "--no-owner", "--inserts", database], text=True)
    # These lines are for psql, or name settings that only some servers have.
    (release.root / "feed.sql").write_text(re.sub(r"(?m)^(\\|SET ).*\n", "", dump))


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """It leaves out the nodes' own logs, and the noise with which they hold room on their disks."""
    if Path(member.name).name in ("node.log", "node.pid", "reserve"):
        return None
    member.uid, member.gid, member.uname, member.gname, member.mtime = 0, 0, "", "", 1_700_000_000
    return member


def main(version: int, binary: Path, checkout: Path, database: str, scratch: Path) -> None:
    root, clock = scratch / "saved", scratch / "clock.so"
    folder, has_offers = HERE / f"format-{version}", version >= 5
    behind = ["custodian", "dealer-1"] if version >= 6 else []
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-o", str(clock), "-"]
    subprocess.run(compiler, input=EARLIER_CLOCK, check=True)
    settings = {"LD_PRELOAD": str(clock), "HARBOURLINE_DIR": str(root / "cluster")}
    release = Release(binary, root, os.environ | settings)
    shutil.copytree(checkout / "clients/python/harbourline", root / "python/harbourline")
    shutil.copy(checkout / "examples/settle.py", root / "python")
    try:
        release.run(f"init {folder / 'consortium.toml'}")
        lengthen_tokens(release, HOSTS)
        release.run("up")
        trade_until_pruned(release)
        instruct(release)
        if has_offers:
            dealing.deal(release, checkout)
            lengthen_tokens(release, dealing.HOSTS)
        if version >= 6:
            dealing.fill_book(release)
        if version >= 7:
            custody.keep(release)
        trade_beyond_the_backups(release, behind)
        if version == 5:
            dealing.strand_timers(release)
        offset = save_answers(release, dealing.DEALERS if has_offers else [], version >= 7)
        for party in ["bank-a"] + ["broker"] * has_offers:
            save_feed(release, database, party, offset)
    finally:
        release.run("down")
    leave_behind(release, behind)
    with tarfile.open(folder / "cluster.tar.gz", "w:gz") as archive:
        for path in sorted(root.iterdir()):
            archive.add(path, path.name, filter=anonymous)


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary:
        _, number, program, source, address = sys.argv
        main(int(number), Path(program).resolve(), Path(source), address, Path(temporary))
