"""Scenarios of who is believed: certificates, governors' signatures, old disks, and memos in a browser."""
from support import *


@scenario
def unpinned_certificates_open_nothing():
    """P8, for certificates. It needs openssl."""
    c, cash, a, b = bank(replicas=2)
    issue(cash, "bank-a", 100)
    openssl = lambda words: subprocess.run(["openssl", *words.split()], cwd=c.root, capture_output=True, text=True, check=True).stdout

    @contextlib.contextmanager
    def reissued(stem):
        """The consortium's authority signs the same names for another key."""
        kept = {end: open(stem + end).read() for end in (".key", ".pem")}
        openssl("genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-384 -out %s.key" % stem), openssl("pkey -in %s.key -pubout -out new.pub" % stem)
        name = re.search(r"DNS:(\S+)\.harbourline", openssl("x509 -in %s.pem -noout -text" % stem))[1]
        open(c.root + "/extensions", "w").write("subjectAltName=DNS:%s.harbourline.invalid\nkeyUsage=critical,digitalSignature\nextendedKeyUsage=serverAuth,clientAuth" % name)
        forged = openssl("x509 -new -subj /CN=%s -force_pubkey new.pub -extfile extensions -CA c/governance/authority.pem -CAkey c/governance/authority.key -sha384" % name)
        open(stem + ".pem", "w").write(forged), openssl("verify -CAfile c/governance/authority.pem %s.pem" % stem)
        yield
        [open(stem + end, "w").write(text) for end, text in kept.items()]

    for node in "bank-a-1", "mediator-0", "sequencer-2":
        c.kill(node), node in MEDIATORS or c.wipe(node)
        with reissued("%s/nodes/%s/keys/node" % (c.dir, node)):
            if node in SEQUENCERS:  # Whoever has the key can also change what its own node trusts.
                file = "%s/nodes/%s/keys/authority.pem" % (c.dir, node)
                pins = re.findall(r"(?s)-----BEGIN.*?END CERTIFICATE-----\n", trusted := open(file).read())
                open(file, "w").write("".join(pins[:3]) + open("%s/nodes/%s/keys/node.pem" % (c.dir, node)).read())
            c.start(node)
            must(not c.becomes_ready(node, 6), node, "is served with a certificate that is not pinned")
            must(node not in SEQUENCERS or not c.health(node).get("offset"), node, "was sent the log")
            must(node != "bank-a-1" or "CERTIFICATE_NOT_PINNED" in c.log(node) + str(c.health(node)), "it is not told why:", c.log(node)[-300:])
            must(outcome(a.pay(leg("bank-a", "bank-b", 1), retry=True)) == "COMMITTED", "the others do not go on")
            c.kill(node), node in SEQUENCERS and open(file, "w").write(trusted)
        c.up(node)
    with reissued(c.dir + "/governance/member"):
        said = c.cli("govern", "set-timeout", "3s", check=False)
    must("error[" in said and a.call("registry", catch_up=True)["decision_timeout_ms"] == 2000, "a governor's certificate that is not pinned:", said)
    return "a participant, a mediator, a sequencer and a governor were refused with certificates that the authority had signed for other keys"


def write_output(file, *words):
    open(file, "w").write(subprocess.check_output([BINARY, *words], text=True, stderr=subprocess.DEVNULL))
    return file


