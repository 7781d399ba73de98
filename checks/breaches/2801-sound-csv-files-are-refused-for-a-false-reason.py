#!/usr/bin/env python3
"""docs/integrate/import.md: "Save it as CSV in UTF-8 ... Titles above the header, empty rows and other columns are passed over."

Three files as spreadsheets save them are refused, and each message blames something that is in order:
- An unused column's heading has a line break in it, within quotes as RFC 4180 has it. The heading's second line is taken for a row.
- A title above the header has a cell "Holder". It is taken for the header, and the file is said to lack columns that it has.
- Lines end with a carriage return alone. The whole file is taken for the header, and the caller is told that it issues none of the positions.

The cause: crates/input/src/csv.rs, CsvFile::open, looks for the header among pieces of the text split at line feeds, and not among
CSV records. It takes the first that has the required columns, and for `import` that is only the owner (import/positions.rs).
Reading the file, or a refusal that names the real cause, would both be right. CONTROL=1 saves the three files plainly."""
from harness import *

PLAIN = "holder,instrument,amount,note\r\nbank-a,XS1,1500,x\r\n"
FILES = [  # What it has, its text, and what an honest refusal would speak of.
    ("a heading of two lines", 'holder,instrument,amount,"Booking\nnote"\r\nbank-a,XS1,1500,x\r\n', "heading|header|line break"),
    ("a title", "Holder;bank-a;\r\nAs of;2027-01-07;\r\n;;\r\nHolder;Instrument;Amount\r\nbank-a;XS1;1500\r\n", "line 1|title"),
    ("carriage returns", PLAIN.replace("\r\n", "\r"), "carriage|line end|lines end|line break|line feed|Mac"),
]


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    wrongs = []
    for what, text, cause in FILES:
        with open(c.root + "/p.csv", "w", newline="") as file:
            file.write(PLAIN if os.environ.get("CONTROL") else text)
        said = c.cli("import", c.root + "/p.csv", "--consent", "--check", "--as", "bank-a", "--json", check=False)
        answer = json.loads(said)
        message = answer.get("error", answer).get("message", said).split("p.csv")[-1]
        if answer.get("positions") != 1 and not re.search(cause, message):
            wrongs.append(f"with {what}{message[:58]}")
    if wrongs:
        raise Broken("; ".join(wrongs))
    return "each file is read, or refused for its real cause"


run(scenario)
