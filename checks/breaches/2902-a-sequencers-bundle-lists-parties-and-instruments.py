#!/usr/bin/env python3
"""protocol.md, "Who sees what": the sequencer and the mediator never see "parties" or "instruments". SECURITY.md: the sequencer learns only "the length of a name that
governance adds or suspends", since the directory is under "a key that participants get". deploy.md says that `cluster.toml` holds "all nodes and addresses".

A consortium is laid out on separate machines, as deploy.md says. The bundle of each machine that runs only a sequencer, a mediator or an object server has a
`cluster.toml`, which lists in the clear every participant's parties, such as a custodian's customers, and every instrument with its issuer. So these operators are
handed the directory that the log encrypts to keep from them, and with it they can put names to the traffic between members.

The cause: `init` writes the whole of the cluster's description into every bundle (cluster/src/bundle.rs:87). The folders under `updates/` get it too. With CONTROL=1
that one file is not searched."""
from harness import *

NAMES = "secret-pension-fund", "SECRETBOND"


def scenario():
    with tempfile.TemporaryDirectory(prefix="repro-") as root:
        blind = {f"s{it}": "sequencer" for it in range(4)} | {"m0": "mediator", "m1": "mediator", "o0": "object_server"}
        text = "".join(f'[[machine]]\nname = "{it}"\naddress = "{it}.ledger.example"\nsite = "a"\n' for it in [*blind, "p0", "p1"])
        for machine, role in blind.items():
            text += f'[[{role}]]\nmachine = "{machine}"\nhealth = 7001\n' + ("" if role == "mediator" else "address = 7000\n")
        for name, party, machine in ("custodian", NAMES[0], "p0"), ("registrar", "registrar", "p1"):
            text += f'[[participant]]\nname = "{name}"\nparties = ["{party}"]\nreplicas = [{{ machine = "{machine}", api = 7000, health = 7001 }}]\n'
        with open(root + "/consortium.toml", "w") as file:
            file.write(text + f'[[instrument]]\nname = "{NAMES[1]}"\nkind = "bond"\nissuer = "registrar"\n')
        subprocess.run([BINARY, "init", file.name, "--dir", root + "/estate"], check=True, capture_output=True)
        found = []
        for machine in blind:
            paths = [os.path.join(folder, it) for folder, _, files in os.walk(f"{root}/estate/machines/{machine}") for it in files]
            assert paths, machine
            for path in paths:
                if not (os.environ.get("CONTROL") and path.endswith("/cluster.toml")) and any(it.encode() in open(path, "rb").read() for it in NAMES):  # noqa: SIM115
                    found.append(os.path.relpath(path, root + "/estate/machines"))
    if found:
        raise Broken("machines that run no participant are given the names of parties and instruments, in " + ", ".join(found))
    return "no sequencer, mediator or object server is given a party's or an instrument's name"


run(scenario)
