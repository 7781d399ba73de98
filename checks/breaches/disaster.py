"""The sequencers go back to copies of their disks, and a governor resumes the log. $SEQUENCERS is their count: 4, or else 6."""

import contextlib
import os
import re
import shutil
import signal
import time

from harness import until

SEQUENCERS = [f"sequencer-{n}" for n in range(int(os.environ.get("SEQUENCERS", "4")))]


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def all_ready(c):
    c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
    return all(c.health(node)["ready"] for node in c.nodes)


def resume_log(c):
    """Returns the offset that was given. A member that connects meanwhile may prove more of the log, and the command then names a later one."""
    said, after = c.cli("govern", "resume-log", check=False), 0
    while named := re.search(r"resume-log --lost-after (\d+)", said):
        assert int(named.group(1)) > after, said
        after = int(named.group(1))
        said = c.cli("govern", "resume-log", "--lost-after", str(after), check=False)
    assert "The log goes on at offset" in said, said
    return after


def go_on_from_the_copies(c):
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    resume_log(c)
    assert until(lambda: all_ready(c), 60), "the ledger did not go on"


@contextlib.contextmanager
def untold(c):
    """Within this, the clients are programs that know nothing of the resumption, and repeat their calls."""
    ticket = c.ticket
    c.tell_the_ticket(None)
    yield
    c.tell_the_ticket(ticket)
