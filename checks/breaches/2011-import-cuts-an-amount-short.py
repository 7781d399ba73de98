#!/usr/bin/env python3
"""docs/integrate/import.md: "Nothing is rounded here. In a file with commas, an amount needs quotes if the next cell is unused and begins with a digit."
G16: "A wrong file changes nothing."

Each row below breaks that rule, as the reader itself takes cells, with the spaces around them passed over. Each is imported all the same, with no
warning, and a part of the amount is issued as the whole position. The corrected file is then refused, since the account has been used.

The cause: `CsvFile::check_apart` (input/src/csv.rs) looks at the two bytes beside the comma, without the trimming that `text_of` does.
With CONTROL=1 the rows have no space beside the comma, and are refused."""
from harness import *

AMOUNTS = ["1, 500", "2 ,500", "3,\u00a0500"]


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    wrong = []
    for owner, amount in zip(("registrar", "bank-a", "central-bank"), AMOUNTS):
        if os.environ.get("CONTROL") == "1":
            amount = "".join(amount.split())
        if owner != "registrar":
            c.grant(owner, "registrar", "XS1")
        with open(c.root + "/positions.csv", "w", encoding="utf-8") as file:
            file.write(f"owner,instrument,amount,note\n{owner},XS1,{amount}\n")
        print(c.cli("import", c.root + "/positions.csv", "--as", "registrar", check=False).strip())
        time.sleep(0.5)
        if (held := c.balance(owner, "XS1")) not in (0, int(re.sub(r"\D", "", amount))):
            wrong.append(f"{amount!r} as {held}")
    if wrong:
        raise Broken("it imported " + ", ".join(wrong))
    return "each row is refused, or read whole"


run(scenario)
