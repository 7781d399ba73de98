"""The episodes of a governance run: suspensions amid faults, and a quorum of governors."""

import hashlib
import json
import shutil
import subprocess
import threading
import time

import limping
from faults import RECOVERY_S, storm
from governing import TURN
from world import HOSTED, ISSUER, MEDIATORS, PARTICIPANTS, PARTIES, REPLICAS, TRADERS, nodes_of

TARGETS = {"party": [*TRADERS, ISSUER["FUND"]], "instrument": list(ISSUER), "member": ["alpha", "beta", "registry"]}


def _change(f, verb, kind, name):
    """The change lies between `earliest` and `offset`. They differ only if the command had to be run again."""
    seen, deadline = f.trading.api.highest, time.time() + 3 * RECOVERY_S
    earliest = offset = f.govern(verb, f"--{kind}", name)[0]
    while not offset:
        assert time.time() < deadline, f"`govern {verb}` never succeeded"
        time.sleep(0.5)
        earliest, offset = seen, f.govern(verb, f"--{kind}", name)[0]
    f.record.add("suspension", verb=verb, kind=kind, name=name, earliest=earliest, offset=offset)


def _read_registry(f, rng):
    party = rng.choice(PARTIES)
    if registry := f.trading.api.call(rng.choice(nodes_of(party)), party, "GetRegistry", 1)[0]:
        listed = [f"member {m.name}" for m in registry.members if m.id in registry.suspended_members]
        listed += [f"party {name}" for name in registry.suspended_parties]
        listed += [f"instrument {name}" for name in registry.suspended_instruments]
        f.record.add("suspended", offset=registry.offset, listed=listed)


def suspensions_meet_trades_in_flight(f):
    """The mediators are frozen across each change, so that trades are requested before it and decided after it."""
    with TURN:
        for kind, names in [*TARGETS.items()] * 3:
            name = f.rng.choice(names)
            for verb in ("suspend", "restore"):
                f.pause(*MEDIATORS)
                thaw = threading.Timer(1, f.undo.pop())  # The command would wait for them until those trades timed out.
                thaw.start()
                time.sleep(0.3)
                _change(f, verb, kind, name)
                thaw.join()
                time.sleep(2)
                _read_registry(f, f.probe_rng)


def _amid_suspensions(f, faults):
    done, rng = threading.Event(), f.probe_rng

    def suspend_on():
        while not done.wait(rng.uniform(0, 0.5)):
            kind = rng.choice(list(TARGETS))
            name = rng.choice(TARGETS[kind])
            for verb in ("suspend", "restore"):
                _change(f, verb, kind, name)
                time.sleep(rng.uniform(0, 0.8))
                _read_registry(f, rng)

    thread = threading.Thread(target=suspend_on, daemon=True)
    thread.start()
    time.sleep(2)
    faults()
    while f.undo:
        f.undo.pop()()
    time.sleep(2)
    done.set()
    thread.join()


def suspensions_come_and_go_while_nodes_lose_their_disks(f):
    """Nodes that were away must judge each request that they missed as of its own offset."""

    def faults():
        f.kill(f.roles()[0], f.rng.choice(MEDIATORS))
        f.kill(f.rng.choice(REPLICAS["central"]), disk="empty")
        time.sleep(4)
        f.pause(f.rng.choice(["alpha", "beta", "gamma"]))
        time.sleep(1.5)

    _amid_suspensions(f, faults)


def suspensions_come_and_go_in_a_storm(f):
    _amid_suspensions(f, lambda: storm(f))


# ---- Two governors of three


def _note(f, name, got, expected):
    f.record.add("scripted", promise="G6", name=name, got=got, expected=[expected])


