"""What a ledger meets outside itself, all on loopback: PostgreSQL, nginx, a distant line, and a Java program."""

import contextlib
import glob
import os
import queue
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import BINARY, CLUSTERS, Cluster, leg, until

CONTROL = os.environ.get("CONTROL") == "1"
Log = Callable[[], str]


def issue(c: Cluster, trade_id: str | None = None) -> None:
    c.settle("central-bank", trade_id or f"t-{random.getrandbits(64):x}", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))


def write(path: str, text: str) -> str:
    Path(path).write_text(text)
    return path


def spawn(c: Cluster, name: str, words: list[str], **more: Any) -> Log:
    """Returns a function that gives all that the process has printed."""
    path = Path(c.root, f"{name}.log")
    with path.open("w") as log:
        c.processes[name] = subprocess.Popen(words, stdout=log, stderr=log, **more)
    return path.read_text


def last_error(log: Log) -> str:
    return ["", *re.findall(r"error\[.*", log())][-1]


def profile_via(c: Cluster, party: str, address: str) -> str:
    """A copy of the party's profile that dials this address."""
    text = Path(c.dir, f"clients/{party}.toml").read_text()
    return write(f"{c.dir}/clients/via-{party}.toml", text.replace(c.api_at[party][0], address))


class Postgres:
    """Root runs it as a user of its own."""

    def __init__(self, c: Cluster, tls: bool = False) -> None:
        self.c, self.bin, self.home = c, max(glob.glob("/usr/lib/postgresql/*/bin")), c.root + "/pg"
        self.user: dict[str, Any] = {"cwd": self.home} | ({"user": 65534} if os.getuid() == 0 else {})
        os.chmod(c.root, 0o755)
        os.mkdir(self.home)
        os.chown(self.home, self.user.get("user", -1), -1)
        self.run(self.bin + "/initdb -D data -U admin -E UTF8 --locale C --no-sync")
        write(self.home + "/data/pg_hba.conf", "host all all all trust\n")
        if tls:
            self.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout data/server.key -out data/server.crt")
        words = [self.bin + "/postgres", "-D", "data", "-h", c.ip, "-p", "5501", "-k", "", "-F", *["-l"] * tls]
        with open(c.root + "/pg.log", "w") as log:
            self.server = subprocess.Popen(words, stderr=log, **self.user)
        CLUSTERS.insert(0, self)
        assert until(lambda: self.ask("SELECT 1") == "1", 30)

    def run(self, command: str) -> str:
        return subprocess.run(command.split(), check=True, capture_output=True, text=True, **self.user).stdout

    def address(self, user: str = "admin") -> str:
        return f"host={self.c.ip} port=5501 user={user} dbname=postgres"

    def ask(self, sql: str) -> str:
        return self.restore("", "-Atc", sql).stdout.strip()

    def dump(self, *options: str) -> str:
        words = [self.bin + "/pg_dump", *options, "-n", "harbourline", self.address()]
        return subprocess.run(words, check=True, capture_output=True, text=True).stdout

    def restore(self, dump: str, *options: str) -> subprocess.CompletedProcess[str]:
        words = [self.bin + "/psql", *options, self.address()]
        return subprocess.run(words, input=dump, capture_output=True, text=True, check=False)

    def has_trades(self, count: int, seconds: int = 30) -> bool:
        return until(lambda: self.ask("SELECT count(*) FROM harbourline.trades") == str(count) or time.sleep(0.3), seconds)

    def feed(self, address: str) -> Log:
        return spawn(self.c, "feed", [BINARY, "feed", "--dir", self.c.dir, "--as", "central-bank", "--database", address])

    def close(self) -> None:
        self.server.send_signal(signal.SIGQUIT)
        self.server.wait()


def nginx(c: Cluster, party: str, location: str) -> str:
    """A proxy for gRPC in front of the party's node, with that node's certificate. Returns its address."""
    keys = f"{c.dir}/nodes/{party}/keys"
    folders = "".join(f"{it}_temp_path {c.root}/nginx;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    settings = f"""daemon off; master_process off; pid {c.root}/nginx.pid; events {{}}
        http {{ access_log off; {folders} server {{
            listen {c.ip}:8443 ssl http2; ssl_certificate {keys}/api.pem; ssl_certificate_key {keys}/api.key;
            location / {{ {location} grpc_pass grpcs://{c.api_at[party][0]}; }} }} }}"""
    spawn(c, "nginx", ["nginx", "-e", c.root + "/nginx-errors.log", "-c", write(c.root + "/nginx.conf", settings)])
    assert until(lambda: socket.socket().connect_ex((c.ip, 8443)) == 0, 10)
    return c.ip + ":8443"


class Line:
    """Carries connections to `target` with this round trip, and counts them. The first `dead` of them carry nothing more."""

    def __init__(self, c: Cluster, target: str, round_trip: float) -> None:
        self.listener, self.dials, self.dead, self.delay = socket.create_server((c.ip, 0), backlog=4096), 0, 0, round_trip / 2
        host, port = target.split(":")
        self.address, self.target = f"{c.ip}:{self.listener.getsockname()[1]}", (host, int(port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(self.target)
            self.dials += 1
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                waiting: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
                threading.Thread(target=self.take, args=(source, waiting), daemon=True).start()
                threading.Thread(target=self.give, args=(sink, waiting, self.dials), daemon=True).start()

    def take(self, source: socket.socket, waiting: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                waiting.put((time.time() + self.delay, data))
        waiting.put((time.time() + self.delay, b""))

    def give(self, sink: socket.socket, waiting: queue.SimpleQueue[tuple[float, bytes]], number: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                due, data = waiting.get()
                time.sleep(max(0, due - time.time()))
                if number <= self.dead:
                    continue
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)


def java(c: Cluster, program: str, *arguments: str) -> list[str]:
    """The words that run a program against clients/java, or against the class path in $HARBOURLINE_JAVA."""
    if not (path := os.environ.get("HARBOURLINE_JAVA")):
        shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
        shutil.copytree("proto", c.root + "/proto")
        build = ["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"]
        subprocess.run(build, cwd=c.root, check=True, capture_output=True)
        path = f"{c.root}/clients/java/target/*:{c.root}/clients/java/target/dependency/*"
    return ["java", "-Xmx1g", "-cp", path, write(c.root + "/Main.java", program), *arguments]
