"""The public API as any bank would call it, with every answer turned into plain data."""

import base64
import hashlib
import hmac
import importlib
import json
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import grpc
from google.protobuf import json_format
from grpc_tools import protoc

import http_api
from world import KINDS, PARTICIPANTS

REPOSITORY = Path(__file__).resolve().parents[2]
HTTP_SHARE = 0.35
STALLED = ("NOT_READY", "OVERLOADED")
OPTIONS = [
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
]


class Record:
    """One JSON object a line. `at` is when it was written, on this machine's clock."""

    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()
        self.listeners = []

    def add(self, event, **fields):
        entry = {"event": event, "at": time.time(), **fields}
        line = json.dumps(entry) + "\n"
        with self.lock:
            self.file.write(line)
            for listener in self.listeners:
                listener(entry)
        return entry

    def flush(self):
        with self.lock:
            self.file.flush()


class Api:
    def __init__(self, cluster, folder):
        self.cluster, self.record = cluster, cluster.record
        source = REPOSITORY / "proto/harbourline/v1"
        outputs = [f"--python_out={folder}", f"--grpc_python_out={folder}"]
        assert protoc.main(["protoc", f"-I{source}", *outputs, "ledger.proto"]) == 0
        sys.path.append(str(folder))
        self.pb = importlib.import_module("ledger_pb2")
        stub = importlib.import_module("ledger_pb2_grpc").LedgerStub
        trust = grpc.ssl_channel_credentials((cluster.dir / "clients/authority.pem").read_bytes())
        self.stubs = {n: stub(grpc.secure_channel(cluster.address[n], trust, OPTIONS)) for n in PARTICIPANTS}
        self.methods = self.pb.DESCRIPTOR.services_by_name["Ledger"].methods_by_name
        self.https = http_api.trusting(cluster.dir / "clients/authority.pem")
        self.wide = (
            False  # whether a share of the calls goes as JSON over HTTP, and streams have allegements and changes
        )
        self.highest = 0
        self.ticket = None  # what `resume-log` has last printed
        self.earliest = {}  # (node, party, method): the offset that came with the last HISTORY_PRUNED
        self.last = threading.local()  # `retry_after_ms` of this thread's last error
        self.exchange = None  # in an extended run
        self.patience = 1  # The short form multiplies the check's own limits by this.
        self.calm = False  # While no fault can be on, calls and retries are that patient too.
        self.stranded = set()  # Nodes that never came back. The run has failed, and does not wait for their answers.

    def patiently(self, limit):
        return limit * (self.patience if self.calm else 1)

    def tries(self, stopping: threading.Event) -> Iterator[None]:
        """Goes on through any fault, and for a while after the last."""
        deadline = time.time() + 60 * self.patience
        while time.time() < deadline:
            yield
            time.sleep(0.2)
            if not stopping.is_set():
                deadline = time.time() + 60 * self.patience

    def token(self, node, read=(), act=(), algorithm="HS256", **changes):
        """A token made as docs/api.md describes."""

        def encode(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = {"iss": "harbourline", "aud": "harbourline.v1.Ledger", "exp": int(time.time()) + 3600}
        claims |= {"read": read, "act": act, **changes}
        body = b".".join(encode(json.dumps(part).encode()) for part in ({"typ": "JWT", "alg": algorithm}, claims))
        signature = hmac.digest(self.cluster.token_key(node), body, hashlib.sha256) if algorithm == "HS256" else b""
        return (body + b"." + encode(signature)).decode()

    def open(self, node, caller, method, timeout, token=None, **fields):
        if token is None:
            token = self.cluster.tokens.get(node) or self.token(node, [caller], [caller])
        metadata = [("authorization", f"Bearer {token}")] if token else []
        metadata += [("harbourline-ticket", self.ticket)] if self.ticket else []
        request = getattr(self.pb, f"{method}Request")(**fields)
        if self.wide and random.random() < HTTP_SHARE:
            answer_type = getattr(self.pb, self.methods[method].output_type.name)
            address, in_query = self.cluster.address[node], random.random() < 0.7
            call = http_api.Call(address, self.https, method, request, token, timeout, answer_type, in_query)
            return call if self.methods[method].server_streaming else call.whole()
        return getattr(self.stubs[node], method)(request, timeout=timeout, metadata=metadata)

    def call(self, node, caller, method, timeout=4, token=None, **fields):
        """Returns (reply, None) or (None, error code).

        Before and after the faults, the short form repeats what a stall of the machine has kept from going out.
        """
        deadline = time.time() + timeout * (self.patiently(1) - 1)
        while (result := self._call(node, caller, method, timeout, token, fields))[1] in STALLED:
            if time.time() >= deadline:
                break
            time.sleep(0.2)
        return result

    def _call(self, node, caller, method, timeout, token, fields):
        began = time.time()
        if node in self.stranded:
            return None, "grpc:UNAVAILABLE"
        try:
            reply = self.open(node, caller, method, self.patiently(timeout), token, **fields)
            if method == "FollowUpdates":
                stream, reply = reply, next(reply)
                stream.cancel()
        except grpc.RpcError as error:
            asked = fields.get("at", self.pb.ReadAt()).exactly or 2**63
            asked = None if fields.get("page_token") or method == "GetReceipt" else asked
            return None, self.failed(node, method, error, caller, asked, began)
        self.highest = max(self.highest, getattr(reply, "offset", 0))
        return reply, None

    def failed(self, node, method, error, party=None, asked=None, began=None):
        """Records a node's error. One that came from the transport is named `grpc:STATUS`. `began` is the call's start."""
        if isinstance(error, http_api.HttpError):
            if not error.problem:
                return f"grpc:{error.name}"
            problem = json_format.ParseDict(error.problem, self.pb.Problem())
            event, fields = "problem", {"http": error.status, "message": problem.message}
        elif trailer := dict(error.trailing_metadata() or ()).get("harbourline-problem-bin"):
            problem = self.pb.Problem.FromString(trailer)
            event, fields = "error", {"status": error.code().name, "message": error.details()}
        else:
            return f"grpc:{error.code().name}"
        fields |= {"code": problem.code, "retryable": problem.retryable, "retry_after_ms": problem.retry_after_ms}
        self.record.add(event, node=node, method=method, began=began, **fields)
        self.last.retry_after_ms = problem.retry_after_ms
        self.last.standing_deadline = problem.standing_deadline.at
        if problem.code == "OFFSET_ABANDONED":
            self.earliest[node, party, method] = problem.earliest_offset
        if problem.code == "HISTORY_PRUNED":
            self.earliest[node, party, method] = earliest = problem.earliest_offset
            self.record.add("pruned", node=node, party=party, method=method, asked=asked, earliest=earliest)
        return problem.code

    def wire_legs(self, legs, contracts=0):
        return [self.pb.Leg(**leg._asdict() | {"kind": KINDS.index(leg.kind)}, contracts=contracts) for leg in legs]

    def status_name(self, status):
        return self.pb.Status.Name(status).removeprefix("STATUS_")

    def legs(self, legs):
        return [(KINDS[l.kind], l.sender, l.receiver, l.instrument, l.amount, l.lot, l.memo) for l in legs]

    def note_allegement(self, party, allegement):
        fields = {"key": f"{allegement.coordinator}/{allegement.trade_id}", "by": getattr(allegement, "from")}
        self.record.add("allegement", party=party, legs=self.legs(allegement.legs), **fields)

    def standing(self, status):
        """What a pushed change and an instruction's status have in common."""
        kind = self.pb.Obstacle.Kind.Name
        return {
            "key": f"{status.coordinator}/{status.trade_id}",
            "offset": status.offset,
            "state": self.pb.InstructionStatus.State.Name(status.state).removeprefix("STATE_"),
            "code": status.problem.code,
            "waiting_for": [
                (kind(o.kind).removeprefix("KIND_"), o.party, o.instrument, o.text) for o in status.waiting_for
            ],
        }

    def attempt(self, attempt):
        return {
            "id": attempt.trade_id,
            "status": self.status_name(attempt.status),
            "code": attempt.problem.code,
            "message": attempt.problem.message,
            "offset": attempt.offset,
            "requested_at": attempt.requested_at,
        }

    def note_in_flight(self, key, party, flight, legs=None):
        names = [confirmer.name for confirmer in flight.confirmers if confirmer.member != 1]
        times = {"requested_at": flight.requested_at, "deadline": flight.deadline}
        self.record.add("in_flight", key=key, party=party, confirmers=names, legs=self.legs(legs or ()), **times)

    def update(self, update):
        def name(contract):
            return contract.offset, contract.leg, contract.serial

        def runs(found):
            return [(r.owner, r.instrument, *name(r.first), r.count, r.amount, name(r.last), r.lot) for r in found]

        return {
            "key": f"{update.submitter}/{update.trade_id}",
            "status": self.status_name(update.status),
            "code": update.problem.code,
            "offset": update.offset,
            "requested_at": update.requested_at,
            "legs": self.legs(update.legs),
            "consumed": runs(update.consumed),
            "created": runs(update.created),
            "pruned": update.pruned,
            **({"event_id": update.event_id} if update.event_id else {}),
        }

    def ask(self, key, terms, node, caller, method, **fields):
        """A call that answers with a trade's status. `terms` says which terms it sent, if any."""
        began = time.time()
        streamed, brief = bool(self.exchange and self.exchange.takes(method)), False
        if streamed:
            reply, error, brief = self.exchange.call(node, method, **fields)
        else:
            reply, error = self.call(node, caller, method, **fields)
        context = {"node": node, "party": caller, "method": method, "at_least": fields.get("min_offset", 0)}
        return self.answered(reply, error, streamed, brief, key=key, terms=terms, began=began, **context)

    def answered(self, reply, error, streamed, brief, **context):
        answer = {"error": error, "status": None, "offset": None, "update": None, "streamed": streamed, "brief": brief}
        if reply:
            answer |= {"status": self.status_name(reply.status), "offset": reply.offset, "code": reply.problem.code}
            answer["update"] = self.update(reply.update) if reply.HasField("update") else None
            if reply.HasField("in_flight"):
                self.note_in_flight(context["key"], context["party"], reply.in_flight)
        return self.record.add("answer", **context, **answer)

    def submit_sealed(self, key, terms, legs, expires_at):
        """Only the client library can seal, so this goes through the command line."""
        party, trade_id = key.split("/")
        command = [self.cluster.binary, "submit", "--json", "--file", "-", "--dir", self.cluster.dir, "--as", party]
        command += ["--id", trade_id, "--expires-at", str(expires_at), "--timeout", "4s"]
        command += ["--ticket", self.ticket] if self.ticket else []
        text = json.dumps([{name: value for name, value in leg._asdict().items() if value} for leg in legs])
        began = time.time()
        done = subprocess.run(command, input=text, capture_output=True, text=True)
        answer = {"error": None, "status": None, "offset": None, "update": None, "streamed": False, "brief": False}
        if done.stdout.strip():
            reply = json.loads(done.stdout)
            answer |= {"status": reply["status"].upper(), "offset": reply["offset"]}
            answer["update"] = reply["update"] and _printed_update(reply["update"])
        else:
            answer["error"] = json.loads(done.stderr)["error"]["code"]
        context = {"node": None, "party": party, "method": "SubmitSealed", "at_least": 0}
        return self.record.add("answer", key=key, terms=terms, began=began, **context, **answer)


def _printed_update(update):
    def name(text):
        return tuple(map(int, text.split("-")))

    def runs(found):
        return [
            (r["owner"], r["instrument"], *name(r["first"]), r["count"], r["amount"], name(r["last"]), r["lot"] or "")
            for r in found
        ]

    return {
        "key": f"{update['submitter']}/{update['trade_id']}",
        "status": update["status"].upper(),
        "code": (update["problem"] or {}).get("code", ""),
        "offset": update["offset"],
        "requested_at": update["requested_at"],
        "legs": [
            (l["kind"], l["sender"], l["receiver"], l["instrument"], l["amount"], l["lot"] or "", l["memo"])
            for l in update["legs"]
        ],
        "consumed": runs(update["consumed"]),
        "created": runs(update["created"]),
        "pruned": update.get("pruned", False),
    }
