"""The `Exchange` stream: many clients' calls on one stream for each node, and probes of its rules."""

import itertools
import queue
import threading
import time
from concurrent.futures import Future, wait

import grpc

from trading import canary
from world import Leg

FIELD = {"Submit": "submit", "SubmitSealed": "submit_sealed", "Instruct": "instruct", "Coordinate": "coordinate"}
NODE, OWN, NEIGHBOUR = "alpha", "party-anna", "party-axel"
TOKEN_RAN_OUT = ("UNAUTHENTICATED", "stream:UNAUTHENTICATED", "stream:OK")
STREAM_END_S = 25  # Longer than any episode freezes a node.


class Stream:
    """A call that the stream took with it gets the error `stream:CODE`, since it may have taken effect."""

    def __init__(self, api, node, token):
        self.api, self.node, self.token = api, node, token
        self.outbox, self.numbers, self.lock = queue.SimpleQueue(), itertools.count(1), threading.Lock()
        self.unanswered, self.ended = {}, Future()
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        api, answers, strays, error, began = self.api, 0, [], "OK", time.time()
        metadata = [("authorization", f"Bearer {self.token}")] if self.token else []
        try:
            for response in api.stubs[self.node].Exchange(iter(self.outbox.get, None), metadata=metadata):
                answers += 1
                with self.lock:
                    call = self.unanswered.pop(response.number, None)
                if call is None or not response.WhichOneof("answer"):
                    strays.append(response.number)
                elif response.HasField("problem"):
                    fields = {name: getattr(response.problem, name) for name in ("code", "message", "retryable")}
                    fields |= {"retry_after_ms": response.problem.retry_after_ms, "began": call.began}
                    api.record.add("problem", node=self.node, **fields)
                    call.set_result((None, response.problem.code))
                else:
                    call.set_result((response.status, None))
        except grpc.RpcError as failure:
            error = api.failed(self.node, "Exchange", failure, began=began)
        api.record.add("exchange", node=self.node, answers=answers, strays=strays, error=error)
        with self.lock:
            self.ended.set_result(error)
            for call in self.unanswered.values():
                call.set_result((None, f"stream:{error}"))
        self.close()

    def send(self, method, brief=False, **fields):
        """Returns the call's number, and the future of its (reply, error)."""
        call, request = Future(), {FIELD[method]: getattr(self.api.pb, f"{method}Request")(**fields)}
        call.began = time.time()
        with self.lock:
            number = next(self.numbers)
            if self.ended.done():
                call.set_result((None, f"stream:{self.ended.result()}"))
            else:
                self.unanswered[number] = call
                self.outbox.put(self.api.pb.ExchangeRequest(number=number, brief=brief, **request))
        return number, call

    def wait(self, number, call, timeout=4):
        try:
            return call.result(timeout)
        except TimeoutError:
            self.outbox.put(self.api.pb.ExchangeRequest(number=number, cancel={}))
            return None, "stream:given up"

    def close(self):
        self.outbox.put(None)


class Exchange:
    """Tokens last for seconds, so that streams end all the time with calls in flight. Some calls are given up."""

    def __init__(self, api, rng):
        self.api, self.rng, self.streams, self.lock = api, rng, {}, threading.Lock()

    def takes(self, method):
        return method in FIELD and self.rng.random() < 0.7

    def call(self, node, method, **fields):
        """Returns (reply, error, whether a brief answer was asked for)."""
        with self.lock:
            if node not in self.streams or self.streams[node].ended.done():
                token = self.api.token(node, "all", "all", exp=int(time.time()) + self.rng.randint(3, 20))
                self.streams[node] = Stream(self.api, node, token)
            stream = self.streams[node]
        issues = any(leg.kind == leg.KIND_ISSUE for leg in fields.get("legs", ()))  # Contests need what they create.
        brief = not issues and self.rng.random() < 0.3
        patience = self.rng.uniform(0, 0.01) if self.rng.random() < 0.04 else 4
        return *stream.wait(*stream.send(method, brief, **fields), patience), brief


def _payment(api, trading, rng, may_commit=True, lifetime=6):
    legs = [trading.leg(rng, OWN, NEIGHBOUR, "CASH", 1)]
    trade = trading.declare(rng, OWN, "plain", [legs], lifetime, may_commit)
    fields = {"submitter": OWN, "trade_id": trade["key"].split("/")[1], "expires_at": trade["expires_at"]}
    return trade["key"], fields | {"legs": api.wire_legs(legs), "wait": True}


