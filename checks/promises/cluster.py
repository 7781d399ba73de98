"""Makes a cluster with `harbourline init`, and owns its processes and disks."""

import contextlib
import ctypes
import http.client
import json
import os
import random
import re
import resource
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path

from relays import Relays
from world import HISTORY_S, HOSTED, ISSUER, LOOPBACK, MEDIATORS, NODES, PARTICIPANTS, REPLICAS, SEQUENCERS

# Tiny, so that archiving, backups and pruning all happen many times in a run.
SETTINGS = """
decision_timeout_ms = 2000
backup_interval_ms = 1000
[retention]
segment_bytes = 131072
local_bytes = 524288
backlog_bytes = 3145728
archive_ms = 3000
"""
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def free_ports():
    """Ports below the ephemeral range, so that no connection takes one while its node is down."""
    for port in range(random.SystemRandom().randrange(10000, 30000), 32000):
        with socket.socket() as probe:
            try:
                probe.bind((LOOPBACK, port))
            except OSError:
                continue
        yield port


def fetch(address, path):
    """Returns the status and the text of a page on a health port, or None if there is no answer."""
    connection = http.client.HTTPConnection(address, timeout=1)
    try:
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def health(address):
    page = fetch(address, "/healthz")
    return page and json.loads(page[1]) | {"http": page[0]}


