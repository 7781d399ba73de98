#!/usr/bin/env python3
"""docs/integrate/import.md: "Before anything changes, the command checks every row, and names the line of the first that is wrong",
and other columns "are passed over".

Here a note in such a column begins with a quote that it never closes, as when an export has cut a text short. Three rows on, another
note has a quoted word. The rows between are taken for part of the first note. The command exits with 0, having imported two positions of five.

The cause: crates/input/src/csv/rows.rs, Rows::read. csv_core never reports an error. It ends a quoted cell at any lone quote, and adds
whatever text follows to that cell, which RFC 4180 forbids. Row::has_open_quote notices an open quote only if no other follows in the whole file.
Importing all five, or refusing the file, would both be right. CONTROL=1 leaves out the later quotes, and the file is then refused."""
from harness import *

AMOUNTS = {"bank-a": 100, "bank-b": 200, "bank-c": 300, "bank-d": 400, "bank-e": 500}


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()

    def command(*words):
        done = subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120)
        return done.returncode, done.stdout.strip() or done.stderr.strip()

    with open(c.root + "/parties.csv", "w") as file:
        file.write("name,host\n" + "".join(f"{name},bank-a\n" for name in list(AMOUNTS)[1:]))
    c.cli("govern", "add-parties", c.root + "/parties.csv")
    notes = ['"Northern Staff Pension Fu', "", "pledged", "desk West" if os.environ.get("CONTROL") else 'desk "West"', ""]
    path = c.root + "/positions.csv"
    with open(path, "w") as file:
        file.write("owner,instrument,amount,note\n" + "".join("%s,XS1,%d,%s\n" % (*row, note) for row, note in zip(AMOUNTS.items(), notes)))  # noqa: UP031
    for words in ["--consent", "--profile", c.dir + "/clients/participants/bank-a.toml"], ["--as", "registrar"]:
        code, said = command("import", path, *words)
        if code:
            assert "quot" in said, said
            return "the file is refused: " + said.splitlines()[-2].split("positions.csv")[-1]
    balances = json.loads(c.cli("balances", "--as-issuer", "--as", "registrar", "--json"))["balances"]
    held = {it["owner"]: int(it["amount"]) for it in balances}
    if held != AMOUNTS:
        raise Broken("the command succeeded with {!r}, and the rows of {} were dropped".format(said, ", ".join(sorted(set(AMOUNTS) - set(held)))))
    return "every row was imported"


run(scenario)
