#!/usr/bin/env python3
"""deploy.md: a ledger is founded once.

The sequencers' machine loses its disk, and its operator repeats the steps of the deployment. `found` succeeds, and gives every
sequencer the log's first entries again, although the archive or a running member shows that the ledger has run.

Cause: `Bundle::found` in crates/cluster/src/bundle.rs asks only whether a sequencer is ready. CONTROL=1 leaves the sequencers running."""
from estate import Estate
from harness import *


def scenario() -> str:
    e = Estate(["centre"] * 4)
    assert until(lambda: any(e.root.glob("share/archive/heads/*[0-9]")), 90)
    answers = {}
    if not os.environ.get("CONTROL"):
        e.stop("centre")
    (e.root / "share").rename(e.root / "away")
    answers["a running member"] = e.found("centre", "second")
    e.stop("edge")
    shutil.rmtree(e.root / "share", ignore_errors=True)
    (e.root / "away").rename(e.root / "share")
    answers["the archive"] = e.found("centre", "third")
    if unheard := [witness for witness, answer in answers.items() if answer.returncode == 0]:
        raise Broken(f"`found` began the log again in spite of {' and of '.join(unheard)}")
    assert all("ALREADY_FOUNDED" in answer.stderr for answer in answers.values()), answers
    return "a running member alone stopped `found`, and so did the archive alone"


run(scenario)
