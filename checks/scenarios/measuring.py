"""Scenarios of the figures that the product reports, and of what it does under a heavy log."""
from support import *
from datetime import datetime
import itertools, math


@scenario
def followers_take_over_a_heavy_log():
    """F15. Long memos make the log as heavy as 12,000 ordinary trades a second would, in bytes."""
    c, cash, a, b = bank("history_seconds = 600\nbackup_interval_ms = 2000\n[retention]\narchive_ms = 3000\n", replicas=2)
    issue(cash, "bank-a", 10**6)
    edit(c, "bank-a", r"^bytes_per_s = .*", "bytes_per_s = 1000000000"), c.kill("bank-a"), c.up("bank-a")
    members, told = len(c.nodes) - len(SEQUENCERS), {}
    at_followers = lambda: sum(metrics(c, node)["sequencer_connections"] for node in set(SEQUENCERS) - {leader(c)})
    while time.sleep(1) or at_followers() == members:  # Some must read from the leader at first.
        c.kill(old := leader(c), number=signal.SIGTERM), c.up(old)

    def pay():
        time.sleep(max(0, next(turns) - time.time()))
        id = "t%x" % random.getrandbits(64)
        answer = a.pay(*[leg("bank-a", "bank-b", 1, memo="x" * 4000)] * 16, id=id, retry=True, expires_at=ahead(50))
        told[id] = outcome(answer), (answer.get("update") or {}).get("offset")

    def uploaders(seconds):
        seen, end = collections.Counter(), time.time() + seconds
        while time.time() < end:
            for node in SEQUENCERS:
                for file in glob.glob("/proc/%d/fd/*" % c.processes[node].pid):
                    with contextlib.suppress(OSError):
                        re.search(r"archive/segments/.*#", os.readlink(file)) and seen.update([node])
            time.sleep(0.005)
        return seen

    rates, turns = [], itertools.count(time.time(), 1 / 220)
    with repeating(pay, 24, 0):
        for fault in "a follower", "the leader", None:
            def has_handed_over():
                leads, began = leader(c), time.time()
                before, seen = c.health(leads)["sequenced_bytes"], uploaders(2)
                rates.append(round((c.health(leads)["sequenced_bytes"] - before) / (time.time() - began) / 1e6))
                return seen and leads not in seen and leader(c) == leads and at_followers() == members

            if not until(has_handed_over, 30):
                assert sorted(rates[-9:])[len(rates[-9:]) // 2] > 33, ("the log was not heavy", rates)
                must(False, "at", rates, "MB/s the followers have", at_followers(), "of", members, "readers, and the uploads are by", uploaders(3), "while", leader(c), "leads")
            if fault:
                node = leader(c) if fault == "the leader" else uploaders(2).most_common(1)[0][0]
                c.kill(node), time.sleep(1), c.up(node)
    c.kill("bank-b"), c.wipe("bank-b"), c.up("bank-b")
    committed = sorted((int(offset), id) for id, (got, offset) in told.items() if got == "COMMITTED")
    for party in a, Party(c, "bank-a", 1), b:
        shown = sorted((int(it["offset"]), it["trade_id"]) for page in party.pages("updates", page_size=100) for it in page["updates"] if it["submitter"] == "bank-a" and outcome(it) == "COMMITTED")
        must(shown == committed, party.name, "shows", len(shown), "commits, and", len(committed), "were answered")
    must([c.balance("bank-b"), c.balance("bank-a")] == [16 * len(committed), 10**6 - 16 * len(committed)], "the balances are wrong")
    return "at %s MB/s the followers had every reader and upload, also after the uploader and the leader died, and all showed the %d commits" % (rates, len(committed))


@scenario
def a_replays_figures_are_true():
    """T4, for the figures of `replay`, which `bench` shares. They are worked out again from the trace, the outcomes and the kernel's accounts."""
    c = Cluster({"central-bank": 1})
    shutil.rmtree(c.dir)
    output = lambda file, *words: open(c.root + file, "w").write(subprocess.check_output([BINARY, *words], text=True, stderr=subprocess.DEVNULL))
    output("/trace", "trace", "peak", "--scale", "0.04", "--contracts", "100000", "--seconds", "20"), output("/consortium.toml", "consortium", "--sequencers", "3", c.root + "/trace")
    c.cli("init", c.root + "/consortium.toml")
    c.nodes = sorted(os.listdir(c.dir + "/nodes"))
    c.up()
    ticks = lambda: sum(sum(map(int, open("/proc/%d/stat" % it.pid).read().rsplit(")", 1)[1].split()[11:13])) for it in c.processes.values())
    logged = lambda: c.health(leader(c))["sequenced_bytes"]
    replay = subprocess.Popen([BINARY, "replay", c.root + "/trace", "--dir", c.root + "/results", "--cluster", c.dir + "/cluster.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    start = datetime.fromisoformat(next(line for line in replay.stdout if line.startswith("the clock starts")).split()[-1]).timestamp()
    sleep_until = lambda seconds: time.sleep(max(0, start + seconds - time.time()))
    sleep_until(0)
    used, sequenced = -ticks(), -logged()
    sleep_until(10), c.send_signal(signal.SIGSTOP, *c.nodes), time.sleep(1.5), c.send_signal(signal.SIGCONT, *c.nodes)  # The driver is not told.
    sleep_until(20.1)
    used, sequenced = (used + ticks()) * 1000 / os.sysconf("SC_CLK_TCK"), sequenced + logged()
    said = replay.stdout.read()
    must(replay.wait() == 0, said)

    lines = lambda file: [json.loads(line) for line in open(c.root + file)]
    trace, outcomes, report = lines("/trace"), {it["id"]: it for it in lines("/results/outcomes.jsonl")}, json.load(open(c.root + "/results/report.json"))
    trades, opening, inflow = {}, collections.Counter(), collections.Counter()
    for line in trace:
        line["type"] == "holding" and opening.update({(line["owner"], line["instrument"]): line["amount"], line["instrument"]: line["amount"]})
        line["type"] == "trade" and trades.setdefault(line["id"], line)
    [inflow.update({(it["to"], it["instrument"]): it["amount"]}) for trade in trades.values() for it in trade["legs"]]
    can_pay = lambda it: it["amount"] <= min(opening[it["instrument"]], opening[it["from"], it["instrument"]] + inflow[it["from"], it["instrument"]])
    fundable = [id for id, trade in trades.items() if all(map(can_pay, trade["legs"]))]  # In `peak`, no trade is contingent.
    wait = lambda id: max(it["seen_ms"] for it in outcomes[id]["parties"].values()) - trades[id]["at_ms"] if outcomes[id]["status"] == "committed" else math.inf
    early = [id for id in fundable for it in outcomes[id]["parties"].values() if it["status"] == "committed" and start * 1000 + it["seen_ms"] < int(it["offset"]) / 1000 - 5]
    must(not early, len(early), "trades are said to have been seen before their verdicts were sequenced")
    waits, seconds = sorted(map(wait, fundable)), max(it["at_ms"] for it in trace if it["type"] == "trade") / 1000
    commits = [id for id in trades if outcomes[id]["status"] == "committed"]
    true = {name: waits[math.ceil(share * len(waits)) - 1] for name, share in dict(p50=0.5, p99=0.99, p999=0.999, max=1).items()}
    true |= dict(offered=len(trades), fundable=len(fundable), committed=len(commits), committed_per_s=len(commits) / seconds, goodput_per_s=sum(wait(id) <= 1000 for id in commits) / seconds)
    true |= dict(cpu_ms_per_trade=used / len(trades), sequenced_bytes_per_trade=sequenced / len(trades))
    told = {name: math.inf if value is None else value for name, value in (report | report["wait_ms"] | report["trades"]).items() if name in true}
    wrong = {name: (told[name], value) for name, value in true.items() if not math.isclose(told[name], value, rel_tol=0.05 if "per_trade" in name else 0.001, abs_tol=0.01)}
    must(not wrong, "reported, and true:", wrong)
    must(told["max"] > 1400 and report["longest_commit_gap_ms"] > 1400, "a pause of 1.5 s does not show:", told, report["longest_commit_gap_ms"])
    last = re.fullmatch(r"goodput (\d+)/s, p99 (\S+) ms", said.splitlines()[-1])
    must(abs(int(last[1]) - true["goodput_per_s"]) <= 1 and math.isclose(float(last[2]), true["p99"], rel_tol=0.01), "its last line is", last[0], "against", true)
    return "the report agreed with figures that were worked out afresh: %s" % {name: round(value, 2) for name, value in true.items()}


@scenario
def alerts_fire_when_they_should():
    """M4, for the alerts that are more than an alarm's metric. It needs Prometheus. One that must last for minutes need only be pending."""
    c, cash, a, b = bank("backup_interval_ms = 500")
    issue(cash, "bank-a", 10**6)
    folder, address = shutil.copytree(os.path.dirname(os.path.abspath(__file__)) + "/../../monitoring", c.root + "/monitoring"), c.ip + ":9090"
    open(folder + "/targets.json", "w").write(c.cli("targets"))
    words = ["prometheus", "--config.file", folder + "/prometheus.yml", "--storage.tsdb.path", c.root + "/series", "--web.listen-address", address]
    c.processes["prometheus"] = subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def alerts():
        with contextlib.suppress(OSError, ValueError):
            (link := http.client.HTTPConnection(address, timeout=5)).request("GET", "/api/v1/alerts")
            return {it["labels"]["alertname"]: it["state"] for it in json.load(link.getresponse())["data"]["alerts"]}
        return {}

    def come(seconds, **wanted):
        must(until(lambda: all(alerts().get(name) in ("firing", state) for name, state in wanted.items()), seconds), "wanted", wanted, "and got", alerts())
        seen.update(wanted)

    seen, stranger = set(), Party(c, "bank-a")
    stranger.headers = {"authorization": "Bearer wrong"}
    with repeating(lambda: a.pay(leg("bank-a", "bank-b", 1), expires_at=ahead(3)), 4, 0.05):
        must(not until(lambda: set(alerts().items()) & {(name, "firing") for name in alerts()} - {("DISK_LOW", "firing")}, 75), "on a healthy ledger", alerts())
        with repeating(lambda: stranger.once("offset"), 2):
            c.send_signal(signal.SIGSTOP, "bank-b"), come(90, NODE_DOWN="firing", MEMBER_SILENT="firing", VOTES_MISSED="firing", CALLS_REFUSED="pending")
        c.send_signal(signal.SIGCONT, "bank-b")
        must(until(lambda: not {"NODE_DOWN", "MEMBER_SILENT"} & set(alerts()), 40), "they stay:", alerts())
        for _ in range(5):
            c.kill(old := leader(c), "mediator-0"), time.sleep(1), c.up(old, "mediator-0"), time.sleep(16)
        come(40, NODE_RESTARTING="firing", LEADER_UNSTABLE="firing")
        c.kill(*MEDIATORS), come(60, NO_MEDIATOR="firing"), c.up(*MEDIATORS)
        c.kill(*SEQUENCERS[:2]), come(100, NO_LEADER="firing", NODE_NOT_READY="firing")
        c.wipe(*SEQUENCERS[:2]), c.start(*SEQUENCERS[:2]), come(60, LOG_LOST="firing")
    return "none fired on a healthy ledger, and each of %s did with its fault" % sorted(seen)
