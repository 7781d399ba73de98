"""Three sites on one machine, laid out as docs/operate/sites.md says. It needs root, /dev/net/tun, `ip` and `cc`.

Each site is a network namespace without a name, so it goes with the script, and nothing of the machine's own network changes. The script itself, the clients
and the object store are in place 0, which reaches every site at once. cuts_router.c carries the packets, and can delay, drop or narrow any direction.
"""
import ctypes
import fcntl
import itertools
import json
import mmap
import os
import re
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from harness import BINARY, CLUSTERS, Cluster, until

CONTROL = bool(os.environ.get("CONTROL"))
SITES, NEW_NET, LIBC = (1, 2, 3), 0x40000000, ctypes.CDLL(None, use_errno=True)


def sh(command):
    subprocess.run(command, shell=True, check=True, capture_output=True)


def python_client():
    """The repository's Python library, which is found from harness.py."""
    sys.path.insert(0, os.path.join(os.path.dirname(sys.modules["harness"].__file__), "../../clients/python"))
    import harbourline
    return harbourline


class Network:
    """Make it before any thread. Places beyond 3 are for single nodes that are to have a link of their own."""

    def __init__(self, root, places, round_trip_ms, mtu):
        self.spaces, devices, self.delay = [], [], round_trip_ms * 500
        for place in range(places):
            assert LIBC.unshare(NEW_NET) == 0, "it cannot make a network namespace"
            self.spaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
            devices.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(devices[-1], 0x400454CA, struct.pack("16sH", b"wan", 0x1001))
            sh(f"ip link set lo up && ip link set wan up mtu {mtu} txqueuelen 10000 && ip addr add 10.42.{place}.1/16 dev wan")
            sh("echo 4096 4194304 33554432 > /proc/sys/net/ipv4/tcp_rmem")  # Of this namespace, as sites.md says.
        self.enter(0)
        with open(root + "/rules", "w+b") as file:
            file.truncate(4096)
            self.rules = mmap.mmap(file.fileno(), 4096)
        self.places = range(1, places)
        self.heal()
        sh(f"cc -O2 -o {root}/router {os.path.dirname(os.path.abspath(__file__))}/cuts_router.c")
        self.router = subprocess.Popen([root + "/router", root + "/rules", *map(str, devices)], pass_fds=devices)

    def enter(self, place):
        assert LIBC.setns(self.spaces[place], NEW_NET) == 0

    def set(self, source, sink, loss=0.0, mbit=0.0, queue_ms=50, delay_ms=None):
        """One direction."""
        delay = int(delay_ms * 1000) if delay_ms is not None else self.delay if source and sink else 0
        struct.pack_into("4q", self.rules, 40 * (8 * source + sink), delay, int(loss * 1e6), int(mbit * 1e6), queue_ms * 1000)

    def carried(self, source, sink):
        return struct.unpack_from("q", self.rules, 40 * (8 * source + sink) + 32)[0]

    def between(self, one, others=None, **how):
        for other in others or [it for it in self.places if it != one]:
            self.set(one, other, **how), self.set(other, one, **how)

    def cut(self, site, others=None):
        """From the other sites. Clients still reach it."""
        self.between(site, others, loss=1)

    def lose(self, site):
        self.cut(site), self.cut(site, [0])

    def heal(self):
        for source, sink in itertools.permutations([0, *self.places], 2):
            self.set(source, sink)

    def close(self):
        self.router.kill(), self.router.wait()


