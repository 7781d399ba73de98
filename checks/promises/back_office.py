"""Clients that add names from CSV files, import positions for them and ask for statements, on the command line."""

import json
import subprocess
import tempfile
import time
from itertools import count, product
from pathlib import Path
from random import Random

from governing import TURN, govern
from trading import Trading
from world import HOSTED, PARTIES, REPLICAS, nodes_of

# Together these make more positions than one trade takes.
HOLDERS, INSTRUMENTS = 3, 24


class BackOffice:
    def __init__(self, trading: Trading) -> None:
        self.api, self.stopping = trading.api, trading.stopping
        self.cluster, self.record = self.api.cluster, self.api.record
        self.folder = tempfile.TemporaryDirectory()

    def _file(self, rng: Random, header: str, rows: list[tuple], last: tuple | None = None) -> str:
        """Writes the rows in a new order, with any of the documented separators."""
        lines = [header.split(), *rng.sample(rows, len(rows)), *([last] if last else [])]
        path, separator = Path(self.folder.name) / "rows.csv", rng.choice(",;\t")
        path.write_text("".join(separator.join(map(str, line)) + "\n" for line in lines))
        return str(path)

    def _run(self, *words: str, kill_after: float | None = None) -> tuple[dict | None, dict | None]:
        """Returns what the command printed, or else its error."""
        command = [self.cluster.binary, *words, "--json", "--dir", self.cluster.dir, "--timeout", "10s"]
        try:
            done = subprocess.run(command, check=False, capture_output=True, text=True, timeout=kill_after)
        except subprocess.TimeoutExpired:
            return None, {"code": "killed"}
        if done.returncode == 0:
            return json.loads(done.stdout), None
        if done.stderr.startswith("{"):
            return None, json.loads(done.stderr)["error"]
        return None, {"code": f"exit {done.returncode}", "message": done.stderr[:400]}

    def _has_new_commands(self) -> bool:
        return self.cluster.has_new_format and self.cluster.has_new_client

    def _add(self, rng: Random, command: str, header: str, rows: list[tuple]) -> int:
        for _ in self.api.tries(self.stopping):
            with TURN:
                offset, _ = govern(self.cluster, command, self._file(rng, header, rows), patience=self.api.patience)
            if offset:
                return offset
        return 0

    def _ask(self, node: str, caller: str, method: str, **fields: object) -> object:
        replies = (self.api.call(node, caller, method, **fields)[0] for _ in self.api.tries(self.stopping))
        return next(filter(None, replies), None)

    def _list(self, rng: Random, issuer: str, hosts: dict[str, str], decimals: dict[str, int]) -> bool:
        """Adds the names, after a file whose last row is wrong, and looks them up at every replica."""
        header, spoilt = "name kind issuer decimals", f"spoilt-{issuer}"
        offsets = [self._add(rng, "add-parties", "name host", list(hosts.items()))]
        with TURN:
            wrong = self._file(rng, header, [(spoilt, "bond", issuer, 0)], last=("orphan", "bond", "nobody", 0))
            govern(self.cluster, "add-instruments", wrong)
        rows = [(name, "equity", issuer, places) for name, places in decimals.items()]
        offsets += [self._add(rng, "add-instruments", header, part) for part in (rows[:5], rows)]
        for member, nodes in REPLICAS.items():
            for node in nodes:
                names = {"parties": hosts, "instruments": [*decimals, spoilt, "orphan"]}
                reply, shown = self._ask(node, HOSTED[member][0], "GetRegistry", catch_up=True, **names), None
                if reply:
                    members = {it.id: it.name for it in reply.members}
                    shown = {it.name: members[it.host] for it in reply.parties}
                    shown |= {it.name: it.decimals for it in reply.instruments}
                self.record.add("csv_added", node=node, offsets=offsets, wanted=hosts | decimals, shown=shown)
        return all(offsets)

    def _import(self, rng: Random, issuer: str, hosts: dict[str, str], decimals: dict[str, int]) -> None:
        """A wrong file and a run that is killed come first, and the whole is repeated once it has succeeded."""
        units = {account: rng.randrange(2, 10**12) for account in product(sorted(set(hosts) - {issuer}), decimals)}
        errors = []

        def written(amount: int, places: int) -> str:
            whole, part = divmod(amount, 10**places)
            return f"{whole}.{part:0{places}}" if places else str(whole)

        def rows(less: int = 0) -> list[tuple]:
            return [(owner, name, written(amount - less, decimals[name])) for (owner, name), amount in units.items()]

        def run(content: list[tuple], *words: str, last: tuple | None = None, kill_after: float | None = None) -> dict:
            file = self._file(rng, "owner instrument amount", content, last)
            return self._run("import", file, "--decimal-mark", "point", *words, kill_after=kill_after)[1]

        def insist(*words: str) -> bool:
            for _ in self.api.tries(self.stopping):
                if not (error := run(rows(), *words)):
                    return True
                errors.append(error)
            return False

        profiles = self.cluster.dir / "clients/participants"
        custodians = sorted({hosts[owner] for owner, _ in units})
        steps = [insist("--consent", "--profile", str(profiles / f"{host}.toml")) for host in custodians]
        steps.append(bool(run(rows(less=1), "--as", issuer, last=rows()[0])))
        run(rows(), "--as", issuer, kill_after=rng.uniform(0.02, 0.5))
        steps += [insist("--as", issuer), insist("--as", issuer)]
        at = self.api.pb.ReadAt(at_least=int(time.time() * 1e6))
        for party, member in hosts.items():
            for node in REPLICAS[member]:
                reply = self._ask(node, party, "GetBalances", party=party, as_issuer=party == issuer, at=at)
                shown = reply and sorted((it.owner, it.instrument, it.amount) for it in reply.balances)
                wanted = sorted((*account, amount) for account, amount in units.items() if party in (issuer, account[0]))
                self.record.add("imported", node=node, party=party, wanted=wanted, shown=shown)
        self.record.add("import_runs", issuer=issuer, steps=steps, errors=errors)

    def import_on(self, rng: Random) -> None:
        numbers = count()
        while not self.stopping.wait(rng.uniform(2, 10)):
            if self._has_new_commands():
                number = next(numbers)
                issuer = f"registrar-{number}"
                hosts = {f"holder-{number}-{n}": rng.choice(list(HOSTED)) for n in range(HOLDERS)}
                hosts[issuer] = rng.choice(["central", *HOSTED])
                decimals = {f"SHARE-{number}-{n}": rng.choice([0, 2, 3, 8]) for n in range(INSTRUMENTS)}
                if self._list(rng, issuer, hosts, decimals):
                    self._import(rng, issuer, hosts, decimals)

    def state_on(self, rng: Random) -> None:
        """Asks for the statement of any day that has begun, and most often of the latest two."""
        while not self.stopping.wait(rng.uniform(0.5, 2)):
            party = rng.choice(PARTIES)
            if not self._has_new_commands():
                continue
            calendar = self.api.call(rng.choice(nodes_of(party)), party, "GetCalendar")[0]
            if dates := calendar and [day.date for day in calendar.days if day.opens_at < self.api.highest]:
                date = rng.choice(dates[rng.choice([0, -2]) :])
                if shown := self._run("statement", date, "--as", party)[0]:
                    self.record.add("statement", **shown)