def _outcome(api, reply, error):
    return error or api.status_name(reply.status)


def one_stream(api, trading, rng):
    """Bad calls and a good one share a stream whose token acts for one party of two."""
    stream = Stream(api, NODE, api.token(NODE, [OWN], [OWN]))
    key, good = _payment(api, trading, rng)
    theirs = {"trade_id": "theirs", "legs": good["legs"]}
    nothing = api.wire_legs([Leg("transfer", OWN, NEIGHBOUR, "CASH", 0, "", "")])
    calls = [
        ("Submit", good | {"legs": nothing}, "INVALID_AMOUNT"),
        ("Submit", theirs | {"submitter": NEIGHBOUR}, "PERMISSION_DENIED"),
        ("SubmitSealed", {"submitter": NEIGHBOUR, "sealed": b"x"}, "PERMISSION_DENIED"),
        ("Instruct", theirs | {"party": NEIGHBOUR, "coordinator": OWN}, "PERMISSION_DENIED"),
        ("Coordinate", {"coordinator": NEIGHBOUR, "trade_id": "theirs", "sides": [OWN]}, "PERMISSION_DENIED"),
    ]
    rng.shuffle(calls)
    for method, fields, *expected in [*calls, ("Submit", good, "COMMITTED", "ABORTED", "REFUSED")]:
        began = time.time()
        reply, error = stream.wait(*stream.send(method, **fields))
        if fields is good:
            context = {"node": NODE, "party": OWN, "method": method, "at_least": 0}
            api.answered(reply, error, True, False, key=key, terms=0, began=began, **context)
        got = _outcome(api, reply, error)
        api.record.add("probe", group="exchange", name=method, expected=expected, got=got)
    stream.close()


def wrong_token(api, trading, rng):
    name, token, expected = rng.choice([
        ("no token", "", "UNAUTHENTICATED"),
        ("another node's", api.token("beta", "all", "all"), "UNAUTHENTICATED"),
        ("expired", api.token(NODE, "all", "all", exp=int(time.time()) - 120), "UNAUTHENTICATED"),
        ("unsigned", api.token(NODE, "all", "all", "none"), "UNAUTHENTICATED"),
        ("read only", api.token(NODE, read="all"), "PERMISSION_DENIED"),
    ])  # fmt: skip
    stream = Stream(api, NODE, token)
    key, fields = _payment(api, trading, rng, may_commit=False)
    got = _outcome(api, *stream.wait(*stream.send("Submit", **fields)))
    expected = [expected, f"stream:{expected}"]
    api.record.add("probe", group="exchange", name=name, expected=expected, got=got, unsent=key)
    stream.close()


def token_runs_out(api, trading, rng):
    """A stream is opened in time, and used two seconds after its token has expired."""
    expiry = int(time.time()) + 2
    stream = Stream(api, NODE, api.token(NODE, [OWN], [OWN], exp=expiry))
    time.sleep(expiry + 2 - time.time())
    key, fields = _payment(api, trading, rng, may_commit=False)
    got = _outcome(api, *stream.wait(*stream.send("Submit", **fields)))
    if not wait([stream.ended], STREAM_END_S).done:
        got = "a stream that stays open"
    api.record.add("probe", group="exchange", name="after the expiry", expected=TOKEN_RAN_OUT, got=got, unsent=key)
    stream.close()


def wait_on(rng, api, trading):
    """Calls that are never given up, on a stream that lasts. Each is noted when it is sent, and when it ends."""
    stream = None
    while not trading.stopping.wait(0.2):
        if not stream or stream.ended.done():
            stream, name = Stream(api, NODE, api.token(NODE, [OWN], [OWN])), canary(rng)
        key, fields = _payment(api, trading, rng, lifetime=rng.choice([0.02, 3]))
        api.record.add("unhurried", stream=name, key=key, expires_at=fields["expires_at"])

        def ended(call, key=key, name=name, began=time.time()):
            reply, error = call.result()
            api.record.add("unhurried_end", stream=name, key=key, error=error, offset=reply and reply.offset)
            context = {"node": NODE, "party": OWN, "method": "Submit", "at_least": 0}
            api.answered(reply, error, True, False, key=key, terms=0, began=began, **context)

        stream.send("Submit", **fields)[1].add_done_callback(ended)


def probe_on(rng, api, trading):
    while not trading.stopping.wait(0.2):
        rng.choices([one_stream, wrong_token, token_runs_out], [6, 6, 1])[0](api, trading, rng)
