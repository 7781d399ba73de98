"""Scenarios of what operators rely on: `run`, metrics, health, versions, hardware and the object server."""
from support import *
from datetime import datetime
import hashlib, hmac, power


def children(pid):
    """The nodes that a `run` has started, by name."""
    found = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, TypeError):
            status, parent = open("/proc/%s/stat" % process).read().rsplit(")", 1)[1].split()[:2]
            if int(parent) == pid and status != "Z":
                found[re.search(r"nodes/([^/]+)/node.toml", open("/proc/%s/cmdline" % process).read())[1]] = int(process)
    return found


def is_alive(pid):
    try:
        return open("/proc/%d/stat" % pid).read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


@scenario
def run_looks_after_its_nodes():
    """F17"""
    c = Cluster({"central-bank": 1})
    text = 'for_tests = true\n[[machine]]\nname = "m"\nsite = "s"\naddress = "%s"\n' % c.ip
    text += "".join('[[sequencer]]\nmachine = "m"\naddress = %d\nhealth = %d\n' % (9000 + n, 9010 + n) for n in range(3))
    text += "".join('[[mediator]]\nmachine = "m"\nhealth = %d\n' % (9020 + n) for n in range(2)) + '[[object_server]]\nmachine = "m"\naddress = 9030\nhealth = 9031\n'
    open(c.root + "/m.toml", "w").write(text + '[[participant]]\nname = "p"\nparties = ["p"]\nreplicas = [{ machine = "m", api = 9040, health = 9041 }]\n')
    estate, disk = c.root + "/estate", c.root + "/disk"
    c.cli("init", c.root + "/m.toml", "--dir", estate), c.cli("found", estate + "/machines/m", "--data", disk, "--from", estate + "/founding")
    is_well = lambda: subprocess.run([BINARY, "status", "--dir", estate], capture_output=True).returncode == 0

    def start():
        c.processes["run"] = subprocess.Popen([BINARY, "run", estate + "/machines/m", "--data", disk, "--logs", c.root + "/logs"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        must(until(is_well, 60), "it does not run:", c.cli("status", "--dir", estate, check=False))
        assert len(nodes := children(c.processes["run"].pid)) == 7, nodes
        return nodes

    nodes = start()
    for number in signal.SIGKILL, signal.SIGTERM:
        for name in nodes:
            os.kill(old := children(c.processes["run"].pid)[name], number)
            must(until(lambda: children(c.processes["run"].pid).get(name, old) != old and is_well(), 60), name, "stays down after", number)
    nodes = children(c.processes["run"].pid)
    c.send_signal(signal.SIGTERM, "run")
    must(until(lambda: c.processes["run"].poll() is not None, 40) and not any(map(is_alive, nodes.values())), "SIGTERM does not end all")
    logs = {name: open("%s/logs/%s.log" % (c.root, name)).read() for name in nodes}
    members_ended = max(logs[name].splitlines()[-1].split()[0] for name in ["p", *MEDIATORS])
    sequencers_told = min(re.findall(r"(\S+) .*: stopping", logs[name])[-1] for name in SEQUENCERS)
    must(members_ended <= sequencers_told, "a sequencer was stopped at", sequencers_told, "and a member ran until", members_ended)
    nodes = start()
    c.kill("run")
    until(lambda: not any(map(is_alive, nodes.values())), 15)
    left = {name: pid for name, pid in nodes.items() if is_alive(pid)}
    [os.kill(pid, signal.SIGKILL) for pid in left.values()]
    must(not left, left, "outlived `run`")
    start(), c.kill("run")
    return "`run` started each of seven nodes again twice, stopped members first, and took its nodes with it"


@scenario
def those_who_limp_give_way():
    """F14"""
    c, cash, a, b = bank(replicas=2)
    issue(cash, "bank-a", 10**6)
    alarmed = lambda code: [node for node in c.nodes if code in c.health(node).get("alarms", ())]
    logged = lambda node, words: [datetime.fromisoformat(line.split()[0]).timestamp() for line in c.log(node).splitlines() if line.endswith(words)]
    with repeating(lambda: a.pay(leg("bank-a", "bank-b", 1)), 2):
        for _ in range(6):
            time.sleep(1.5)
            c.kill(old := leader(c), number=signal.SIGTERM)
            must(until(lambda: any(c.health(node).get("leader") for node in SEQUENCERS), 10), "nobody leads after", old)
            # It can end before it has logged that it leads no more. No successor of a dead leader orders within 0.13 s of its last answer.
            last, stopped = c.log(old).rsplit("stopping", 1)[1], logged(old, "stopping")[-1]
            is_succeeded = lambda: any(0 < at - stopped < 0.05 for node in SEQUENCERS for at in logged(node, "ready=true leader=true"))
            must("leader=false" in last or until(is_succeeded, 1), old, "ended as the leader:", last)
            c.up(old)
        for role in "leader", "follower":
            time.sleep(16)
            readers = {node: metrics(c, node)["sequencer_connections"] for node in SEQUENCERS}
            slow = leader(c) if role == "leader" else max((node for node in SEQUENCERS if node != leader(c)), key=readers.get)
            assert readers[slow], readers
            with stuttering(c, slow):
                must(until(lambda: slow in alarmed("SEQUENCER_SLOW") and leader(c) != slow, 20), "the slow", role, "raises nothing, or leads")
                must(until(lambda: metrics(c, slow)["sequencer_connections"] == 0, 20), "readers stay at the slow", role, readers, metrics(c, slow)["sequencer_connections"])
        for slow in "bank-a-1", "mediator-0", "bank-b":
            with stuttering(c, slow):
                must(until(lambda: alarmed("NODE_SLOW") == [slow], 30), slow, "limps, and NODE_SLOW is raised by", alarmed("NODE_SLOW"))
                must(re.search(r"NODE_SLOW +%s\b" % slow, said := c.cli("status", check=False)), "`status` does not name", slow, said)
            must(until(lambda: slow not in alarmed("NODE_SLOW"), 60), "the alarm stays at", slow)
    return "six leaders handed over before they ended, readers left a slow leader and a slow follower, and NODE_SLOW named each of three members"


@scenario
def metrics_count_truly():
    """M4, but for the alerts' expressions"""
    os.environ["HARBOURLINE_LOG_FORMAT"] = "json"
    c, cash, a, b = bank("backup_interval_ms = 500", object_server=True)
    issue(cash, "bank-a", 100)
    assert until(lambda: all(metrics(c, node)["mediator_commits_total"] == 1 for node in MEDIATORS), 10)
    before, told = {node: metrics(c, node) for node in c.nodes}, collections.Counter()
    rise = lambda node, name: metrics(c, node).get(name, 0) - before[node].get(name, 0)
    pay = lambda *legs, **more: told.update([outcome(a.pay(*legs, **more))])
    for n in range(40):
        pay(leg("bank-a", "bank-b", 1 if n % 4 else 10**6))
    for _ in range(5):
        pay(leg("bank-a", "nobody", 1)), pay(leg("central-bank", "bank-a", 1))
    c.send_signal(signal.SIGSTOP, "bank-b"), pay(leg("bank-a", "bank-b", 1)), pay(leg("bank-a", "bank-b", 1)), pay(leg("bank-a", "bank-b", 1))
    must([metrics(c, "mediator-0")['member_silent{member="%s"}' % name] for name in ("bank-a", "bank-b")] == [0, 1], "member_silent")
    c.send_signal(signal.SIGCONT, "bank-b")
    stranger = Party(c, "bank-a")
    stranger.headers = {"authorization": "Bearer wrong"}
    told.update(outcome(stranger.pay(leg("bank-a", "bank-b", 1))) for _ in range(3))
    aborted = {got[8:]: count for got, count in told.items() if got.startswith("ABORTED")}
    timeouts, decided = aborted.get("TIMED_OUT", 0), told["COMMITTED"] + sum(aborted.values())
    wanted = {("bank-a", 'trades_aborted_total{code="%s"}' % code): count for code, count in aborted.items()}
    wanted |= {("bank-a", 'calls_refused_total{code="%s"}' % got[6:]): count for got, count in told.items() if got.startswith("error")}
    wanted |= {(node, "trades_committed_total"): told["COMMITTED"] for node in ("bank-a", "bank-b", "central-bank")}
    wanted |= {("bank-a", "decision_seconds_count"): decided, ("bank-a", "in_flight"): 0}
    for node in MEDIATORS:
        wanted |= {(node, "mediator_commits_total"): told["COMMITTED"], (node, "mediator_aborts_total"): sum(aborted.values()) - timeouts, (node, "mediator_timeouts_total"): timeouts}
        wanted |= {(node, 'member_missed_votes_total{member="%s"}' % name): count for name, count in (("bank-a", 0), ("bank-b", timeouts))}
    wrong = lambda: {key: (rise(*key), count) for key, count in wanted.items() if rise(*key) != count}
    must(until(lambda: not wrong(), 10), "counted, and true:", wrong(), "after", told)

    root = os.path.dirname(os.path.abspath(__file__)) + "/../.."
    served = {name.split("{")[0] for node in c.nodes for name in metrics(c, node)}
    used = set(re.findall(r"harbourline_(\w+)", open(root + "/monitoring/alerts.yml").read() + open(root + "/monitoring/dashboard.json").read()))
    table = open(root + "/docs/operate/monitor.md").read().split("| from | metric |")[1].split("\n\n")[0]
    used |= {name for row in table.splitlines()[2:] for name in re.findall(r"`(\w+)", row.split("|")[2])}
    must(not (missing := {name for name in used if not {name, name + "_bucket"} & served}), "no node serves", missing)

    c.kill(*MEDIATORS)
    is_raised = lambda: all(metrics(c, node)['alarm{code="NO_MEDIATOR"}'] == 1 for node in ("bank-a", "bank-b"))
    must(until(is_raised, 20), "NO_MEDIATOR is not in the metrics")
    c.up(*MEDIATORS), c.kill(old := leader(c))
    others = [node for node in SEQUENCERS if node != old]
    must(until(lambda: sum(rise(node, "sequencer_elections_won_total") for node in others) >= 1 and sum(metrics(c, node)["leader"] for node in others) == 1, 20), "the election")
    c.up(old), c.kill("bank-a"), c.wipe("bank-a"), c.up("bank-a")
    must(metrics(c, "bank-a")["trades_committed_total"] == 0, "what was read again after a start was counted")
    for node in c.nodes:
        lines = [json.loads(line) for line in c.log(node).splitlines()]
        must(lines[0]["message"] == "starting" and all({"timestamp", "level", "message", "target"} <= set(line) for line in lines), node, "logs otherwise")
    must(any(json.loads(line).get("code") == "NO_MEDIATOR" for line in c.log("bank-b").splitlines()), "the alarm was not logged")
    return "%d counters agreed with %s, all %d metrics of the page, the alerts and the dashboard are served, and logs are JSON" % (len(wanted), dict(told), len(used))


@scenario
def health_reflection_and_commands():
    """E8. It needs a curl with HTTP/2."""
    c, cash, a, b = bank()

    def grpc(method, message):
        words = ["curl", "-sS", "--http2", "--noproxy", "*", "-m", "10", "--cacert", c.dir + "/clients/authority.pem", "-H", "content-type: application/grpc", "-H", "te: trailers"]
        framed = b"\0" + len(message).to_bytes(4, "big") + message
        return subprocess.run([*words, "--data-binary", "@-", "https://%s/%s" % (c.api_at["bank-a"][0], method)], input=framed, capture_output=True).stdout[5:]

    ledger = b"harbourline.v1.Ledger"
    health = lambda: {grpc("grpc.health.v1.Health/Check", message) for message in (b"", b"\x0a" + bytes([len(ledger)]) + ledger)}
    reflect = lambda message: grpc("grpc.reflection.v1.ServerReflection/ServerReflectionInfo", message)
    must(until(lambda: health() == {b"\x08\x01"}, 5), "a ready node's health is", health())
    must(ledger in reflect(b"\x3a\x00"), "reflection does not list the service")
    proto = open(os.path.dirname(os.path.abspath(__file__)) + "/../../proto/harbourline/v1/ledger.proto").read()
    described = reflect(b"\x22" + bytes([len(ledger)]) + ledger)
    must(not (missing := [call for call in re.findall(r"rpc (\w+)\(", proto) if call.encode() not in described]), "reflection lacks", missing)
    c.send_signal(signal.SIGSTOP, *SEQUENCERS), c.kill("bank-a"), c.start("bank-a")
    must(until(lambda: health() == {b"\x08\x02"}, 20), "the health of a node that waits is", health())
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    must(until(lambda: health() == {b"\x08\x01"}, 30), "its health stays at", health())

    def altered(node, old, new):
        file = "%s/nodes/%s/altered-%x.toml" % (c.dir, node, random.getrandbits(32))
        open(file, "w").write(re.sub(old, new, open("%s/nodes/%s/node.toml" % (c.dir, node)).read().replace("node.pid", "altered.pid"), flags=re.M))
        return file

    issue(cash, "bank-a", 5), c.kill("bank-b"), c.kill("sequencer-2")
    open(junk := c.root + "/junk", "w").write("[[")
    health_of = lambda address: altered("bank-b", r"^health = .*", 'health = "%s"' % address)
    cases = {
        "INVALID_ARGUMENTS": ["balances", "--no-such-flag"], "BAD_CONFIG": ["node", junk], "NO_CLUSTER": ["status", "--dir", c.root + "/none"],
        "ALREADY_INITIALISED": ["init", c.root + "/consortium.toml"], "UNKNOWN_NODE": ["govern", "move-sequencer", "sequencer-9", c.ip + ":9000"], "NOT_HALTED": ["govern", "resume-log"],
        "NOT_GOVERNANCE": ["govern", "set-timeout", "3s", "--key", c.root], "PORT_IN_USE": ["node", health_of(c.setting("nodes/bank-a/node.toml", "health"))],
        "BAD_ADDRESS": ["node", health_of("192.0.2.1:9")], "OWNER_GONE": ["node", "--owner", "1", c.dir + "/nodes/bank-b/node.toml"],
        "BAD_KEY_FILE": ["node", altered("bank-b", "keys/seed", junk)], "BAD_TLS_FILES": ["node", altered("bank-b", "keys/node.key", junk)],
        "DATA_DIR_IN_USE": ["node", altered("bank-b", '"data"', '"../bank-a/data"')], "DATA_DIR_UNUSABLE": ["node", altered("bank-b", '"data"', '"%s/data"' % junk)],
        "DATA_DIR_MISMATCH": ["node", altered("sequencer-2", '"data"', '"%s/copy"' % c.root)], "WRONG_DATA_DIR": ["node", altered("bank-b", '"data"', '"%s/other"' % c.root)],
        "UNKNOWN_PARTY": ["submit", "--as", "bank-a", "1 EUR from bank-a to nobody"], "UNKNOWN_INSTRUMENT": ["submit", "--as", "bank-a", "1 USD from bank-a to bank-b"],
        "NOT_COMMITTED": ["receipt", "none", "--as", "bank-a"], "UNKNOWN_INSTRUCTION": ["instructions", "show", "none", "--coordinator", "bank-b", "--as", "bank-a"],
        "TRACE_UNREADABLE": ["replay", c.root + "/none", "--dir", c.root + "/results"], "TRACE_MALFORMED": ["replay", junk, "--dir", c.root + "/results"],
    }
    for node, copy in ("sequencer-0", "/copy"), ("central-bank", "/other"):
        c.send_signal(signal.SIGSTOP, node), time.sleep(0.2), shutil.copytree(data(c, node), c.root + copy), c.send_signal(signal.SIGCONT, node)
    wrong = {}
    for code, words in cases.items():
        code == "NOT_HALTED" and c.up("sequencer-2")
        done = subprocess.run(["timeout", "60", BINARY, "--json", *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True)
        code == "NOT_HALTED" and c.kill("sequencer-2")
        if '"code":"%s"' % code not in done.stderr.replace(" ", "") or done.returncode != (2 if code == "INVALID_ARGUMENTS" or code.startswith("TRACE") else 1):
            wrong[code] = done.returncode, done.stderr[-200:]
    must(not wrong, wrong)
    return "gRPC's health followed the node's, reflection had every call, and %d commands failed with their codes" % len(cases)


@scenario
def two_builds_meet():
    """S20 if $OTHER_BUILD has this build's format version, and otherwise S16 and S4."""
    other, is_same = other_build()
    c, cash, a, b = bank(SMALL, replicas=2)
    issue(cash, "bank-a", 10**6)
    return replace_each_other(c, a, other) if is_same else refuse_each_other(c, a, other)


def replace_each_other(c, a, other):
    told = {}

    def pay():
        id = "t%x" % random.getrandbits(64)
        told[id] = outcome(a.pay(leg("bank-a", "bank-b", 1, memo="m" * 2000), id=id, retry=True, expires_at=ahead(50)))
        random.random() < 0.2 and deal(a, Party(c, "bank-b"), "d" + id, 1, 600)

    with repeating(pay, 2):
        for binary, is_wiped in (other, False), (BINARY, True), (other, True), (BINARY, False):
            for node in random.sample(c.nodes, len(c.nodes)):
                c.kill(node), is_wiped and node not in MEDIATORS and c.wipe(node), start_with(c, binary, node)
                must(all_serve(c, 60), node, "with", binary, unready(c))
                time.sleep(1)
    must(until(lambda: set(map(state, a.states().values())) == {"SETTLED"}, 60), "instructions stay open")
    histories = [[(update["trade_id"], update["offset"]) for update in party.history()[0] if outcome(update) == "COMMITTED" and update["submitter"] != "central-bank"]
                 for party in (a, Party(c, "bank-a", 1), Party(c, "bank-b"))]
    must(histories[0] == histories[1] == histories[2], "the histories differ")
    must({id for id, got in told.items() if got == "COMMITTED"} == {id for id, _ in histories[0] if id[0] == "t"}, "the answers differ from the history")
    must(c.balance("bank-b") == len(histories[0]) == 10**6 - c.balance("bank-a"), "balances")
    return "every node went to the other build and back, on its disk and on an empty one, across %d trades" % len(histories[0])


def refuse_each_other(c, a, other):
    files = lambda folder: {path: open(path, "rb").read() for path in glob.glob(folder + "/**", recursive=True) if os.path.isfile(path) and "lock" not in path.lower()}
    refuses = lambda node: until(lambda: "VERSION_MISMATCH" in c.health(node).get("alarms", ()), 20) and not c.health(node)["ready"]
    c.traffic(13, legs=2)
    for node, is_wiped in ("mediator-0", False), ("bank-a-1", False), ("bank-a-1", True), ("sequencer-2", False), ("sequencer-2", True):
        c.kill(node), is_wiped and c.wipe(node)
        disk = files(data(c, node))
        start_with(c, other, node)
        must(refuses(node), node, "of another version:", c.health(node), c.log(node)[-300:])
        if node == "mediator-0":
            must(until(lambda: any("VERSION_MISMATCH" in c.health(it).get("alarms", ()) for it in SEQUENCERS), 20), "the other end of the link says nothing")
        must(outcome(a.pay(leg("bank-a", "bank-b", 1), retry=True)) == "COMMITTED", "the others do not go on beside", node)
        c.kill(node)
        must(is_wiped or files(data(c, node)) == disk, "the disk of", node, "was changed")
        is_wiped and c.wipe(node), c.up(node)
    said = subprocess.run([other, "submit", "--as", "bank-a", "1 EUR from bank-a to bank-b"], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=100)
    must("VERSION_MISMATCH" in said.stderr and c.balance("bank-b") == 5, "a trade that another version sealed:", said.stdout, said.stderr)
    said = subprocess.run([other, "govern", "set-timeout", "3s"], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=100)
    must("VERSION_MISMATCH" in said.stderr, "`govern` of another version:", said.stdout, said.stderr)
    c.kill(*list(c.processes)), c.wipe(*SEQUENCERS)
    archive = files(c.dir + "/objects/archive")
    [start_with(c, other, node) for node in SEQUENCERS], time.sleep(8)
    subprocess.run([other, "govern", "resume-log", "--lost-after", str(ahead(0))], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, timeout=110)
    must(not any(c.health(node)["ready"] for node in SEQUENCERS) and files(c.dir + "/objects/archive") == archive, "another version's archive was used or changed")
    return "links, disks, backups, a sealed trade, `govern` and the archive of another version were refused, and left whole"


@scenario
def keys_in_a_token_work():
    """S18, but for the image and the chart. It needs SoftHSM."""
    c, cash, a, b = bank(SMALL)
    issue(cash, "bank-a", 100), os.mkdir(c.root + "/tokens")
    open(c.root + "/softhsm2.conf", "w").write("directories.tokendir = %s/tokens\n" % c.root)
    os.environ.update(SOFTHSM2_CONF=c.root + "/softhsm2.conf", HARBOURLINE_PIN="123456")
    subprocess.run("softhsm2-util --init-token --free --label token --pin 123456 --so-pin 654321".split(), check=True, capture_output=True)
    token = "--module", "/usr/lib/softhsm/libsofthsm2.so", "--token", "token"
    keys = lambda node: "%s/nodes/%s/keys" % (c.dir, node)
    secrets = {file: open(file, "rb").read() for node in c.nodes for file in glob.glob(keys(node) + "/*.key") + glob.glob(keys(node) + "/seed")}
    for node in c.nodes:
        c.cli("wrap-keys", keys(node), *token), c.kill(node), c.up(node)
    must(not (plain := [file for file, secret in secrets.items() if os.path.exists(file) and secret.strip() in open(file, "rb").read()]), "still plain:", plain)
    alice = c.root + "/alice"
    open(alice + ".governor", "w").write(subprocess.check_output([BINARY, "new-governor", "alice", "--dir", alice, *token], text=True, stderr=subprocess.DEVNULL))
    c.cli("govern", "set-governors", "--add", alice + ".governor"), shutil.copytree(c.dir + "/governors/alice", alice, dirs_exist_ok=True)
    c.traffic(13, legs=1), c.cli("govern", "rotate-keys", "bank-a", "--key", alice + "/governance")
    must(not re.search(rb"(?m)^[0-9a-f]{64}$", open(keys("bank-a") + "/seed", "rb").read()), "the new seed was written in the clear")
    c.kill("bank-a"), c.wipe("bank-a")
    for code, change in ("WRONG_PIN", dict(HARBOURLINE_PIN="000000")), ("PIN_MISSING", dict(HARBOURLINE_PIN=None)), ("PKCS11_FAILED", dict(SOFTHSM2_CONF="/dev/null")):
        env = {name: value for name, value in {**os.environ, **change}.items() if value}
        said = subprocess.run(["timeout", "20", BINARY, "node", c.dir + "/nodes/bank-a/node.toml"], env=env, capture_output=True, text=True).stderr
        must(code in said, code, "was not said:", said[-300:])
    c.start("bank-a")
    must(c.becomes_ready("bank-a", 40) and outcome(a.pay(leg("bank-a", "bank-b", 100), retry=True)) == "COMMITTED", c.health("bank-a"))
    c.cli("unwrap-keys", keys("bank-a"))
    must(all(open(file, "rb").read().startswith(secret.strip()) for file, secret in secrets.items() if "/bank-a/" in file), "unwrapping gave other secrets")
    return "every node ran on wrapped keys, a governor in the token rotated a wrapped seed, and that node came back from an empty disk"


def object_request(server, credentials, method, path, body=b"", query="", **more):
    key_id, secret = credentials.split(":")
    now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers, scope = dict(sorted({"host": server, "x-amz-content-sha256": digest, "x-amz-date": now, **more}.items())), now[:8] + "/us-east-1/s3/aws4_request"
    request = "%s\n%s\n%s\n%s\n%s\n%s" % (method, path, query, "".join("%s:%s\n" % it for it in headers.items()), ";".join(headers), digest)
    signature = ("AWS4" + secret).encode()
    for part in scope.split("/") + ["AWS4-HMAC-SHA256\n%s\n%s\n%s" % (now, scope, hashlib.sha256(request.encode()).hexdigest())]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s" % (key_id, scope, ";".join(headers), signature.hex())
    try:
        link = http.client.HTTPConnection(server, timeout=30)
        link.request(method, path + ("?" + query if query else ""), body, headers)
        answer = link.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException):
        return None, b""


@scenario
def object_server_keeps_and_confines():
    """S19. It needs a C compiler."""
    c = power.Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, object_server=True)
    c.up("objects-0")
    server, own, theirs = c.setting("nodes/objects-0/node.toml", "listen"), "/ledger/backups/member-3", "/ledger/backups/member-4"
    a, b = [lambda *words, key=open("%s/nodes/%s/keys/objects.key" % (c.dir, node)).read().strip(), **more: object_request(server, key, *words, **more) for node in ("bank-a", "bank-b")]
    assert b("PUT", theirs + "/secret", b"theirs")[0] == 200
    stored = {}

    def put():
        path, body = "%s/%d/%x/%x" % (own, random.randrange(3), random.getrandbits(6), random.getrandbits(64)), os.urandom(random.choice([0, 100, 70_000]))
        if a("PUT", path, body)[0] == 200:
            stored[path] = body

    for _ in range(12):
        with repeating(put, 6, 0.005):
            time.sleep(random.uniform(0.1, 0.6)), c.cut("objects-0")
        c.up("objects-0")
        must(not (lost := [path for path, body in stored.items() if a("GET", path) != (200, body)]), "confirmed, and lost with the power:", lost[:3])
    assert len(stored) > 100, len(stored)
    outside = lambda: {file: open(file, "rb").read() for file in glob.glob(data(c, "objects-0") + "/**", recursive=True) if os.path.isfile(file) and "/member-3/" not in file}
    before = outside()
    escapes = ["/../member-4/secret", "/%2e%2e/member-4/secret", "/..%2fmember-4%2fsecret", "//../member-4/secret", "/./../member-4/secret", "/x/../../member-4/secret", "0/secret", "/..", "/../label"]
    for path in [theirs + "/secret", "/ledger/archive/label", "/ledger/x", "/other/backups/member-3/x"] + [own + escape for escape in escapes]:
        for method in "GET", "PUT", "DELETE":
            must(b"theirs" not in a(method, path, b"mine" if method == "PUT" else b"")[1] and outside() == before, method, path, "left the folder")
    a("PUT", own + "/copy", **{"x-amz-copy-source": theirs + "/secret"})
    must(a("GET", own + "/copy")[1] != b"theirs", "another's object was copied")
    for prefix in "", "backups", "backups/member-", "backups/member-4/", "backups/member-3/../member-4/":
        must(b"secret" not in a("GET", "/ledger", query="list-type=2&prefix=" + urllib.parse.quote(prefix, safe=""))[1], "another's objects are listed under", prefix)
    host, port = server.split(":")
    idle = [socket.create_connection((host, int(port))) for _ in range(1500)]
    with repeating(lambda: a("PUT", own + "/large", bytes(4 << 20)), 16, 0):
        got = [b("PUT", theirs + "/n%d" % n, bytes(100_000))[0] for n in range(30)]
    must(set(got) == {200}, "beside a busy tenant and", len(idle), "idle connections, another got", got)
    return "%d confirmed objects outlived twelve losses of power, no path left the folder, and a busy tenant failed no other's request" % len(stored)


@scenario
def a_restart_reads_only_the_last_seconds():
    """B8 for the restart, and C13 for how far a store is set back. It needs a C compiler."""
    behind = []
    for interval_s, most_s in (2, 2), (600, 15):
        c = power.Cluster({"central-bank": 1, "bank-a": 1}, "backup_interval_ms = %d" % (1000 * interval_s))
        c.up(), c.grant("bank-a", "central-bank", "EUR")
        cash = Party(c, "central-bank")
        with repeating(lambda: cash.pay(leg("central-bank", "bank-a", 1, kind="KIND_ISSUE")), 2):
            for _ in range(2):
                time.sleep(2 * most_s + random.uniform(4, 8))
                read, logged = c.health("bank-a")["offset"], len(c.log("bank-a"))
                c.cut("bank-a", loss=1), c.up("bank-a")
                opened = next(int(offset) for offset in re.findall(r"offset=(\d+)", c.log("bank-a")[logged:]) if int(offset))
                behind.append(round((read - opened) / 1e6, 1))
                must(behind[-1] < most_s + 3, "with backups every", interval_s, "s, a loss of power set the store back by", behind[-1], "s")  # 3 s are for a busy machine.
        c.kill(*list(c.processes))
    return "losses of power set the store back by %s s with backups every 2 s, and by %s s with none" % (behind[:2], behind[2:])
