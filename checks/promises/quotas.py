"""Episodes in which a member, or a caller of a node, uses up its quota. docs/quotas.md says what must follow."""

import itertools
import time

from exchange import Stream
from trading import together
from world import TOKEN_QUOTA

NODE, OWN, NEIGHBOUR = "gamma", "party-gina", "party-broker"
REFUSALS = 8
BURST = TOKEN_QUOTA["calls_per_s"] * TOKEN_QUOTA["burst_seconds"]


def _put_back(f):
    """The excuse for turning the member away ends once its node has read the change."""
    api, (offset, error) = f.trading.api, f.govern("set-quota", NODE)

    def has_read_it():
        return offset and api.call(NODE, OWN, "GetBalances", party=OWN, at=api.pb.ReadAt(at_least=offset))[0]

    f.expects("Q1", f"gamma reads that its quota is back. `govern` said: {error}", has_read_it)
    f.record.add("quota_put_back", node=NODE)


def _refused(f):
    trading, rng = f.trading, f.probe_rng
    trade = trading.declare(rng, OWN, "plain", [[trading.leg(rng, OWN, "party-anna", "CASH", 1)]])
    return trading.send(rng, trade, wait=False)["error"] == "QUOTA_EXCEEDED"


def lower(f):
    f.govern("set-quota", NODE, "--bytes-per-s", "1000", "--burst-bytes", "4204304")
    f.did("quota lowered", [NODE], lambda: _put_back(f))
    f.expects("Q1", "gamma's new trades get QUOTA_EXCEEDED", lambda: _refused(f))


def a_member_uses_up_its_quota(f):
    """What it submits is turned away, and it still confirms what others submit."""
    lower(f)
    f.expects("Q1", "the leader raises QUOTA_LOW", f.alarmed(None, "QUOTA_LOW"))
    for _ in range(3):
        f.goes_on()
    f.undo.pop()()
    f.expects("Q1", "gamma's trades are taken again under the default quota", lambda: not _refused(f))


def a_member_over_its_quota_cancels_and_revokes(f):
    trading, api, rng = f.trading, f.trading.api, f.probe_rng
    legs = [[trading.leg(rng, OWN, "party-anna", "CASH", 1)] for _ in range(3)]
    trades = [trading.declare(rng, "party-anna", "instructed", [own], 25, may_commit=False) for own in legs]
    for trade in trades:
        trading.instruct(rng, trade, OWN, trade["terms"][0])
    lower(f)
    for trade in trades:
        cancellation = {"party": OWN, "coordinator": "party-anna", "trade_id": trade["key"].split("/")[1]}
        revocation = {"grantor": OWN, "revoke": [api.pb.Revocation(grantee=NEIGHBOUR, instruments=["CASH"])]}
        for method, fields in ("CancelInstruction", cancellation), ("SetMandates", revocation):
            f.record.add("over_quota", method=method, error=api.call(NODE, OWN, method, 3, **fields)[1])


class _Caller:
    """Each call has a new token that allows the same. No other client of the check has those rights."""

    def __init__(self, f, name, read, act):
        self.f, self.api, self.name, self.rights = f, f.trading.api, name, (read, act)
        self.expiries, self.refusals = itertools.count(int(time.time()) + 3600), 0

    def token(self):
        return self.api.token(NODE, *self.rights, exp=next(self.expiries))

    def _note(self, began, error, size=0, **more):
        self.refusals += error == "QUOTA_EXCEEDED"
        self.f.record.add("rationed", caller=self.name, began=began, error=error, size=size, **more)
        return error

    def read(self, **more):
        began = time.time()
        return self._note(began, self.api.call(NODE, OWN, "GetOffset", token=self.token())[1], **more)

    def submit(self, memos=0, stream=None):
        """Rule E2 holds that a trade which is turned away was not sent."""
        trading, rng, began = self.f.trading, self.f.probe_rng, time.time()
        leg = trading.leg(rng, OWN, "party-anna", "CASH", 1)
        legs = [leg] + [leg._replace(memo=rng.randbytes(2048).hex()) for _ in range(memos)]
        trade = trading.declare(rng, OWN, "plain", [legs])
        fields = {"submitter": OWN, "trade_id": trade["key"].split("/")[1], "expires_at": trade["expires_at"]}
        fields["legs"] = self.api.wire_legs(legs)
        if stream:
            reply, error = stream.wait(*stream.send("Submit", **fields))
        else:
            reply, error = self.api.call(NODE, OWN, "Submit", token=self.token(), **fields)
        context = {"node": NODE, "party": OWN, "method": "Submit", "at_least": 0}
        bare = OWN not in self.rights[0]  # A token that may act and not read must be shown no legs or contracts.
        self.api.answered(reply, error, bool(stream), bare, key=trade["key"], terms=0, began=began, **context)
        self._note(began, error, 4096 * memos)

    def until_refused(self, call):
        """Calls that wait for each other can be slower than the quota, so they go side by side once the burst has been tried."""
        for _ in range(BURST):
            call()

        def refused():
            together(*[call] * 2 * BURST)
            return self.refusals >= REFUSALS

        self.f.expects("Q2", f"the caller that {self.name} gets QUOTA_EXCEEDED", refused)


def callers_use_up_their_tokens_quotas(f):
    cluster, file = f.cluster, f.cluster.home(NODE) / "node.toml"
    original, both = file.read_text(), [OWN, NEIGHBOUR]

    def put_back():
        cluster.kill(NODE)
        f.record.add("quota_put_back", node=NODE)
        file.write_text(original)

    f.kill(NODE)
    for name, value in TOKEN_QUOTA.items():
        cluster.set(NODE, name, value)
    f.did("token quota lowered", [NODE], put_back)
    f.start(NODE)
    f.goes_on(0)

    greedy, modest = _Caller(f, "reads", both, []), _Caller(f, "is modest", both, [NEIGHBOUR])
    greedy.until_refused(greedy.read)
    for _ in range(REFUSALS):
        modest.read()
        together(*[greedy.read] * BURST)
        if greedy.read() == "QUOTA_EXCEEDED":
            time.sleep(f.trading.api.last.retry_after_ms / 1000)
            greedy.read(waited=True)

    wordy, streaming = _Caller(f, "sends long memos", both, [OWN]), _Caller(f, "exchanges", [NEIGHBOUR], [OWN])
    wordy.until_refused(lambda: wordy.submit(memos=15))
    stream = Stream(f.trading.api, NODE, streaming.token())
    streaming.until_refused(lambda: streaming.submit(stream=stream))
    stream.close()

    operator = _Caller(f, "is the operator", "all", "all")
    for _ in range(5 * TOKEN_QUOTA["calls_per_s"] * TOKEN_QUOTA["burst_seconds"]):
        operator.read()


EPISODES = [a_member_uses_up_its_quota, a_member_over_its_quota_cancels_and_revokes, callers_use_up_their_tokens_quotas]
