"""More of the runbook, word for word: the alarms about one node or one member, and the halts that a bad link causes."""
from remedying import *
from operating import object_request
from trusting import alter_memory
import base64, harness, http.server, queue

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(void) { if (!access(getenv("IS_SLOW"), F_OK)) usleep(150000); }
int fsync(int file) { linger(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { linger(); return syscall(SYS_fdatasync, file); }"""


class Link:
    """Relays connections. Bytes can be late, rationed on their way out, or held back from a port in either direction."""

    def __init__(self, c):
        self.c, self.delay_s, self.bytes_per_s, self.held, self.free_at = c, 0, 1e12, set(), 0

    def to(self, address):
        listener, (host, port) = socket.create_server((self.c.ip, 0)), address.split(":")

        def accept():
            while True:
                near, far = listener.accept()[0], socket.socket()
                if far.connect_ex((host, int(port))):
                    near.close()
                    continue
                for source, sink, way in (near, far, "out"), (far, near, "in"):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    background(self.take, source, line := queue.Queue(16)), background(self.give, line, sink, (address, way))

        background(accept)
        return "%s:%d" % listener.getsockname()

    def take(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                line.put((time.time() + self.delay_s, data))
        line.put((0, b""))

    def give(self, line, sink, way):
        for due, data in iter(line.get, None):
            if way[1] == "out":
                self.free_at = max(self.free_at, time.time()) + len(data) / self.bytes_per_s
                due = max(due, self.free_at)
            time.sleep(max(0, due - time.time()))
            while way in self.held:
                time.sleep(0.02)
            with contextlib.suppress(OSError):
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
            if not data:
                return

    def carry(self, node, *targets):
        """From its next start, the node dials these others through the link."""
        for address in (self.c.setting("nodes/%s/node.toml" % it, "listen") for it in targets):
            edit(self.c, node, re.escape(address), self.to(address))

    def cut(self, targets, ways):
        self.held = {(self.c.setting("nodes/%s/node.toml" % it, "listen"), way) for it in targets for way in ways}


def restart(c, *nodes):
    for node in nodes:
        c.kill(node, number=signal.SIGTERM), c.up(node)


def command(c, *words):
    """Its exit code, and all that it said."""
    done = subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120)
    return done.returncode, done.stdout + done.stderr


def alarmed(c, code):
    return [node for node in c.nodes if node in c.processes and code in c.health(node).get("alarms", ())]


@scenario
def two_that_lost_touch_are_vouched_for():
    """NO_LEADER"""
    c, cash, a = funded(SMALL)
    link = Link(c)
    for node in SEQUENCERS:
        link.carry(node, *(it for it in SEQUENCERS if it != node)), restart(c, node)
    for remedy in "the store", "the participant", "the sequencer", "an empty disk":
        gone = leader(c)
        others = [node for node in SEQUENCERS if node != gone]
        time.sleep(3), take_store_away(c), c.kill("bank-b")
        if remedy == "the store":
            link.cut(SEQUENCERS, ["in", "out"]), c.kill(gone), time.sleep(2), link.cut([], [])
        else:
            c.send_signal(signal.SIGSTOP, *others), c.kill(gone), time.sleep(2), c.send_signal(signal.SIGCONT, *others)
        waits_for(c, others, "another replica or a witness"), status_says(c, "NO_LEADER")
        if remedy == "the store":
            put_store_back(c)
        elif remedy == "the participant":
            put_store_back(c), time.sleep(5), waits_for(c, others, "it was paused"), c.start("bank-b")
        else:
            remedy == "an empty disk" and c.wipe(gone), c.start(gone)
        must(until(lambda: all(c.health(node)["ready"] for node in others), 30), "after", remedy, unready(c))
        remedy in ("the store", "the participant") or put_store_back(c)
        c.start(*[node for node in c.nodes if node not in c.processes]), goes_on(c, remedy)
    return "the store ended the wait after a cut, and the participant, the sequencer and its replacement each did after a pause"


@scenario
def a_cut_off_member_is_let_back_in():
    """MEMBER_SILENT, NODE_DOWN, F3"""
    c, cash, a = funded()
    link = Link(c)
    link.carry("bank-b", *SEQUENCERS), restart(c, "bank-b")

    def is_turned_away(words, seconds, after, remedy):
        waits_for(c, ["bank-b"], words, seconds), status_says(c, "MEMBER_SILENT")
        pay = lambda **more: outcome(a.pay(leg("bank-a", "bank-b", 1), id=after.replace(" ", "-"), **more))
        must((got := pay(expires_at=(expiry := ahead(100)))) == "error NODE_SILENT", "after", after, "a trade that needs it got", got)
        must(outcome(a.pay(leg("bank-a", "central-bank", 10**6), retry=True)).startswith("ABORTED"), "after", after, "others do not go on")
        issue(cash, "central-bank", 1), remedy()
        must((got := pay(expires_at=expiry, retry=True)) == "COMMITTED", "after", after, "the same id got", got)
        c.paid += 1
        goes_on(c, after), link.cut([], []), time.sleep(3)

    heal = lambda: link.cut([], [])
    link.cut(SEQUENCERS, ["in", "out"]), is_turned_away("a sequencer", 4, "a cut", heal)
    link.cut([leader(c)], ["in", "out"]), is_turned_away("the sequencer's leader", 5, "a cut from the leader", heal)
    link.cut([old := leader(c)], ["in", "out"]), is_turned_away("the sequencer's leader", 5, "a new leader", lambda: restart(c, old))
    link.cut(SEQUENCERS, ["out"]), is_turned_away("the sequencer's leader", 5, "it was not heard", heal)
    link.cut(SEQUENCERS, ["out"]), waits_for(c, ["bank-b"], "the sequencer's leader", 5)
    rotation = background(c.cli, "govern", "rotate-keys", "bank-b")
    is_turned_away("a sequencer", 10, "it was hung up on", heal), rotation.join()
    c.send_signal(signal.SIGSTOP, "bank-b"), status_says(c, "NODE_DOWN")
    is_turned_away("(no answer)", 4, "it was frozen", lambda: (c.kill("bank-b"), c.start("bank-b")))
    return "a member said what it waited for after each of five cuts, was let back in by itself, and the same ids then committed"


@scenario
def a_lagging_follower_holds_up_ordering():
    """NO_LEADER, for the halt on a slow link"""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    link, (*others, slow) = Link(c), SEQUENCERS
    [link.carry(node, slow) for node in others], c.up(), c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
    c.paid = 0
    for remedy in "the absent one is back", "the other has caught up":
        c.kill(slow, number=signal.SIGTERM), c.up(slow)  # So that it does not lead.
        link.bytes_per_s, logged = 2e5, lambda: c.health(leader(c))["sequenced_bytes"]
        enough = logged() + 6e6
        c.traffic(60, legs=32, stop=lambda: logged() > enough)
        stays = leader(c)
        c.send_signal(signal.SIGSTOP, absent := next(node for node in others if node != stays))
        waits_for(c, [stays], "a majority of replicas to sync new entries", 10)
        remedy == "the absent one is back" and c.send_signal(signal.SIGCONT, absent)
        must(c.becomes_ready(stays, 10 if remedy == "the absent one is back" else 70), "it does not end when", remedy)  # The link needs 30 s.
        issue(Party(c, "central-bank"), "central-bank", 1)
        link.bytes_per_s = 1e12
        c.send_signal(signal.SIGCONT, absent), goes_on(c, remedy)
    return "ordering went on when the absent replica was back, and when the slow one had caught up"


@scenario
def slow_nodes_say_what_is_slow():
    """NODE_SLOW, SEQUENCER_SLOW, SYNC_SLOW. It needs a C compiler."""
    c, cash, a = funded("backup_interval_ms = 500", replicas=2)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/slow.so", "-"], input=SLOW_DISK.encode(), check=True)
    links = {node: Link(c) for node in ("bank-a-1", "mediator-0", "sequencer-2")}
    for node in SEQUENCERS[:2]:
        links["sequencer-2"].carry(node, "sequencer-2"), restart(c, node)
    for node, link in links.items():
        link.carry(node, *set(SEQUENCERS) - {node})
        os.environ.update(LD_PRELOAD=c.root + "/slow.so", IS_SLOW="%s/%s.slow" % (c.root, node))
        restart(c, node)
        del os.environ["LD_PRELOAD"]

    @contextlib.contextmanager
    def slowed(node, part):
        with stuttering(c, node) if part == "processor" else contextlib.nullcontext():
            part == "disk" and open("%s/%s.slow" % (c.root, node), "w").close()
            links[node].delay_s = 0.05 if part == "link" else 0
            yield
        part == "disk" and os.remove("%s/%s.slow" % (c.root, node))
        links[node].delay_s = 0

    cases = [(node, part) for node in links for part in ("processor", "link")] + [("sequencer-2", "disk")]
    with repeating(lambda: a.pay(leg("bank-a", "bank-b", 10**6)), 2):
        time.sleep(10)
        for node, part in cases:
            code = "SEQUENCER_SLOW" if node in SEQUENCERS else "NODE_SLOW"
            with slowed(node, part):
                names_it = lambda: re.search(r"%s +%s: .*its %s is slow.* \d+ ms" % (code, node, part), command(c, "status")[1])
                must(until(names_it, 30), "the", part, "of", node, "is slow, and `status` says", command(c, "status")[1][-600:])
                must(leader(c) != node or until(lambda: leader(c) != node, 5), node, "goes on leading")
                goes_on(c, "the %s of %s was slow" % (part, node))
            must(until(lambda: node not in alarmed(c, code), 40), code, "stays at", node, c.health(node))
        syncs = metrics(c, "sequencer-2")
        quick = max(count for name, count in syncs.items() if (le := re.match(r'sequencer_sync_seconds_bucket{le="([\d.]+)"', name)) and float(le[1]) < 0.15)
        must(syncs["sequencer_sync_seconds_count"] > quick, "the slow syncs were not counted")
    for node in "bank-a-1", "mediator-0":
        c.kill(node, number=signal.SIGTERM), goes_on(c, node + " was stopped")
    return "`status` named the slow processor, link or disk in %d cases, trades went on, and each alarm cleared" % len(cases)


@scenario
def a_flooders_quota_is_lowered():
    """QUOTA_LOW, CALLS_REFUSED, and ARCHIVE_FAILING for a store that is slow"""
    c, cash, a = funded(SMALL + "backlog_bytes = 8388608\n[quotas.central-bank]\nbytes_per_s = 100000\nburst_bytes = 100000000\n", object_server=True)
    link, told = Link(c), collections.Counter()
    for node in SEQUENCERS:
        link.carry(node, "objects-0"), restart(c, node)
    legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 16
    lower = lambda name: c.cli("govern", "set-quota", name, "--bytes-per-s", "20000", "--burst-bytes", "4694304")

    def is_held_to_it(since):
        must(until(lambda: outcome(answer := cash.pay(*legs)) == "error QUOTA_EXCEEDED" and "quota" in answer["error"]["message"], 30), "no QUOTA_EXCEEDED", told)
        goes_on(c, since)  # It confirms that payment, as the issuer.
        sent, began = metrics(c, "central-bank")["quota_bytes_total"], time.time()
        time.sleep(10)
        sent = metrics(c, "central-bank")["quota_bytes_total"] - sent
        must(sent < 20000 * (time.time() - began) + 4 * 70000, "after", since, "it sent", sent, "bytes in 10 s")  # Each of its clients may overshoot once.

    with repeating(lambda: told.update([outcome(cash.pay(*legs, expires_at=ahead(5)))]), 3):
        lower(re.search(r"member-\d+", raises(c, SEQUENCERS, "QUOTA_LOW", 60))[0]), is_held_to_it("QUOTA_LOW")
        raises(c, SEQUENCERS, "QUOTA_LOW")
        c.cli("govern", "set-quota", "central-bank"), clears(c, "QUOTA_LOW")
        link.bytes_per_s = 3e5
        held = lambda: re.search(r"held back from (.*)", c.health(leader(c))["alarms"].get("ARCHIVE_FAILING", ""))
        must(until(lambda: (found := held()) and found[1] == "member-2", 60), "the flooder is not named:", c.health(leader(c)))
        for _ in range(5):
            must((got := outcome(a.pay(leg("bank-a", "bank-b", 1)))) == "COMMITTED", "another member's trade got", got)
            c.paid += 1
        lower("member-2"), clears(c, "ARCHIVE_FAILING", 90), is_held_to_it("ARCHIVE_FAILING")
    return "a lower quota held a member that sent too much, and one that outran the store, while it went on confirming: %s" % dict(told)


@scenario
def the_wrong_books_are_restored():
    """BOOKS_DIFFER, with the altered row in the newest backups too. It needs to write to the memory of the nodes that it starts."""
    c, cash, a = funded("backup_interval_ms = 4000\nreconcile_interval_ms = 1000", replicas=2)
    amount, folder = 2**48 + 2 * random.getrandbits(40), c.dir + "/objects/backups/member-3"
    assert until(lambda: c.health("bank-a")["backed_up"] >= c.funded_at, 20)
    at = issue(cash, "bank-a", amount)
    c.balance("bank-a", at_least=at)
    c.send_signal(signal.SIGSTOP, "bank-a"), time.sleep(0.1), alter_memory(c.processes["bank-a"].pid, amount, amount + 1), c.send_signal(signal.SIGCONT, "bank-a")
    listing = lambda *words: set(re.findall(r"\d{15}\b", command(c, "contracts", "EUR", "--at", str(at), *words)[1].replace(",", "")))
    assert str(amount + 1) in listing("--as", "bank-a"), "no row was altered"
    must(until(lambda: alarmed(c, "BOOKS_DIFFER") == ["bank-a", "central-bank"], 20), "BOOKS_DIFFER is raised by", alarmed(c, "BOOKS_DIFFER"))
    must("EUR" not in str(c.health("bank-a")) and re.search(r"BOOKS_DIFFER.*EUR.*member-2", c.log("bank-a")), "the log says", c.log("bank-a")[-400:])
    for name in "bank-a", "central-bank":
        code, said = command(c, "reconciliation", "--as", name)
        must(code == 1 and "EUR" in said and "bank-a" in said, "`reconciliation` ends with", code, said)
    must(str(amount) in listing("--as", "central-bank", "--as-issuer"), "the issuer lists", command(c, "contracts", "EUR", "--at", str(at), "--as", "central-bank", "--as-issuer"))
    issue(cash, "bank-b", 1), c.kill("bank-a-1")  # Its twin's backups would be sound.
    later = issue(cash, "bank-a", 1)
    assert until(lambda: c.health("bank-a")["backed_up"] >= later, 20)

    def restore(number):
        c.kill("bank-a", number=signal.SIGTERM), os.rename(data(c, "bank-a"), "%s/aside-%d" % (c.root, number))
        for file in glob.glob(folder + "/*/*.backup") if number else ():
            if int(os.path.basename(file).split("-")[0]) >= at:
                os.rename(file, c.root + "/" + os.path.basename(file))
        c.start("bank-a")
        must(c.becomes_ready("bank-a", 60), "after restore", number, unready(c))

    restore(0)
    assert until(lambda: "bank-a" in alarmed(c, "BOOKS_DIFFER"), 20), "the altered row is not in the newest backup"
    restore(1), c.up("bank-a-1"), clears(c, "BOOKS_DIFFER"), time.sleep(12)
    must(not alarmed(c, "BOOKS_DIFFER") and c.balance("bank-a", at_least=later) == 1001 + amount, "the books are still wrong")
    must(command(c, "reconciliation", "--as", "bank-a")[0] == 0, "`reconciliation` still fails")
    c.kill("bank-a"), c.wipe("bank-a"), c.up("bank-a")
    must(c.balance("bank-a", at_least=later) == 1001 + amount, "the altered row came back with a later restore")
    return "the commands showed whose row was wrong, and a restore from before it mended the books"


@scenario
def uncompared_books_are_compared_again():
    """BOOKS_UNCOMPARED"""
    c, cash, a = funded("reconcile_interval_ms = 1000")
    interval = lambda ms: (edit(c, "bank-a", r"^reconcile_interval_ms = .*", "reconcile_interval_ms = %d" % ms), restart(c, "bank-a"))
    legs = [leg("bank-a", "bank-b", 10**6, memo="x" * 4000)] * 4

    def use_up_its_quota():
        c.cli("govern", "set-quota", "bank-a", "--bytes-per-s", "1", "--burst-bytes", "4214304")
        assert until(lambda: outcome(a.pay(*legs)) == "error QUOTA_EXCEEDED", 20)

    causes = {
        "its node was down": (lambda: c.kill("bank-a"), lambda: c.up("bank-a")),
        "its interval was longer": (lambda: interval(3600000), lambda: interval(1000)),
        "it was over its quota": (use_up_its_quota, lambda: c.cli("govern", "set-quota", "bank-a")),
    }
    for cause, (harm, remedy) in causes.items():
        time.sleep(3)
        logged = len(c.log("central-bank"))
        harm(), raises(c, ["central-bank"], "BOOKS_UNCOMPARED", 40), status_says(c, "BOOKS_UNCOMPARED")
        must(re.search("BOOKS_UNCOMPARED.*member-3", c.log("central-bank")[logged:]), "when", cause, "the log names no peer")
        remedy(), clears(c, "BOOKS_UNCOMPARED", 20), goes_on(c, cause)
    must(not any("BOOKS_DIFFER" in c.log(node) for node in c.nodes), "the books were said to differ")
    return "the alarm named a peer that was down, slower or over its quota, and cleared after each remedy"


@scenario
def a_failing_provider_is_done_without():
    """IDENTITY_PROVIDER_FAILING. It needs openssl."""
    c, cash, a = funded()
    openssl = lambda words, **more: subprocess.run(["openssl", *words.split()], cwd=c.root, capture_output=True, check=True, **more).stdout
    coded = lambda raw: base64.urlsafe_b64encode(raw).rstrip(b"=").decode()
    openssl("req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=ca"), openssl("genrsa -out rsa 2048")
    openssl("req -x509 -newkey rsa:2048 -nodes -keyout web.key -out web.pem -subj /CN=web -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:" + c.ip)
    keys = json.dumps({"keys": [dict(kty="RSA", alg="RS256", kid="one", e="AQAB", n=coded(bytes.fromhex(openssl("rsa -in rsa -modulus -noout").decode().strip()[8:])))]}).encode()
    text = ".".join(coded(json.dumps(part).encode()) for part in (dict(alg="RS256", kid="one"), dict(iss="https://login", aud="harbourline", exp=int(time.time()) + 900, read="bank-a")))
    provided, page = "%s.%s" % (text, coded(openssl("dgst -sha256 -sign rsa", input=text.encode()))), (200, keys)

    class Provider(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(page[0]), self.send_header("content-length", len(page[1])), self.end_headers(), self.wfile.write(page[1])

        def log_message(*_):
            pass

    def read(token):
        (party := Party(c, "bank-a")).headers = {"authorization": "Bearer " + token}
        return party.once("balances", party="bank-a").get("error", {}).get("code", "served")

    server, tls = http.server.ThreadingHTTPServer((c.ip, 0), Provider), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(c.root + "/web.pem", c.root + "/web.key")
    server.socket, config = tls.wrap_socket(server.socket, server_side=True), c.dir + "/nodes/bank-a/node.toml"
    background(server.serve_forever)
    with open(config, "a") as file:
        file.write('\n[role.participant.api.identity_provider]\nissuer = "https://login"\naudience = "harbourline"\nalgorithms = ["RS256"]\n'
                   'jwks = "https://%s:%d/keys"\nauthority = "%s/ca.pem"\nrefresh_seconds = 3\n' % (*server.server_address, c.root))
    restart(c, "bank-a")
    causes = set()
    for failure in (503, b""), (200, b"<html>"):
        must(read(provided) == "served", "the provider's token is refused")
        page = failure
        causes.add(raises(c, ["bank-a"], "IDENTITY_PROVIDER_FAILING")), status_says(c, "IDENTITY_PROVIDER_FAILING")
        must(read(provided) == "served", "a known key does not hold after", failure)
        page = 200, keys
        clears(c, "IDENTITY_PROVIDER_FAILING")
    must(len(causes) == 2, "/healthz does not tell the causes apart:", causes)
    page = 503, b""
    restart(c, "bank-a"), raises(c, ["bank-a"], "IDENTITY_PROVIDER_FAILING")
    must((got := read(provided)) == "NOT_READY", "after a restart the provider's token gets", got)
    must(read(c.cli("token", config, "--read", "bank-a").strip()) == "served", "the node's own token is refused")
    open(c.root + "/keys.json", "wb").write(keys), edit(c, "bank-a", r"^jwks = .*", 'jwks = "%s/keys.json"' % c.root), restart(c, "bank-a")
    must(read(provided) == "served" and not alarmed(c, "IDENTITY_PROVIDER_FAILING"), "with the keys in a file:", c.health("bank-a"))
    return "/healthz gave each cause, known keys held until a restart, and the node's own tokens and a file of keys served in the provider's place"


@scenario
def a_thief_is_shut_out():
    """KEYS_STOLEN, steps 1 to 3. It needs to write to the memory of the nodes that it starts."""
    c = Cluster({"central-bank": 2, "mallory": 1}, SMALL, object_server=True)
    c.up()
    cash, mallory, limit = Party(c, "central-bank"), Party(c, "mallory"), 2**48 + 2 * random.getrandbits(40)
    keys, server = c.dir + "/nodes/central-bank/keys", c.setting("nodes/objects-0/node.toml", "listen")
    loot = shutil.copytree(keys, c.root + "/loot")

    # The twin stands for the thief. It grants a mandate and instructs, and is then made to believe in a higher limit.
    thief = Party(c, "central-bank", 1)
    c.kill("central-bank")
    grant = dict(grantee="mallory", instruments=["EUR"], rights=["RIGHT_ISSUE"], limit=limit, expires_at=FAR)
    assert "offset" in thief.call("set-mandates", grantor="central-bank", grant=[grant])
    gift = leg("central-bank", "mallory", 5, kind="KIND_ISSUE")
    assert "error" not in thief.instruct("mallory", "planted", gift, settle_by=ahead(600))
    c.kill("objects-0"), c.send_signal(signal.SIGSTOP, "central-bank-1"), time.sleep(0.1)
    alter_memory(c.processes["central-bank-1"].pid, limit, limit + 1), c.send_signal(signal.SIGCONT, "central-bank-1")
    mints = lambda id, amount: mallory.pay(leg("central-bank", "mallory", amount, kind="KIND_ISSUE"), id=id, retry=True)
    assert outcome(stolen := mints("stolen", limit + 1)) == "COMMITTED", stolen
    c.kill("central-bank-1"), c.wipe("central-bank-1"), c.up("objects-0", "central-bank")
    raises(c, ["central-bank"], "KEYS_STOLEN"), status_says(c, "KEYS_STOLEN")

    c.cli("govern", "rotate-keys", "central-bank"), clears(c, "KEYS_STOLEN")
    key_id = open(keys + "/objects.key").read().split(":")[0]
    credentials = "%s:%s" % (key_id, os.urandom(32).hex())
    old_credentials, token_key = open(loot + "/objects.key").read().strip(), os.urandom(32).hex()
    for file in glob.glob(c.dir + "/nodes/*/keys/**/*.key", recursive=True):
        if open(file).read().strip() == old_credentials:
            open(file, "w").write(credentials + "\n")
        elif open(file).read() == open(loot + "/token.key").read():
            open(file, "w").write(token_key + "\n")
    restart(c, "objects-0", "central-bank"), c.up("central-bank-1")
    must(outcome(cash.call("offset")) == "error UNAUTHENTICATED", "a token under the stolen key is served")
    must(object_request(server, old_credentials, "PUT", "/ledger/backups/member-2/junk")[0] == 403, "the stolen credentials are served")
    cash.headers = {"authorization": "Bearer " + c.cli("token", c.dir + "/nodes/central-bank/node.toml", "--read", "central-bank", "--act", "central-bank").strip()}

    logged = re.findall(r"KEYS_STOLEN.*committed_at=(\d+)", c.log("central-bank"))
    updates = cash.call("updates", party="central-bank")["updates"]
    must({update["trade_id"] for update in updates if update["offset"] in logged} == {"stolen"}, "the log names", logged, "and the updates are", updates)
    must("mallory" in str(cash.call("mandates", grantor="central-bank")) and "planted" in cash.states(), "what the thief gave is not listed")
    cash.call("set-mandates", grantor="central-bank", revoke=[dict(grantee="mallory")]), cash.cancel("mallory", "planted")
    mallory.instruct("mallory", "planted", gift, settle_by=(by := ahead(4))), mallory.coordinate("planted", "central-bank", "mallory", settle_by=by), time.sleep(6)
    must(outcome(mints("again", 1)) == "ABORTED NO_MANDATE" and c.balance("mallory") == limit + 1, "what the thief gave still counts")
    at = issue(cash, "central-bank", 1)
    must(until(lambda: c.health("central-bank")["backed_up"] >= at, 20), "it takes no backups under the new credentials")
    c.kill("central-bank"), c.wipe("central-bank"), c.up("central-bank")
    return "a rotation and new secrets shut the thief out, the log named its trade, and its mandate and instruction were listed and ended"


@scenario
def another_version_is_put_right():
    """VERSION_MISMATCH. It needs a build of another format version in $OLD_BUILD."""
    assert os.environ.get("OLD_BUILD"), "OLD_BUILD must name a binary of another format version"
    old = harness.BINARY = os.path.abspath(os.environ["OLD_BUILD"])
    earlier, _, _ = funded(SMALL)
    earlier.traffic(3, legs=4), time.sleep(2), earlier.kill(*earlier.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c, cash, a = funded(SMALL)
    versions = [re.search(r"format version (\d+)", subprocess.check_output([it, "--version"], text=True))[1] for it in (old, BINARY)]
    assert not 4 <= int(versions[0]) <= int(versions[1]), "OLD_BUILD must be of a format that this build does not read, such as 3"
    files = lambda folder: {path: open(path, "rb").read() for path in glob.glob(folder + "/**", recursive=True) if os.path.isfile(path) and "lock" not in path.lower()}

    def is_named(node, stops):
        text = raises(c, [node], "VERSION_MISMATCH")
        must(all("version " + it in text for it in versions), node, "says", text), status_says(c, "VERSION_MISMATCH")
        stops and waits_for(c, [node], "a build that reads its data")

    for node in "mediator-0", "bank-b", "sequencer-2":
        c.kill(node), start_with(c, old, node), is_named(node, node not in MEDIATORS)
        c.kill(node, number=signal.SIGTERM), c.start(node), goes_on(c, "the right build for " + node), clears(c, "VERSION_MISMATCH", 20)
    for node in "bank-b", "sequencer-2":
        c.kill(node), c.wipe(node), shutil.copytree(data(earlier, node), data(c, node))
        before = files(data(c, node))
        c.start(node), is_named(node, True), c.kill(node, number=signal.SIGTERM)
        must(files(data(c, node)) == before, "the earlier ledger's disk of", node, "was changed")
        os.rename(data(c, node), c.root + "/moved-" + node), c.start(node), goes_on(c, "the disk of %s was moved" % node), clears(c, "VERSION_MISMATCH", 20)
    for is_wiped in False, True:
        c.kill("bank-a"), is_wiped and c.wipe("bank-a")
        strays = {path.replace(earlier.dir, c.dir): text for path, text in files(earlier.dir + "/objects/backups/member-3/replica-0").items()}
        [open(path, "wb").write(text) for path, text in strays.items()], c.start("bank-a"), is_named("bank-a", is_wiped)
        is_wiped or (goes_on(c, "backups of another version appeared"), raises(c, ["bank-a"], "BACKUP_FAILING"))
        must(all(os.path.exists(path) and open(path, "rb").read() == text for path, text in strays.items()), "the earlier ledger's backups were changed")
        [os.remove(path) for path in strays], c.kill("bank-a", number=signal.SIGTERM), c.start("bank-a")
        at = goes_on(c, "the earlier backups were moved")
        clears(c, "VERSION_MISMATCH", 20), must(until(lambda: c.health("bank-a")["backed_up"] >= at, 20), "backups do not go on")
    strays = {path.replace(earlier.dir, c.dir): text for path, text in files(earlier.dir + "/objects/archive/segments").items() if "#" not in path}
    assert strays, "the earlier ledger has archived nothing"
    [open(path, "wb").write(text) for path, text in strays.items()], restart(c, *SEQUENCERS)
    with repeating(lambda: c.traffic(1, legs=2)):
        raises(c, SEQUENCERS, "VERSION_MISMATCH", 60), time.sleep(10), goes_on(c, "segments of another version appeared")
        must(all(os.path.exists(path) and open(path, "rb").read() == text for path, text in strays.items()), "the earlier ledger's segments were changed")
        [os.remove(path) for path in strays], restart(c, *SEQUENCERS), time.sleep(10)
        clears(c, "VERSION_MISMATCH", 20), clears(c, "ARCHIVE_FAILING"), clears(c, "ARCHIVE_GAP")
    c.kill("bank-a"), c.wipe("bank-a"), c.start("bank-a"), goes_on(c, "the earlier segments were moved")
    return "the right build, and moving an earlier ledger's disks, segments and backups away, each ended the alarm with nothing harmed"