@scenario
def founders_make_their_own_keys():
    """P8, for founders"""
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1})
    shutil.rmtree(c.dir)
    firms = {"one": "central-bank,sequencer-0,mediator", "two": "bank-a,sequencer-1", "three": "bank-b,sequencer-2"}
    home = lambda name: "%s/%s" % (c.root, name)
    for firm, nodes in firms.items():
        write_output(home(firm) + ".application", "apply", home("consortium.toml"), "--for", nodes, "--dir", home(firm))
    write_output(home("alice.governor"), "new-governor", "alice", "--dir", home("alice"))
    c.cli("init", home("consortium.toml"), "--application", *[home(firm) + ".application" for firm in firms], "--governor", home("alice.governor"), "--threshold", "1")
    read = lambda folder: {file: open(file, "rb").read() for file in glob.glob(folder + "/**", recursive=True) if os.path.isfile(file)}
    secrets = {file: text.strip() for name in [*firms, "alice"] for file, text in read(home(name)).items() if file.endswith(("/seed", ".key"))}
    assert len(secrets) > 15, list(secrets)
    seen = b"".join(read(c.dir).values()) + b"".join(open(file, "rb").read() for file in glob.glob(home("*.application")) + [home("alice.governor")])
    must(not (leaked := [file for file, secret in secrets.items() if secret in seen]), "`init` has seen", leaked)
    must(not (made := glob.glob(c.dir + "/nodes/*/keys/seed") + glob.glob(c.dir + "/nodes/*/keys/node.key")), "`init` made", made)
    for firm in firms:
        shutil.copytree(home(firm), c.dir, dirs_exist_ok=True)
    shutil.copytree(c.dir + "/governors/alice", home("alice"), dirs_exist_ok=True)
    c.tls = ssl.create_default_context(cafile=c.dir + "/clients/authority.pem")
    c.up(), c.fund("bank-a", 5)
    must("error[" in c.cli("govern", "set-timeout", "3s", check=False), "whoever ran `init` governs")
    c.cli("govern", "set-timeout", "3s", "--key", home("alice/governance"))
    return "`init` saw none of %d secrets, the founders' nodes traded, and only their governor governs" % len(secrets)


@scenario
def signatures_are_counted():
    """G11, G6. That each node counts for itself takes a dishonest leader, and is not tried."""
    ip, port = "127.%d.%d.2" % (random.randrange(20, 250), random.randrange(250)), random.randrange(10000, 30000)
    c, cash, a, b = bank("".join('[[sequencer]]\naddress = "%s:%d"\nhealth = "%s:%d"\n' % (ip, port + n, ip, port + n + 1) for n in (0, 2)))
    alice, file = c.root + "/alice", c.root + "/proposal"
    write_output(alice + ".governor", "new-governor", "alice", "--dir", alice)
    c.cli("govern", "set-governors", "--add", alice + ".governor", "--threshold", "2"), shutil.copytree(c.dir + "/governors/alice", alice, dirs_exist_ok=True)
    registry = lambda: dict(a.call("registry", catch_up=True), offset=0)
    effects = lambda: (registry(), [node for node in c.nodes if "retired" in (c.health(node)["waiting_for"] or "")])
    tried = 0

    def refused(text, why):
        nonlocal tried
        before, tried = effects(), tried + 1
        open(file + ".altered", "w").write(text)
        said = c.cli("govern", "submit", file + ".altered", check=False)
        must("error[" in said and effects() == before, why, "was taken:", said, text)

    def propose(*words):
        os.path.exists(file) and os.remove(file)
        c.cli("govern", *words, "--propose", file)
        alone = open(file).read()
        c.cli("govern", "sign", file, "--dir", alice)
        return alone, open(file).read()

    for words, old, new in [(("add-party", "extra", "--host", "bank-a"), "bank-a", "bank-b"), (("add-instrument", "USD", "--kind", "cash", "--issuer", "bank-a"), "USD", "GBP"),
                            (("suspend", "--party", "bank-b"), "bank-b", "bank-a"), (("set-timeout", "2345ms"), "345000000", "543000000"),
                            (("set-quota", "bank-b", "--bytes-per-s", "777777", "--burst-bytes", "88888888"), "777777", "999999"), (("retire-sequencer", "sequencer-4"), r"(= |sequencer-)4\b", r"\g<1>3")]:
        alone, both = propose(*words)
        body, signatures = both.split("[signatures]")
        other = re.sub(old, new, re.sub(r"(?m)^#.*\n", "", body))
        assert other != re.sub(r"(?m)^#.*\n", "", body), body
        first, second = re.findall(r'(\w{64}) = "(\w+)"', signatures)
        refused(alone, "one signature of two"), refused(body, "no signature"), refused(other + "[signatures]" + signatures, "an altered proposal")
        refused(body + '[signatures]\n%s = "%s"\n%s = "%s"\n' % (*first, second[0], first[1]), "one signature under two keys")
        refused(re.sub(r"valid_until = (\d+)", lambda found: "valid_until = %d" % (int(found[1]) + 10**6), both), "a longer validity")
        open(file + ".altered", "w").write("".join(re.findall(r"(?m)^#.*\n", body)) + other + "[signatures]" + signatures)
        shown, true = [c.cli("govern", "show", it, "--dir", alice, check=False) for it in (file + ".altered", file)]
        must(shown.splitlines()[0] != true.splitlines()[0] and "signed by nobody" in shown and "signed by nobody" not in true, "`show` says", shown, "of an altered", true)
        c.cli("govern", "submit", file)
        before = effects()
        c.cli("govern", "submit", file, check=False)  # As after a command that was cut short.
        must(words[0] == "retire-sequencer" or effects() == before, "a second submission changed the registry")
    must(until(lambda: effects()[1] == ["sequencer-4"], 20), "the quorum's order had no effect")
    refused(propose("reinstate-sequencer", "sequencer-4")[0], "one signature on an order")
    for words in ("reinstate-sequencer", "sequencer-4"), ("set-timeout", "4s"):
        lapsing = propose(*words, "--valid-for", "4s")[1]
        time.sleep(5), refused(lapsing, "a lapsed proposal")
    return "%d proposals and orders that were short of signatures, altered or lapsed changed nothing, and `show` told them apart" % tried