class Sites(Cluster):
    """`participants` gives each member's sites, one for each replica. Site N has sequencers N-1 and N+2, and mediator N-1."""

    def __init__(self, participants=None, settings="", trace=None, round_trip_ms=20, mtu=16000, mediators=SITES, places=4):
        self.root = tempfile.mkdtemp(prefix="repro-")
        self.dir, self.processes, self.ip = self.root + "/c", {}, "10.42.0.1"
        self.ticket, self.granted, self.to_grant_again = None, {}, {}
        self.net = Network(self.root, places, round_trip_ms, mtu)
        CLUSTERS.extend([self, self.net])
        ports, rest = itertools.count(7000), ""
        if trace:  # Its members have their twins in the sites 1 and 2, 2 and 3, 3 and 1, and so on.
            with open(self.root + "/trace.jsonl", "w") as file:
                subprocess.run([BINARY, "trace", "peak", *trace.split()], stdout=file, stderr=subprocess.DEVNULL, check=True)
            listed = subprocess.run([BINARY, "consortium", self.root + "/trace.jsonl"], capture_output=True, text=True, check=True).stdout
            given = tomllib.loads(listed)
            members = {it["name"]: (it["parties"], [SITES[(n + k) % 3] for k in range(len(it["replicas"]))]) for n, it in enumerate(given["participant"])}
            members |= {name: (members[name][0], sites) for name, sites in (participants or {}).items()}
            tables = re.split(r"(?m)^(?=\[)", listed)
            rest = "".join(it for it in tables if re.match(r"\[+(instrument|quota|party)", it))
        else:
            members = {name: ([name], sites) for name, sites in participants.items()}
            for name, kind, issuer in ("EUR", "cash", "central-bank"), ("XS1", "bond", "registrar"):
                rest += f'[[instrument]]\nname = "{name}"\nkind = "{kind}"\nissuer = "{issuer}"\n' * (issuer in members)
        text = settings + "\n" + "".join(f'[[machine]]\nname = "m{n}"\naddress = "10.42.{n}.1"\nsite = "s{n}"\n' for n in range(places))
        at = lambda place, port: f'machine = "m{place}"\n' + f"{port} = {next(ports)}\n" * bool(port) + f"health = {next(ports)}\n"
        text += "[[object_server]]\n" + at(0, "address")
        text += "".join("[[sequencer]]\n" + at(site, "address") for site in SITES * 2)
        text += "".join("[[mediator]]\n" + at(site, "") for site in mediators)
        for name, (parties, sites) in members.items():
            text += f'[[participant]]\nname = "{name}"\nparties = {json.dumps(parties)}\n' + "".join("[[participant.replicas]]\n" + at(site, "api") for site in sites)
        with open(self.root + "/consortium.toml", "w") as file:
            file.write(text + rest)
        self.cli("init", self.root + "/consortium.toml")
        os.mkdir(self.dir + "/nodes")
        self.site_of = {}
        for place in range(places):
            if os.path.isdir(f"{self.dir}/machines/m{place}"):
                self.cli("found", f"{self.dir}/machines/m{place}", "--data", f"{self.root}/m{place}", "--from", self.dir + "/founding")
                for node in os.listdir(f"{self.root}/m{place}/nodes"):
                    os.symlink(f"{self.root}/m{place}/nodes/{node}", f"{self.dir}/nodes/{node}")
                    self.site_of[node] = place
        self.nodes = sorted(self.site_of)
        self.api_at = {party: tomllib.loads(Path(self.dir, f"clients/{party}.toml").read_text())["endpoints"] for parties, _ in members.values() for party in parties}
        self.tls = ssl.create_default_context(cafile=self.dir + "/clients/authority.pem")

    def start(self, *nodes):
        for node in nodes:
            self.net.enter(self.site_of[node])
            try:
                super().start(node)
            finally:
                self.net.enter(0)

    def leader(self):
        return next((node for node in self.nodes if node.startswith("sequencer") and node in self.processes and self.health(node).get("leader")), None)

    def lead_from(self, *sites):
        """Restarts leaders in an orderly way until one in these sites leads."""
        for _ in range(20):
            assert until(self.leader, 20), "there is no leader"
            if self.site_of[leader := self.leader()] in sites:
                return leader
            self.kill(leader, number=15), time.sleep(1), self.up(leader), time.sleep(1)
        raise AssertionError("the lead never came to those sites")

    def close(self):
        self.kill(*list(self.processes))
        if not os.environ.get("KEEP"):
            subprocess.run(["rm", "-rf", self.root], check=False)