class Cluster:
    runs_new_build = has_new_format = has_new_client = True  # An upgrade run begins with neither.

    def __init__(self, binary, folder, record):
        self.binary, self.dir, self.record = binary, folder / "cluster", record
        self.processes = {}
        self.environment = lambda node: None  # That of each node that is started from now on, if not this process's.
        ports = free_ports()
        self.port = {node: next(ports) for node in SEQUENCERS + PARTICIPANTS}
        self.health_port = {node: next(ports) for node in NODES}
        self.address = {node: f"{LOOPBACK}:{port}" for node, port in self.port.items()}
        self.health_address = {node: f"{LOOPBACK}:{port}" for node, port in self.health_port.items()}
        self.names, self.tokens, self.governed = {member: member for member in HOSTED}, {}, self.dir
        (folder / "consortium.toml").write_text(self._consortium())
        self._init(binary, folder)
        self.relays = Relays([route for node in NODES for route in self._reroute(node, ports)])
        (self.dir / "objects").mkdir(exist_ok=True)
        (self.dir / "objects-away").write_text("A file, where a folder is expected.\n")

    def _init(self, binary, folder):
        init = [binary, "init", folder / "consortium.toml", "--dir", folder / "cluster"]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)

    def spare_folder(self):
        return Path(tempfile.mkdtemp(prefix="spare-", dir=self.dir.parent))

    def another_ledger(self, binary):
        """The folder of a cluster like this one, with keys and ports of its own, that has run for a moment."""
        folder, ports = self.spare_folder(), free_ports()
        (folder / "consortium.toml").write_text(re.sub(r":\d+", lambda _: f":{next(ports)}", self._consortium()))
        self._init(binary, folder)
        try:
            subprocess.run([binary, "up", "--dir", folder / "cluster"], check=True, stdout=subprocess.DEVNULL)
            time.sleep(2)
        finally:
            subprocess.run([binary, "down", "--dir", folder / "cluster"], stdout=subprocess.DEVNULL)
        return folder / "cluster"

    def set(self, node, name, value):
        file = self.home(node) / "node.toml"
        text, count = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", file.read_text())
        assert count == 1, f"{file} does not set {name} as expected"
        file.write_text(text)

    def shorten_history(self):
        for node, seconds in HISTORY_S.items():
            self.set(node, "history_seconds", seconds)
        for node in SEQUENCERS:  # So that whoever is behind must read the archive.
            self.set(node, "spare_bytes", 0)

    def token_key(self, node):
        return bytes.fromhex((self.home(node) / "keys/token.key").read_text())

    def _consortium(self):
        def health(node):
            return f'health = "{LOOPBACK}:{self.health_port[node]}"'

        lines = ["for_tests = true" if self.runs_new_build else "", SETTINGS]
        for node in SEQUENCERS:
            lines += ["[[sequencer]]", f'address = "{LOOPBACK}:{self.port[node]}"', health(node)]
        for node in MEDIATORS:
            lines += ["[[mediator]]", health(node)]
        for member, parties in HOSTED.items():
            replicas = ", ".join(f'{{ api = "{LOOPBACK}:{self.port[n]}", {health(n)} }}' for n in REPLICAS[member])
            lines += ["[[participant]]", f'name = "{member}"', f"parties = {json.dumps(parties)}"]
            lines += [f"replicas = [{replicas}]"]
        for (name, issuer), kind in zip(ISSUER.items(), ["cash", "bond", "fund"]):
            lines += ["[[instrument]]", f'name = "{name}"', f'kind = "{kind}"', f'issuer = "{issuer}"']
        return "\n".join(lines) + "\n"

    def _reroute(self, node, ports):
        """Has `node` dial each sequencer through a relay of its own."""
        routes = [(next(ports), node, target, self.port[target]) for target in SEQUENCERS]
        self._dial(node, routes)
        return routes

    def _dial(self, node, routes):
        addresses = json.dumps([f"{LOOPBACK}:{route[0]}" for route in routes])
        file = self.home(node) / "node.toml"
        text, count = re.subn(r"(?m)^(replicas|sequencers) = \[[^]]*\]", rf"\1 = {addresses}", file.read_text())
        assert count == 1, f"{file} does not list the sequencers as expected"
        file.write_text(text)

    def command(self, *words):
        """Runs the command line on this cluster, with all that it says in `stdout`."""
        command = [self.binary, *words, "--dir", self.dir]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.record.add("command", words=words, exit=done.returncode, said=done.stdout)
        return done

    def home(self, node):
        return self.dir / "nodes" / node

    def start(self, node):
        command = [self.binary, "node", self.home(node) / "node.toml", "--owner", str(os.getpid())]
        # The node inherits Python's indifference to SIGXFSZ, and logs through a pipe, for `refuse_writes`.
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        process = self.processes[node] = subprocess.Popen(
            command, env=self.environment(node), start_new_session=True, restore_signals=False, **output
        )

        def keep_log():
            with process.stdout, open(self.home(node) / "node.log", "ab", buffering=0) as log:
                for line in process.stdout:
                    log.write(line)

        threading.Thread(target=keep_log, daemon=True).start()
        self.record.add("started", node=node)

    def kill(self, *nodes):
        self.note_exits()
        dying = [self.processes.pop(node) for node in nodes if node in self.processes]
        for process in dying:
            process.kill()
        for process in dying:
            process.wait()

    def end_stray(self, node):
        """Ends the process that `govern` has started for a node."""
        with contextlib.suppress(OSError):
            process = os.pidfd_open(int((self.home(node) / "node.pid").read_text()))
            signal.pidfd_send_signal(process, signal.SIGKILL)
            select.select([process], [], [])

    def signal(self, node, number):
        if node in self.processes:
            self.processes[node].send_signal(number)

    def note_exits(self):
        """Records each node that has ended by itself, and returns their names."""
        ended = [node for node, process in self.processes.items() if process.poll() is not None]
        for node in ended:
            said = (self.home(node) / "node.log").read_text(errors="replace").splitlines()[-2:]
            self.record.add("exited", node=node, code=self.processes.pop(node).returncode, said=said)
        return ended

    def health(self, node):
        """What the node's health check says, with the HTTP status, or None if it does not answer."""
        return health(self.health_address[node])

    def unready(self):
        states = {node: self.health(node) for node in NODES}
        return {node: state for node, state in states.items() if not (state and state["ready"])}

    def leader(self):
        for _ in range(50):
            for node in SEQUENCERS:
                if (self.health(node) or {}).get("leader"):
                    return node
            time.sleep(0.1)
        return SEQUENCERS[0]

    def wipe(self, node):
        shutil.rmtree(self.home(node) / "data", ignore_errors=True)

    def keep_disk(self, node):
        """Copies the disk of a frozen node, to be put back later."""
        self.signal(node, signal.SIGSTOP)
        with contextlib.suppress(KeyError, ChildProcessError):  # It has ended.
            os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.rmtree(self.home(node) / "old-data", ignore_errors=True)
        shutil.copytree(self.home(node) / "data", self.home(node) / "old-data")
        self.signal(node, signal.SIGCONT)

    def put_back_disk(self, node):
        self.wipe(node)
        shutil.copytree(self.home(node) / "old-data", self.home(node) / "data")

    def damage(self, node, rng):
        """Flips bytes in, or cuts short, up to three of the node's data files."""
        files = sorted(f for f in (self.home(node) / "data").rglob("*") if f.is_file() and f.stat().st_size)
        files = [f for f in files if not f.name.startswith(("LOG", "OPTIONS"))]
        for file in rng.sample(files, min(3, len(files))):
            data = bytearray(file.read_bytes())
            if rng.random() < 0.25:
                del data[rng.randrange(len(data)) :]
            else:
                for _ in range(3):
                    data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
            file.write_bytes(data)
            self.record.add("damaged", node=node, file=file.name)

    def refuse_writes(self, node, refuse):
        """Stands in for a full disk: every write to a file fails, though with EFBIG and not ENOSPC."""
        if node in self.processes and self.processes[node].poll() is None:
            limit = 0 if refuse else resource.RLIM_INFINITY
            resource.prlimit(self.processes[node].pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))

    def backup_folder(self, node):
        config = tomllib.loads((self.home(node) / "node.toml").read_text())["role"]["participant"]
        return self.dir / f"objects/backups/member-{config['member']}/replica-{config['backup']['replica']}"

    def backups(self, node):
        return sorted(file for file in self.backup_folder(node).rglob("*") if file.is_file())

    def vouch(self, node, for_the_newest):
        file = self.home(node) / "node.toml"
        text = re.sub(r"(?m)^vouch_for = .*\n", "", before := file.read_text())
        if for_the_newest:
            newest = max(self.backup_folder(node).parent.glob("replica-*/*.backup"), key=lambda backup: backup.name)
            table = "[role.participant.backup]\n"
            text = text.replace(table, f'{table}vouch_for = "{newest.parent.name}/{newest.name}"\n')
        if text != before:
            file.write_text(text)

    def swap_object_store(self, other=None):
        """Takes the object store away or puts another folder in its place, or brings it back, in one step."""
        here, away = bytes(self.dir / "objects"), bytes(other or self.dir / "objects-away")
        assert ctypes.CDLL(None).renameat2(AT_FDCWD, here, AT_FDCWD, away, RENAME_EXCHANGE) == 0

    def close(self):
        self.kill(*self.processes)
        self.relays.close()
