#!/usr/bin/env python3
"""docs/integrate/iso20022.md: the gateway sends a "camt.054 for each movement of cash", and "A message whose cash ISO cannot express, in
18 digits, 5 decimals and a currency of three capitals, is replaced by an admi.007 with NSNT."
A bank is paid in an instrument of the kind `cash` whose name is EURC. It gets neither a camt.054 nor an admi.007, so nothing tells it
that money has come or gone. Its statements have no camt.053 or NSNT for it either, and list the cash among the securities.
Cause: `report_batches` in crates/iso20022/src/reports.rs keeps only the postings for which `Asset::is_currency` holds, and that already
asks for three capitals. So the replacement in `Outgoing::new` is never reached.
CONTROL=1 names the instrument USD."""
from harness import *


class Gateway:
    def __init__(self, c, name, *words):
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, f"{c.root}/gateway-{name}", 0
        self.words = words or ("--as", name)
        os.makedirs(self.folder + "/inbox")
        self.start()

    def start(self, *more):
        with open(self.folder + ".log", "w") as log:
            words = [BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words, *more]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def log(self):
        return open(self.folder + ".log").read()

    def put(self, text, name=None):
        self.count += 1
        with open(self.folder + "/draft", "w") as file:
            file.write(text)
        os.rename(self.folder + "/draft", "{}/inbox/{}".format(self.folder, name or f"{int(self.count):06d}.xml"))

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        folder = f"{self.folder}/outbox/{party}/"
        names = sorted(name for name in (os.listdir(folder) if os.path.isdir(folder) else []) if name.endswith(kind + ".xml"))
        return [text for text in (open(folder + name).read() for name in names) if all(it in text for it in texts)]


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.S).group(1)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    name = "USD" if os.environ.get("CONTROL") else "EURC"
    c.cli("govern", "add-instrument", name, "--kind", "cash", "--issuer", "central-bank")
    gateway = Gateway(c, "bank-a")
    c.fund("bank-a", 500, name)
    if not until(lambda: gateway.got("camt.054") or gateway.got("admi.007", "NSNT"), 15):
        raise Broken("bank-a has been paid {} {}, and its outbox has {} messages".format(int(c.balance("bank-a", name)), name, len(gateway.got(""))))
    return "the movement was reported"


run(scenario)
