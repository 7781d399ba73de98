#!/usr/bin/env python3
"""docs/integrate/dates.md: with `hold`, an offer "does not settle until it is released". docs/concepts/guarantees.md, Timing: nothing settles
"while a side holds it".

A script runs `offer deliver ... --reference $REF --hold`, and $REF is empty. Any other option that lacks its value is refused. This one takes
`--hold` for the reference. The command exits with 0, the offer has no hold, and the bonds leave free of payment.

The cause: `allow_hyphen_values` on `Details::reference` (crates/harbourline/src/commands/trading/offer.rs). `--reference=-17` would serve
references that begin with a hyphen.

CONTROL=1 gives the reference."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def cluster():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def ask(c, party, *words):
    return json.loads(c.cli(*words, "--as", party, "--json"))


def sell(c, reference, *terms):
    return ask(c, "bank-b", "offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", reference, *terms)


def buy(c, reference, *terms):
    return ask(c, "bank-a", "offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", reference, *terms)


def offer(c, party, reference):
    return ask(c, party, "offers", "show", reference)


def scenario():
    c = cluster()
    c.fund("bank-b", 100, "XS1", "registrar")
    buy(c, "P", "--settle-within", "1h")
    words = "offer deliver 100 XS1 --to bank-a --reference {} --hold --settle-within 1h --as bank-b".format("S" if CONTROL else "")
    said = c.cli(*words.split(), check=False)
    if until(lambda: c.balance("bank-a", "XS1") > 0, 5):
        raise Broken("an offer that was made with --hold has delivered. The command said: " + said.splitlines()[0])
    return "nothing was delivered: " + said.splitlines()[0]


run(scenario)