def one_governor_of_a_quorum_tries_to_act_alone(f):
    cluster, api, folder = f.cluster, f.trading.api, f.cluster.spare_folder()

    def run(governor, *words):
        """Returns the code of the error, or OK. Each governor has the consortium's records at hand."""
        key = cluster.dir / "governance" if governor == "governor" else folder / governor / "governance"
        command = [cluster.binary, "govern", *words, "--json", "--dir", cluster.dir, "--key", key]
        done = subprocess.run(command, capture_output=True, text=True, cwd=folder, timeout=2 * RECOVERY_S)
        f.record.add("command", words=words, exit=done.returncode, said=done.stdout + done.stderr)
        return json.loads(done.stderr.splitlines()[-1])["error"]["code"] if done.returncode else "OK"

    def registries():
        """Digests of what the replicas hold, once each has read all that has been sequenced."""
        found = set()
        for node in PARTICIPANTS:
            party = HOSTED[node.removesuffix("-1")][0]
            for _ in range(RECOVERY_S):
                if registry := api.call(node, party, "GetRegistry", catch_up=True)[0]:
                    break
                time.sleep(1)
            registry.offset = registry.this_member = 0
            found.add(hashlib.sha256(registry.SerializeToString(deterministic=True)).hexdigest()[:16])
        return sorted(found)

    def refused(name, governor, *words, code):
        before, got = registries(), run(governor, *words)
        _note(f, name, [got, registries()], [code, before])

    def agreed(name, first, second, *words):
        before = registries()
        got = [run(first, *words, "--propose", name), run(second, "sign", name), run(second, "submit", name)]
        after = registries()
        _note(f, f"two governors: {name}", [got, len(after) == 1 and after != before], [["OK"] * 3, True])

    def intruder(number):
        return "add-party", f"quorum-{number}", "--host", "alpha"

    with TURN:
        for name in ("alice", "bob"):
            command = [cluster.binary, "new-governor", name, "--dir", folder / name]
            (folder / f"{name}.governor").write_bytes(subprocess.check_output(command, stderr=subprocess.DEVNULL))
        appointed = run("governor", "set-governors", "--add", "alice.governor", "bob.governor", "--threshold", "2")
        _note(f, "the appointment", appointed, "OK")
        for name in ("alice", "bob"):
            shutil.copytree(cluster.dir / "governors" / name, folder / name, dirs_exist_ok=True)
        f.kill(f.roles()[0], disk="empty")  # The next leader must know the quorum as well.
        f.goes_on()
        for governor in ("governor", "alice"):
            for words in [intruder(1), ("suspend", "--instrument", "CASH"), ("set-governors", "--threshold", "1")]:
                refused(f"{governor} alone: {words[0]}", governor, *words, code="NOT_APPROVED")
        _note(f, "a proposal", run("alice", *intruder(2), "--propose", "lone"), "OK")
        shutil.copy(folder / "lone", folder / "copy")
        run("alice", "sign", "copy")
        refused("one signature", "alice", "submit", "lone", code="NOT_APPROVED")
        refused("one signature, three times", "bob", "submit", "lone", "copy", code="NOT_APPROVED")
        _note(f, "a second signature", run("bob", "sign", "lone"), "OK")
        signed = (folder / "lone").read_text()
        assert "quorum-2" in signed
        (folder / "altered").write_text(signed.replace("quorum-2", "quorum-3"))
        run("alice", "sign", "altered")
        refused("an altered proposal, signed again by one", "alice", "submit", "altered", code="NOT_APPROVED")
        got = [run("alice", *intruder(6), "--propose", "voided"), run("bob", "sign", "voided")]
        _note(f, "a proposal that is to be voided", got, ["OK"] * 2)
        agreed("addition", "alice", "bob", *intruder(4))
        before, got, after = registries(), run("alice", "submit", "lone"), registries()
        _note(f, "a proposal that conflicts with no other", [got, len(after) == 1 and after != before], ["OK", True])
        agreed("voiding", "alice", "bob", "void-proposals")
        refused("a proposal that another has overtaken", "alice", "submit", "voided", code="STALE_PROPOSAL")
        agreed("removal", "alice", "governor", "set-governors", "--remove", "bob")
        run("alice", *intruder(5), "--propose", "late")
        refused("a removed governor", "bob", "sign", "late", code="NOT_GOVERNANCE")
        refused("what a removed governor tried to sign", "alice", "submit", "late", code="NOT_APPROVED")
        agreed("return", "alice", "governor", "set-governors", "--remove", "alice", "--threshold", "1")


EPISODES = [
    limping.leader_has_a_slow_link,
    suspensions_meet_trades_in_flight,
    *[suspensions_come_and_go_while_nodes_lose_their_disks, suspensions_come_and_go_in_a_storm] * 3,
    one_governor_of_a_quorum_tries_to_act_alone,
]
