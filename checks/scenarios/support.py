"""What the scenarios share: clients, a small bank, and the operator's steps."""
from harness import *
import collections, contextlib, glob, socket
from concurrent.futures import ThreadPoolExecutor

SEQUENCERS, MEDIATORS = ["sequencer-%d" % n for n in range(3)], ["mediator-0", "mediator-1"]
SMALL = "backup_interval_ms = 500\n[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\narchive_ms = 3000\n"
SCENARIOS, BEGAN = {}, time.time()


def scenario(function):
    SCENARIOS[function.__name__.replace("_", "-")] = function
    return function


def must(held, *words):
    if not held:
        raise Broken(" ".join(" ".join(map(str, words)).split())[:1500])


def say(*words):
    print("%5.1f" % (time.time() - BEGAN), *words, flush=True)


def ahead(seconds):
    return int((time.time() + seconds) * 1e6)


def state(answer):
    if "error" in answer:
        return "error " + answer["error"]["code"]
    return answer["state"][6:] + (" " + answer["problem"]["code"] if answer.get("problem") else "")


def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def data(c, node):
    return "%s/nodes/%s/data" % (c.dir, node)


def leader(c):
    for _ in range(200):
        for node in SEQUENCERS:
            if node in c.processes and c.health(node).get("leader"):
                return node
        time.sleep(0.1)


def edit(c, node, old, new):
    file = "%s/nodes/%s/node.toml" % (c.dir, node)
    text, count = re.subn(old, new, open(file).read(), flags=re.M)
    assert count, (file, old)
    open(file, "w").write(text)


class Party:
    """One connection for each thread. `once` does not retry, and `call` does for a minute."""

    def __init__(self, c, name, replica=0):
        self.c, self.name, self.replica, self.local = c, name, replica, threading.local()
        self.headers = {"authorization": "Bearer " + c.setting("clients/%s.toml" % name, "token")}

    def once(self, path, **body):
        self.c.before(path)
        try:
            link = self.local.link = getattr(self.local, "link", None) or self.c.connect(self.name, self.replica)
            link.request("POST", "/v1/" + path, json.dumps(body), self.headers | ({"harbourline-ticket": self.c.ticket} if self.c.ticket else {}))
            return json.load(link.getresponse())
        except (OSError, ValueError, http.client.HTTPException) as error:
            self.local.link = None
            return {"error": {"code": "NO_ANSWER", "message": repr(error), "retryable": True, "retry_after_ms": 100}}

    def call(self, path, **body):
        end = time.time() + 60
        while (answer := self.once(path, **body)).get("error", {}).get("retryable") and time.time() < end:
            time.sleep(max(0.05, answer["error"]["retry_after_ms"] / 1000))
        return answer

    def pay(self, *legs, id=None, wait=True, retry=False, **more):
        id = id or "t%x" % random.getrandbits(64)
        return (self.call if retry else self.once)("submit", submitter=self.name, trade_id=id, legs=legs, wait=wait, **more)

    def instruct(self, coordinator, id, *legs, **more):
        return self.call("instruct", party=self.name, coordinator=coordinator, trade_id=id, legs=legs, **more)

    def coordinate(self, id, *sides, **more):
        return self.call("coordinate", coordinator=self.name, trade_id=id, sides=sides, **more)

    def instruction(self, coordinator, id):
        return self.call("instruction", party=self.name, coordinator=coordinator, trade_id=id)

    def cancel(self, coordinator, id):
        return self.call("cancel-instruction", party=self.name, coordinator=coordinator, trade_id=id)

    def pages(self, path, **body):
        token = ""
        while True:
            page = self.call(path, party=self.name, page_token=token, **body)
            assert "error" not in page, page
            yield page
            if not (token := page["next_page_token"]):
                return

    def states(self):
        pages = self.pages("instructions", include_finished=True, page_size=1000)
        return {one["trade_id"]: one for page in pages for one in page["instructions"]}

    def history(self, after=0, **more):
        """The stream from `after` up to now, as lists of updates and of changes."""
        end, link = int(self.call("offset")["offset"]), self.c.connect(self.name, self.replica)
        link.request("POST", "/v1/updates/stream", json.dumps(dict(party=self.name, after=after, **more)), self.headers)
        lines, updates, changes = link.getresponse(), [], []
        while True:
            batch = json.loads(lines.readline())
            assert "error" not in batch, batch
            updates, changes = updates + batch["updates"], changes + batch["instructions"]
            if int(batch["offset"]) >= end:
                link.close()
                return updates, changes


def bank(settings="", replicas=1, more={}, **options):
    c = Cluster({"central-bank": 1, "bank-a": replicas, "bank-b": 1, **more}, settings, **options)
    c.up()
    for grantor, grantee in ("bank-a", "central-bank"), ("bank-b", "central-bank"), ("bank-a", "bank-b"), ("bank-b", "bank-a"):
        c.grant(grantor, grantee, "EUR")
    return c, Party(c, "central-bank"), Party(c, "bank-a"), Party(c, "bank-b")


def issue(cash, owner, amount, **more):
    cash.c.grant_again(owner)
    answer = cash.pay(leg("central-bank", owner, amount, kind="KIND_ISSUE", **more), retry=True, expires_at=ahead(60))
    assert outcome(answer) == "COMMITTED", answer
    return int(answer["offset"])


