#!/usr/bin/env python3
"""docs/integrate/import.md: the column `units` has "a whole number of the smallest unit", and what can be read in two ways is refused.

A fund's register calls its holdings "Units", and writes them with the fund's decimals: 1,500.000. The command takes that for 1500 of the
smallest unit, exits with 0, and the holder has 1.500. A count of smallest units has no decimals, so the cell shows that this is not meant.
(Had the fraction not been zero, the refusal would have spoken of "the 0 that the registry gives", although the registry gives 3.)

The cause: crates/harbourline/src/commands/trading/import/positions.rs, Names::position, reads that column with 0 decimals, and
crates/input/src/number.rs, units, drops a fraction's zeros. A refusal, or a holding of 1,500.000, would both be right.
CONTROL=1 calls the column "Quantity"."""
from harness import *


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    with open(c.root + "/funds.csv", "w") as file:
        file.write("name,kind,issuer,decimals\nLU1,fund,registrar,3\n")
    c.cli("govern", "add-instruments", c.root + "/funds.csv")
    with open(c.root + "/register.csv", "w") as file:
        file.write('Holder,Instrument,{}\nbank-a,LU1,"1,500.000"\n'.format("Quantity" if os.environ.get("CONTROL") else "Units"))
    for words in ["--consent", "--as", "bank-a"], ["--as", "registrar"]:
        said = c.cli("import", c.root + "/register.csv", *words, check=False)
        if "error[" in said:
            assert "INVALID_REQUEST" in said and "register.csv" in said, said
            return "the file is refused"
    assert until(lambda: c.balance("bank-a", "LU1") > 0, 10)
    if (held := c.balance("bank-a", "LU1")) != 1_500_000:
        raise Broken(f"the file says 1,500.000 units, the import succeeded, and bank-a holds {held / 1000:.3f}")
    return "bank-a holds 1,500.000"


run(scenario)