@scenario
def old_disks_halt_once_a_witness_is_back():
    """L6. The script of bug 290 has a store that was old, and not away."""
    for witness in "bank-b", "store":
        c, cash, a, b = bank("backup_interval_ms = 500")
        issue(cash, "bank-a", 1000), time.sleep(2)
        folders = [data(c, node) for node in c.nodes if node not in MEDIATORS] + [c.dir + "/objects"]
        copy = lambda folder: "%s/%x" % (c.root, abs(hash(folder)))
        c.send_signal(signal.SIGSTOP, *c.nodes), time.sleep(0.3), [shutil.copytree(folder, copy(folder)) for folder in folders], c.send_signal(signal.SIGCONT, *c.nodes)
        time.sleep(2)
        assert outcome(a.pay(leg("bank-a", "bank-b", 1000), id="first", retry=True)) == "COMMITTED"
        time.sleep(4), c.kill(*c.nodes)
        for folder in folders:
            os.rename(folder, copy(folder) + "-real")
            witness == "store" and folder == folders[-1] or os.rename(copy(folder), folder)
        c.up()
        assert outcome(a.pay(leg("bank-a", "bank-b", 7), id="second", retry=True)) == "COMMITTED"
        time.sleep(random.choice([0, 3]))
        folder = c.dir + "/objects" if witness == "store" else data(c, witness)
        witness == "store" or (c.kill(witness), c.wipe(witness))
        os.rename(copy(folder) + "-real", folder)
        witness == "store" or c.start(witness)
        halted = lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS)
        must(until(halted, 30), "30 s after the", witness, "was back:", {node: (c.health(node)["ready"], c.health(node).get("alarms")) for node in c.nodes})
        must(outcome(cash.pay(leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"), expires_at=ahead(2))) != "COMMITTED", "a trade committed during the halt")
        way_on(c)
        must(all_serve(c, 60), "after the way on, with the", witness, unready(c))
        shown = {party.name: [update["trade_id"] for update in party.history()[0] if update["submitter"] == "bank-a"] for party in (a, b, cash)}
        must(all(ids == ["second"] for ids in shown.values()) and c.balance("bank-b") == 7, "with the", witness, "the parties show", shown)
        c.kill(*list(c.processes))
    return "a member and the store each halted a log that had gone on from old disks, and after the way on all showed the newer branch alone"


@scenario
def console_shows_memos_as_text():
    """K3, for what it shows. It needs Chromium."""
    c, cash, a, b = bank()
    c.grant("bank-a", "central-bank", "EUR", 2**63 - 1)
    memo, amount = '<img src="x" id="planted"><b>bold</b>', 2**62 + 1
    assert outcome(cash.pay(leg("central-bank", "bank-a", amount, kind="KIND_ISSUE", memo=memo), id="marked", retry=True)) == "COMMITTED"
    token = a.headers["authorization"][7:]
    # Chromium takes its orders on descriptors 3 and 4.
    words = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null', "sh", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking",
             "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + c.ip, "--ignore-certificate-errors", "--remote-debugging-pipe", "--user-data-dir=" + c.root + "/browser"]
    browser = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    requests = []

    def order(method, session={}, **params):
        browser.stdin.write(json.dumps(dict(id=(id := random.getrandbits(30)), method=method, params=params, **session)).encode() + b"\0")
        while (message := json.loads(b"".join(iter(lambda: browser.stdout.read(1) or sys.exit(2), b"\0")))).get("id") != id:
            message.get("method") == "Network.requestWillBeSent" and requests.append(message["params"]["request"])
        return message.get("result", {})

    try:
        tab = order("Target.attachToTarget", targetId=order("Target.createTarget", url="about:blank")["targetId"], flatten=True)
        value = lambda script: order("Runtime.evaluate", tab, expression=script, returnByValue=True).get("result", {}).get("value")
        text, origin = lambda: value("document.body.innerText") or "", "https://%s/" % c.api_at["bank-a"][0]
        order("Network.enable", tab), order("Page.navigate", tab, url=origin + "#token=" + token)
        must(until(lambda: "marked" in text(), 30), "the overview lacks the trade:", text())
        must(token not in value("location.href + document.cookie + JSON.stringify(localStorage) + document.documentElement.outerHTML"), "the token is left about")
        value("location.hash = '#/holdings'")
        must(until(lambda: str(amount) in re.sub(r"[,\s']", "", text()), 30), "the holding is shown as", text())
        value("location.hash = '#/trades/central-bank/marked'")
        must(until(lambda: memo in text(), 30) and value("document.getElementById('planted') === null"), "the memo is shown as", text())
        stray = [request["url"] for request in requests if token in request["url"] + request.get("postData", "") or not request["url"].startswith((origin, "data:"))]
        must(requests and not stray, "requests to", stray)
    finally:
        browser.terminate(), browser.wait()
    return "the console showed an amount above 2^53 exactly and a memo as text, and its token was in no address, cookie or page"


def alter_memory(pid, old, new):
    """Replaces a number wherever the process has it, as eight bytes in either order, or seven bits at a time."""
    varint = lambda number: bytes(number >> shift & 127 | (128 if number >> shift + 7 else 0) for shift in range(0, number.bit_length(), 7))
    forms = [varint, lambda number: number.to_bytes(8, "big"), lambda number: number.to_bytes(8, "little")]
    with open("/proc/%d/mem" % pid, "r+b", buffering=0) as memory:
        for start, end in re.findall(r"(?m)^(\w+)-(\w+) rw-p", open("/proc/%d/maps" % pid).read()):
            region = os.pread(memory.fileno(), int(end, 16) - int(start, 16), int(start, 16))
            for form in forms:
                for found in re.finditer(re.escape(form(old)), region):
                    os.pwrite(memory.fileno(), form(new), int(start, 16) + found.start())


@scenario
def bad_memory_is_found():
    """V5. It needs to write to the memory of the nodes that it starts."""
    for victim in "bank-a", "central-bank":
        c, cash, a, b = bank("backup_interval_ms = 600000\nreconcile_interval_ms = 1000")
        amount = 2**48 + 2 * random.getrandbits(40)
        issue(cash, "bank-a", 5000, contracts=5000), issue(cash, "bank-b", 1), time.sleep(3)
        at = issue(cash, "bank-a", amount)
        assert until(lambda: any(int(row["offset"]) > at for row in a.call("reconciliation", party="bank-a")["comparisons"]), 20)
        c.send_signal(signal.SIGSTOP, victim), time.sleep(0.1), alter_memory(c.processes[victim].pid, amount, amount + 1), c.send_signal(signal.SIGCONT, victim)
        held = lambda party, **more: [one["amount"] for page in party.pages("contracts", page_size=10_000, **more) for one in page["contracts"] if one["owner"] == "bank-a"]
        assert held(a) != held(cash, as_issuer=True), "no row was altered"
        differ = lambda: [node for node in c.nodes if "BOOKS_DIFFER" in c.health(node).get("alarms", ())]
        must(until(lambda: differ() == ["bank-a", "central-bank"], 9 + 6), "15 intervals after a row was altered at", victim, "the alarm is raised by", differ())
        c.kill(victim), c.wipe(victim), c.up(victim)
        must(until(lambda: not differ(), 20) and c.balance("bank-a") == 5000 + amount, "after a restore the alarm is raised by", differ())
        c.kill(*list(c.processes))
    return "a contract that was altered in the memory of its owner's node, and of its issuer's, raised BOOKS_DIFFER at those two, and a restore cured it"


@scenario
def a_thiefs_mandate_is_listed():
    """A11, for a thief who runs an unmodified node"""
    c, cash, a, b = bank(SMALL, replicas=2, more={"mallory": 1})
    issue(cash, "bank-a", 100), c.kill("bank-a"), c.kill("bank-a-1")
    shutil.copytree(c.dir + "/objects", c.root + "/loot"), edit(c, "bank-a-1", r'^path = .*backups"', 'path = "%s/loot/backups"' % c.root)
    c.up("bank-a-1")  # It now stands for the thief: it has the keys, and shares no backup with the member.
    grant = dict(grantee="mallory", instruments=["EUR"], limit=1, expires_at=FAR)
    assert "offset" in Party(c, "bank-a", 1).call("set-mandates", grantor="bank-a", grant=[grant])
    c.kill("bank-a-1"), c.up("bank-a"), c.cli("govern", "rotate-keys", "bank-a")
    takes = lambda: outcome(Party(c, "mallory").pay(leg("bank-a", "mallory", 1), retry=True))
    for when in "after the rotation", "after a restore":
        must("mallory" in str(a.call("mandates", grantor="bank-a")) and takes() == "COMMITTED", when, a.call("mandates", grantor="bank-a"))
        c.traffic(13, legs=1), c.kill("bank-a"), c.wipe("bank-a"), c.up("bank-a")
    a.call("set-mandates", grantor="bank-a", revoke=[dict(grantee="mallory")])
    must(takes() == "ABORTED NO_MANDATE", "it cannot be revoked")
    return "a mandate that a copy of the keys had granted behind the node's back was listed after a rotation and a restore, and could be revoked"


@scenario
def receipts_cannot_be_signed_afresh():
    """V4, for a forger who runs unmodified nodes on a copy of the ledger"""
    c, cash, a, b = bank()
    keys = lambda name: write_output(c.root + "/" + name, "public-keys", "--as", "central-bank", "--dir", c.dir)
    verifies = lambda receipt, file: subprocess.run([BINARY, "verify", receipt, "--keys", file], capture_output=True).returncode == 0

    def receipt(id):
        assert outcome(a.pay(leg("bank-a", "bank-b", 1), id=id, retry=True)) == "COMMITTED"
        return write_output("%s/%s.json" % (c.root, id), "receipt", id, "--as", "bank-a", "--dir", c.dir)

    def forged(id, *rotated):
        """On the copy, these members get keys that the real ledger never announced."""
        os.rename(c.dir, c.root + "/real"), shutil.copytree(c.root + "/loot", c.dir), c.up()
        [c.cli("govern", "rotate-keys", member) for member in rotated]
        assert verifies(file := receipt(id), keys("false-keys")), "the forger's own keys refuse it"
        c.kill(*c.nodes), shutil.rmtree(c.dir), os.rename(c.root + "/real", c.dir)
        return file

    issue(cash, "bank-a", 100)
    genuine, before = receipt("genuine"), keys("before")
    c.kill(*c.nodes), shutil.copytree(c.dir, c.root + "/loot")
    must(not verifies(forged("by-the-node", "mediator"), before), "the party's keys were enough for a receipt")
    must(not verifies(forged("by-the-mediator", "bank-a"), before), "the mediator's keys were enough for a receipt")
    for member in "bank-a", "mediator":
        c.up(), c.cli("govern", "rotate-keys", member, "--overlap", "1m"), time.sleep(3)
        after = keys("after")
        c.kill(*c.nodes)
        must(not verifies(forged("retired-" + member), after), "a retired key of", member, "signed for a later trade")
        must(verifies(genuine, after), "the genuine receipt fails after the rotation of", member)
        shutil.rmtree(c.root + "/loot"), shutil.copytree(c.dir, c.root + "/loot")
    return "receipts that lacked the mediator's or the party's true key, or had a retired one of either, were refused"


@scenario
def revoked_tokens_open_nothing():
    """A12, Q8"""
    c, cash, a, b = bank(replicas=2)
    twins, config = ["bank-a", "bank-a-1"], c.dir + "/nodes/bank-a/node.toml"
    c.kill("bank-a"), edit(c, "bank-a", r"^connections = .*", "connections = 20"), c.up("bank-a"), issue(cash, "bank-a", 100)
    stolen, other = (c.cli("token", config, "--act", "bank-a").strip() for _ in range(2))

    def caller(token, replica=0):
        party = Party(c, "bank-a", replica)
        party.headers = {"authorization": "Bearer " + token}
        return party

    def is_closed(link):
        link.settimeout(0.01)
        try:
            while link.recv(65536):
                pass
        except TimeoutError:
            return False
        except OSError:
            pass
        return True

    codes = lambda token: [caller(token, replica).call("offset").get("error", {}).get("code") for replica in (0, 1)]
    streams = [c.connect("bank-a", replica) for replica in (0, 1)]
    for stream in streams:
        stream.request("POST", "/v1/updates/stream", json.dumps({"party": "bank-a"}), caller(stolen).headers)
    assert codes(stolen) == [None, None] and not any(is_closed(stream.sock) for stream in streams)
    c.cli("token", config, "--revoke", stolen), time.sleep(2)
    must(until(lambda: all(is_closed(stream.sock) for stream in streams), 5), "a stream outlasts its token's revocation")
    for when in "at once", "after a loss of the disks":
        must(codes(stolen) == ["UNAUTHENTICATED"] * 2 and codes(other) == [None] * 2, when, codes(stolen), codes(other))
        for spelling in stolen + "=", stolen + " ", stolen[:-1] + chr(ord(stolen[-1]) + 1):
            must(None not in codes(spelling), when, "another spelling of the token is served")
        c.kill(*twins), c.wipe(*twins), c.up(*twins)

    bystander, many = caller(c.cli("token", config, "--read", "bank-a").strip()), [caller(other) for _ in range(60)]
    must(all("offset" in party.call("offset") for party in [bystander, *many]), "a new connection is refused")
    still_open = lambda: sum(not is_closed(party.local.link.sock) for party in many)
    must(until(lambda: still_open() <= 20, 10), still_open(), "connections of one caller stay open, under a quota of 20")
    must(not is_closed(many[-1].local.link.sock) and not is_closed(bystander.local.link.sock), "the newest connection, or another caller's, was closed")
    return "a revoked token and its streams were refused at both replicas, also after a restore, and a caller kept 20 connections of 60"


@scenario
def a_thiefs_commit_is_applied():
    """P7, for a thief who sends every leg. It needs to write to the memory of the nodes that it starts."""
    c = Cluster({"central-bank": 2, "mallory": 1}, SMALL)
    c.up()
    cash, mallory, limit = Party(c, "central-bank"), Party(c, "mallory"), 2**48 + 2 * random.getrandbits(40)
    mints = lambda id: outcome(mallory.pay(leg("central-bank", "mallory", limit + 1, kind="KIND_ISSUE"), id=id, retry=True))
    is_alarmed = lambda: "KEYS_STOLEN" in c.health("central-bank").get("alarms", ())
    c.kill("central-bank-1"), shutil.copytree(c.dir + "/objects", c.root + "/loot")
    edit(c, "central-bank-1", r'^path = .*backups"', 'path = "%s/loot/backups"' % c.root), c.up("central-bank-1")
    grant = dict(grantee="mallory", instruments=["EUR"], rights=["RIGHT_ISSUE"], limit=limit, expires_at=FAR)
    assert "offset" in cash.call("set-mandates", grantor="central-bank", grant=[grant]) and mints("refused") == "ABORTED NO_MANDATE"

    # The twin stands for the thief. It is made to believe in a higher limit, and approves while the member's own node is down.
    c.kill("central-bank"), c.send_signal(signal.SIGSTOP, "central-bank-1"), time.sleep(0.1)
    alter_memory(c.processes["central-bank-1"].pid, limit, limit + 1), c.send_signal(signal.SIGCONT, "central-bank-1")
    assert (got := mints("stolen")) == "COMMITTED", got
    c.kill("central-bank-1"), c.up("central-bank")
    must(until(is_alarmed, 20), "the robbed node raises nothing:", c.health("central-bank"))
    c.cli("govern", "rotate-keys", "central-bank")
    for when in "after the rotation", "after a restore":
        must(until(lambda: not is_alarmed(), 30), when, "the alarm stays")
        held = [one["amount"] for page in cash.pages("contracts", as_issuer=True) for one in page["contracts"] if one["owner"] == "mallory"]
        must(c.shows("central-bank", "mallory", "stolen") == "COMMITTED" and held == [str(limit + 1)] == [str(c.balance("mallory"))], when, "the issuer's books have", held)
        must(mints("again-%d" % len(when)) == "ABORTED NO_MANDATE", when, "the thief's limit counts")
        c.traffic(13, legs=1), c.kill("central-bank"), c.wipe("central-bank"), c.up("central-bank")
    return "a commit that only a thief had approved was applied and raised KEYS_STOLEN, and a rotation cleared that"


@scenario
def twins_agree_on_a_seed_that_was_given_up():
    """R2, when a rotation gives up a seed that one replica has after all"""
    for is_up in False, True:
        c = Cluster({"central-bank": 2, "bank-a": 1, "bank-b": 1})
        c.up(), c.fund("bank-a", 100), c.grant("bank-b", "bank-a", "EUR")
        twins, a, b = ["central-bank", "central-bank-1"], Party(c, "bank-a"), Party(c, "bank-b")
        config, seeds = (lambda node: "%s/nodes/%s/node.toml" % (c.dir, node)), (lambda node: glob.glob("%s/nodes/%s/keys/*seed*" % (c.dir, node))[0])
        rotate = lambda node: c.cli("govern", "rotate-keys", "central-bank", "--trust-file", "--to", write_output(c.root + "/keys", "new-keys", config(node)))
        c.kill(*twins[is_up:]), rotate(twins[0])
        c.grant("bank-a", "bank-b", "EUR"), time.sleep(1)  # The issuer's copy is under keys that only one replica has.
        rotate(twins[1])
        with open(seeds(twins[0]), "a") as file:
            file.write(open(seeds(twins[1])).read().splitlines()[-1] + "\n")
        c.kill(*[node for node in twins if node in c.processes]), c.start(*twins)
        if not until(lambda: all(c.health(node)["ready"] or c.processes[node].poll() for node in twins), 30) or c.processes[twins[1]].poll():
            must(is_up and "MISSING_KEY" in c.log(twins[1]), "a replica does not come back:", unready(c))
            c.kill(twins[1]), shutil.copy(seeds(twins[0]), seeds(twins[1])), c.up(twins[1])
        votes = []
        for node in twins:
            c.kill(node), votes.append(outcome(b.pay(leg("bank-a", "bank-b", 1), retry=True))), c.up(node)
        must(votes[0] == votes[1], "under one mandate the issuer's replicas gave", votes)
        must(Party(c, "central-bank").history()[0] == Party(c, "central-bank", 1).history()[0], "the twins' histories differ")
        say(is_up, votes), c.kill(*list(c.processes))
    return "twins voted alike on a mandate under keys that were given up, whether or not the one that had them was up"