def deal(a, b, id, amount, seconds, coordinator=None, by=None, **more):
    """bank-a pays bank-b by instructions."""
    one, by, coordinator = leg("bank-a", "bank-b", amount, **more), by or ahead(seconds), coordinator or b
    answers = [side.instruct(coordinator.name, id, one, settle_by=by) for side in (a, b)]
    answers.append(coordinator.coordinate(id, "bank-a", "bank-b", settle_by=by))
    assert not any("error" in answer for answer in answers), answers


def each(function, items, threads=12):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(function, items))


def storm(c, seconds, nodes, more=()):
    """Kills, wipes and pauses these nodes in turn."""
    end = time.time() + seconds
    while time.time() < end:
        node, what = random.choice(nodes), random.choice(["kill", "wipe", "pause", *more, *more])
        if callable(what):
            what()
        elif what == "pause":
            c.send_signal(signal.SIGSTOP, node), time.sleep(random.uniform(0, 3)), c.send_signal(signal.SIGCONT, node)
        else:
            c.kill(node), what == "wipe" and c.wipe(node), time.sleep(random.random()), c.up(node)
        time.sleep(random.random())


def way_on(c):
    must(until(lambda: "LOG_LOST" in c.health("sequencer-0").get("alarms", ()), 30), "no LOG_LOST")
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))[1]
    c.cli("govern", "resume-log", "--lost-after", after)
    return int(after)


def all_serve(c, seconds, nodes=None):
    """Starts again what has ended, as `harbourline run` does."""
    nodes = nodes or list(c.processes)
    return until(lambda: c.start(*[n for n in nodes if c.processes[n].poll() is not None]) or time.sleep(0.3) or all(c.health(n)["ready"] for n in nodes), seconds)


def unready(c):
    return {node: (c.health(node)["waiting_for"], c.log(node)[-300:]) for node in c.processes if not c.health(node)["ready"]}


def adopt(c, name):
    """Takes over a node that `govern admit` has started."""
    pid = int(open("%s/nodes/%s/node.pid" % (c.dir, name)).read())
    if os.path.exists("/proc/%d" % pid) and c.dir in open("/proc/%d/cmdline" % pid).read():
        os.kill(pid, signal.SIGKILL), time.sleep(0.5)
    c.api_at[name] = re.findall(r'"([\d.]+:\d+)"', open("%s/clients/%s.toml" % (c.dir, name)).read())
    return Party(c, name)


def metrics(c, node):
    """Each series of the node's /metrics, without the prefix of its name."""
    link = http.client.HTTPConnection(c.setting("nodes/%s/node.toml" % node, "health"), timeout=10)
    link.request("GET", "/metrics")
    return {name: float(value) for name, value in re.findall(r"(?m)^harbourline_(\S+) (\S+)$", link.getresponse().read().decode())}


@contextlib.contextmanager
def stuttering(c, node, stopped_s=0.08, running_s=0.02):
    """Stops the node again and again, so that it is slow but not silent."""
    stop = threading.Event()

    def stutter():
        while not stop.wait(running_s):
            c.send_signal(signal.SIGSTOP, node), time.sleep(stopped_s), c.send_signal(signal.SIGCONT, node)

    thread = background(stutter)
    try:
        yield
    finally:
        stop.set(), thread.join()


@contextlib.contextmanager
def repeating(function, threads=1, pause_s=0.02):
    """Calls the function over and over in the background."""
    stop = threading.Event()

    def repeat():
        while not stop.wait(pause_s):
            function()

    running = [background(repeat) for _ in range(threads)]
    try:
        yield
    finally:
        stop.set(), [thread.join() for thread in running]


def other_build():
    """$OTHER_BUILD, and whether its format version is that of the build under test."""
    assert os.environ.get("OTHER_BUILD"), "OTHER_BUILD must name a second binary"
    other = os.path.abspath(os.environ["OTHER_BUILD"])
    versions = {subprocess.check_output([binary, "--version"], text=True).split("format version")[1] for binary in (BINARY, other)}
    return other, len(versions) == 1


def start_with(c, binary, node):
    """An older build ends at a setting that it does not know, so such settings are first taken out, as its operator would."""
    for _ in range(20):
        with open("%s/nodes/%s/node.log" % (c.dir, node), "a") as log:
            before = len(c.log(node))
            c.processes[node] = subprocess.Popen([binary, "node", "--owner", str(os.getpid()), "%s/nodes/%s/node.toml" % (c.dir, node)], stdout=log, stderr=log)
        until(lambda: "\n" in c.log(node)[before:], 20)
        if not (unknown := re.search(r"BAD_CONFIG.*unknown field `(\w+)`", c.log(node)[before:])):
            return
        c.processes[node].wait(), edit(c, node, r"^%s = .*\n" % unknown[1], "")


CLOCK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *skew;
__attribute__((constructor)) static void begin(void) { skew = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SKEW"), O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *t) {
    int failed = syscall(SYS_clock_gettime, id, t);
    if (skew && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) t->tv_sec += *skew;
    return failed;
}"""


class Clocks:
    """Starts nodes whose time of day can be moved while they run. It needs a C compiler."""

    def __init__(self, c):
        self.c = c
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)

    def skew(self, node, seconds):
        os.pwrite(file := os.open("%s/%s.skew" % (self.c.root, node), os.O_CREAT | os.O_WRONLY), seconds.to_bytes(8, "little", signed=True), 0)
        os.close(file)

    def start(self, node):
        os.environ.update(LD_PRELOAD=self.c.root + "/clock.so", SKEW="%s/%s.skew" % (self.c.root, node))
        self.c.start(node)
        del os.environ["LD_PRELOAD"]
