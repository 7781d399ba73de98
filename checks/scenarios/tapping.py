"""Scenarios that take TLS off the members' links, with the nodes' own key files.

They know this much of the inner protocol: a frame is a length of four bytes and a message, and where a submission keeps its fields.
They cannot open or seal an envelope."""
from support import *
import asyncio, logging, zlib

OPEN_OUTBOX, SUBMIT, SUBMIT_IF, REQUEST_KINDS = 1, 2, 13, 19
REQUEST, VOTE, VERDICT = b"\0", b"\1", b"\2"
Submission = collections.namedtuple("Submission", "lane expires_at once common parts")


def varint(number):
    return bytes(number >> shift & 127 | (128 if number >> shift + 7 else 0) for shift in range(0, number.bit_length() or 1, 7))


def framed(message):
    return len(message).to_bytes(4, "little") + message


def encoded(number, it):
    sized = lambda raw: varint(len(raw)) + raw
    head = varint(SUBMIT) + varint(number) + varint(it.lane) + varint(it.expires_at) + (b"\1" + it.once if it.once else b"\0")
    return head + sized(it.common) + varint(len(it.parts)) + b"".join(varint(to) + sized(part) for to, part in it.parts)


def decoded(message):
    """The submission in a message, if there is one."""
    at = 0

    def take(count):
        nonlocal at
        at += count
        return message[at - count : at]

    def number():
        value = shift = 0
        while (byte := take(1)[0]) & 128:
            value, shift = value | (byte & 127) << shift, shift + 7
        return value | byte << shift

    kind = number()
    if kind not in (SUBMIT, SUBMIT_IF):
        return None
    kind == SUBMIT_IF and (take(8), number())  # Its premise.
    number()
    it = Submission(number(), number(), take(1)[0] and take(16), take(number()), [(number(), take(number())) for _ in range(number())])
    assert at == len(message), "the form of a submission has changed"
    return it


def context(c, node, side):
    tls, version = ssl.SSLContext(side), re.search(r"format version (\d+)", c.cli("--version"))[1]
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain("%s/nodes/%s/keys/node.pem" % (c.dir, node), "%s/nodes/%s/keys/node.key" % (c.dir, node))
    tls.set_alpn_protocols(["harbourline/" + version])
    return tls


def tap(c, nodes):
    """From their next start, all that these nodes and the sequencers say to each other goes in the list that is returned."""
    heard, loop = [], asyncio.new_event_loop()
    logging.getLogger("asyncio").setLevel(logging.ERROR), background(loop.run_forever)

    async def copy(source, sink, *label):
        with contextlib.suppress(OSError, EOFError):
            while True:
                message = await source.readexactly(int.from_bytes(await source.readexactly(4), "little"))
                heard.append((*label, message)), sink.write(framed(message))
        sink.close()

    for node in nodes:
        for sequencer in SEQUENCERS:
            address = c.setting("nodes/%s/node.toml" % sequencer, "listen")

            async def serve(reader, writer, node=node, address=address, tls=context(c, node, ssl.PROTOCOL_TLS_CLIENT)):
                try:
                    far_reader, far_writer = await asyncio.open_connection(*address.split(":"), ssl=tls)
                except OSError:
                    return writer.close()
                await asyncio.gather(copy(reader, far_writer, node, "sent"), copy(far_reader, writer, node, "got"))

            server = asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, c.ip, 0, ssl=context(c, sequencer, ssl.PROTOCOL_TLS_SERVER)), loop).result()
            edit(c, node, re.escape(address), "%s:%d" % server.sockets[0].getsockname())
    return heard


def submissions(heard):
    return [(node, it) for node, way, message in list(heard) if way == "sent" and (it := decoded(message))]


@scenario
def traffic_reveals_what_is_listed():
    """P5, for what a sequencer can read off its links. It says nothing of whether the cryptography is sound.
    All names and ids are equally long here, and the script of bug 600 tries those that are not."""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1})
    heard, word = tap(c, [node for node in c.nodes if node not in SEQUENCERS]), lambda: "w" + os.urandom(8).hex()
    c.up()
    ann, bob, eve, dan, coin, secrets = word(), word(), word(), word(), word(), []
    for party, host in (ann, "bank-a"), (bob, "bank-b"), (eve, "bank-b"), (dan, "bank-b"):
        c.cli("govern", "add-party", party, "--host", host)
    c.cli("govern", "add-instrument", coin, "--kind", "cash", "--issuer", "central-bank")

    def acting(name, host):
        party, c.api_at[name] = Party(c, host), c.api_at[host]
        party.name, party.headers = name, {"authorization": "Bearer " + c.cli("token", "%s/nodes/%s/node.toml" % (c.dir, host), "--read", name, "--act", name).strip()}
        return party

    a, b, e, cash = acting(ann, "bank-a"), acting(bob, "bank-b"), acting(eve, "bank-b"), Party(c, "central-bank")
    funds, limit = 2**45 + random.getrandbits(40), 2**50 + random.getrandbits(40)
    for grantor, grantee in (a, "central-bank"), (b, ann), (e, ann):
        assert "offset" in grantor.call("set-mandates", grantor=grantor.name, grant=[dict(grantee=grantee, instruments=[coin], limit=limit, expires_at=FAR)])
    assert outcome(cash.pay(leg("central-bank", ann, funds, coin, kind="KIND_ISSUE"), retry=True)) == "COMMITTED"

    def shape(wanted, receiver=bob, amount=None, memo=None, id=None):
        """The recipients and sizes of one trade's request, and of each vote and verdict."""
        id, memo, amount = id or word(), memo or os.urandom(100).hex(), amount or 2**35 + random.getrandbits(34)
        secrets.extend([id, memo, amount]), time.sleep(0.3)
        before = len(heard)
        assert (got := outcome(a.pay(leg(ann, receiver, amount, coin, memo=memo), id=id, retry=True))) == wanted, got
        time.sleep(0.3)
        sizes = collections.defaultdict(set)
        for node, it in submissions(heard[before:]):
            sizes[it.common[:1]].add((len(it.common), *((to, len(part)) for to, part in it.parts)))
        assert sizes[REQUEST] and sizes[VOTE] and sizes[VERDICT], sizes
        return [sizes[kind] for kind in (REQUEST, VOTE, VERDICT)]

    usual = shape("COMMITTED")
    alike = {"another amount and memo": shape("COMMITTED"), "a memo of one letter": shape("COMMITTED", memo="z" * 200), "another party of that node": shape("COMMITTED", eve)}
    for what, sizes in alike.items():
        must(sizes == usual, what, "changes the sizes from", usual, "to", sizes)
    aborts = [shape("ABORTED INSUFFICIENT_FUNDS", amount=2**48 + random.getrandbits(40)), shape("ABORTED NO_MANDATE", dan)]
    for sizes in aborts:
        must(sizes[1:] == usual[1:], "votes and verdicts have the sizes", usual[1:], "for a commit, and", sizes[1:], "for an abort")
    for cancels in False, True:
        id, one, by = word(), leg(ann, bob, amount := 2**35 + random.getrandbits(34), coin, memo=(memo := word())), ahead(30)
        secrets += [id, memo, amount]
        a.instruct(bob, id, one, settle_by=by), time.sleep(1), cancels and a.cancel(bob, id)
        b.instruct(bob, id, one, settle_by=by), b.coordinate(id, ann, bob, settle_by=by), time.sleep(1)
    assert sorted(map(state, a.states().values())) == ["CANCELLED", "SETTLED"], a.states()

    everything = b"".join(message for _, _, message in list(heard))
    forms = lambda it: [it.encode()] if isinstance(it, str) else [str(it).encode(), varint(it), it.to_bytes(8, "little"), it.to_bytes(8, "big")]
    must(not (found := [it for it in secrets + [ann, bob, eve, dan, coin, funds, limit] if any(form in everything for form in forms(it))]), "in the clear:", found)
    assert b"bank-a" in everything, "the search does not even find the roster"
    # Many parts begin with the same encapsulation, and a grantor's part has a whole copy of each issuer's. Nothing else may recur.
    parts = {part for _, it in submissions(heard) for _, part in it.parts}
    parts = [part for part in parts if not any(part in other and part != other for other in parts)]
    blocks = collections.Counter(part[at : at + 16] for part in parts for at in range(32, len(part) - 15))
    must(max(blocks.values()) == 1, "16 bytes recur in parts of the lengths", {len(part) for part in parts if blocks.most_common(1)[0][0] in part})
    return "%d bytes on the links had no name, id, memo or amount, and sizes told neither parties, contents nor outcomes apart" % len(everything)


def spoiled(raw, others):
    at, length = random.randrange(len(raw) + 1), random.choice([1, 1, 2, 8, 64])
    extreme = varint(random.choice([0, 1, 127, 2**16 - 1, 2**32 - 1, 2**63 - 1, 2**63, 2**64 - 1, ahead(0), FAR]))
    insert = random.choice([os.urandom(length), extreme, b"", bytes(length), random.choice(others)[at : at + length]])
    return random.choice([raw[:at] + insert + raw[at + len(insert) :], raw[:at] + insert + raw[at + length :], raw[:at] + insert])


def forged(known):
    """One of the submissions that it has seen, as it was or with a few of its fields changed."""
    it, other = random.choice(known), random.choice(known)
    for _ in range(random.randrange(4)):
        parts = [part for _, part in it.parts + other.parts] or [b""]
        it = it._replace(**random.choice([
            dict(lane=random.choice([0, 1, 1, 3])), dict(once=random.choice([None, other.once, os.urandom(16)])), dict(common=other.common), dict(common=spoiled(it.common, parts)),
            dict(parts=other.parts), dict(parts=[(to, random.choice([part, spoiled(part, parts)])) for to, part in it.parts]),
            dict(parts=[(to, random.choice(parts)) for to in sorted(random.sample(range(7), random.randrange(1, 7)))]),
            dict(parts=random.choice([it.parts[1:], it.parts[:-1], it.parts[::-1]])),
        ]))
    return it._replace(expires_at=random.choice([ahead(2), ahead(2), FAR, 2**64 - 1, it.expires_at]), once=random.choice([it.once, None, os.urandom(16)]))


@scenario
def a_hostile_member_forges_and_replays():
    """P6, for a member that sends its own messages and those of others again, whole and spoiled. It cannot seal nonsense under good keys."""
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1, "mallory": 1}, SMALL)
    heard = tap(c, ["mallory", "bank-b", "mediator-0"])
    c.up(), c.fund("bank-a", 10**6), c.fund("mallory", 1000), c.grant("bank-b", "bank-a", "EUR"), c.grant("bank-b", "mallory", "EUR", 1)
    a, b, mallory, told, counts = Party(c, "bank-a"), Party(c, "bank-b"), Party(c, "mallory"), {}, collections.Counter()
    sent = set()
    honest, tls = [node for node in c.nodes if node != "mallory"], context(c, "mallory", ssl.PROTOCOL_TLS_CLIENT)
    c.grant("bank-a", "mallory", "EUR", 7)
    assert outcome(mallory.pay(leg("bank-a", "mallory", 7), id="once", retry=True)) == "COMMITTED"
    a.call("set-mandates", grantor="bank-a", revoke=[dict(grantee="mallory")])

    def pay():
        id = "t%x" % random.getrandbits(64)
        told[id] = outcome(a.pay(leg("bank-a", "bank-b", 1), id=id, retry=True, expires_at=ahead(50)))
        random.random() < 0.1 and deal(a, b, "d" + id, 1, 600)

    def cheat():
        id, theft, by = "m%x" % random.getrandbits(64), leg("bank-a", "mallory", 1), ahead(3)
        mallory.pay(random.choice([theft, leg("mallory", "bank-b", 1), leg("central-bank", "mallory", 1, kind="KIND_ISSUE")]), expires_at=by)
        mallory.once("instruct", party="mallory", coordinator="bank-b", trade_id=id, legs=[theft], settle_by=by)
        random.random() < 0.5 and mallory.once("cancel-instruction", party="mallory", coordinator="bank-b", trade_id=id)

    def attack():
        """One connection of its own. It has seen more than a member could."""
        sample = random.sample(heard, min(len(heard), 2000))
        known, said = [it for _, it in submissions(sample)], [message for _, way, message in sample if way == "sent" and message[0] not in (SUBMIT, SUBMIT_IF)]
        target = leader(c) if random.random() < 0.8 else random.choice(SEQUENCERS)
        with contextlib.suppress(OSError), tls.wrap_socket(socket.create_connection(c.setting("nodes/%s/node.toml" % target, "listen").split(":"), 2)) as link:
            noise = lambda: random.choice([spoiled(random.choice(said), said), varint(random.randrange(REQUEST_KINDS)) + spoiled(b"", said), random.choice(said)])
            is_noisy = random.random() < 0.7  # Such a connection is soon closed.
            link.sendall(framed(noise() if is_noisy and random.random() < 0.4 else varint(OPEN_OUTBOX) + varint(random.getrandbits(64)))), link.recv(65536)
            for number in range(1, 40):
                it = forged(known)
                it = it if is_noisy else it._replace(parts=sorted(dict(it.parts or [(1, b"")]).items()))
                link.sendall(framed(noise() if is_noisy and random.random() < 0.5 else encoded(number, it))), time.sleep(0.005)
                counts["messages"] += 1
                sent.update(part[-24:] for to, part in it.parts if to in (1, 4) and len(part) > 24)
            time.sleep(0.1)
        counts["connections"] += 1

    with repeating(pay, 2, 0.05), repeating(cheat, 1, 0.05):
        time.sleep(3)
        with repeating(attack, 3):
            for node in None, "leader", "bank-a-1", "mediator-1", "leader", "central-bank", None:
                time.sleep(6)
                must(not (ended := {it: c.log(it)[-300:] for it in honest if c.processes[it].poll() is not None}), "honest nodes ended:", ended)
                if node := leader(c) if node == "leader" else node:
                    c.kill(node), node in MEDIATORS or c.wipe(node), c.start(node)
                    must(c.becomes_ready(node, 60), node, "does not come back:", unready(c))
    must(all(c.becomes_ready(node, 30) for node in honest), unready(c))
    must(until(lambda: set(map(state, a.states().values())) <= {"SETTLED"}, 60), "instructions stay open")
    end = issue(Party(c, "central-bank"), "bank-a", 1)
    balances = {name: c.balance(name, at_least=end) for name in ("bank-a", "bank-b")}
    histories = [party.history()[0] for party in (a, Party(c, "bank-a", 1), b, Party(c, "central-bank"))]
    commits = [[(it["submitter"], it["trade_id"], it["offset"]) for it in history if outcome(it) == "COMMITTED"] for history in histories]
    paid = [[it for it in history if it[1][0] in "td" and it[0] != "mallory" and it[0] != "central-bank"] for history in commits]
    must(histories[0] == histories[1] and paid[0] == paid[2] == paid[3] and all(len({it[:2] for it in each}) == len(each) for each in commits), "honest nodes differ")
    must({id for id, got in told.items() if got == "COMMITTED"} == {id for _, id, _ in paid[0] if id[0] == "t"}, "the answers differ from the history")
    gifts = sum(submitter == "mallory" for submitter, _, _ in commits[2])
    must(balances == {"bank-a": 10**6 - 7 + 1 - len(paid[0]), "bank-b": len(paid[0]) + gifts}, "something moved without consent:", balances, len(paid[0]), gifts)
    must([it[1] for it in commits[3] if it[0] == "mallory" and it not in commits[2]] == ["once"], "the issuer has other commits of the hostile member")
    outcomes = collections.Counter(told.values())
    must(outcomes["COMMITTED"] > 0.9 * len(told) > 100, "honest trades were crowded out:", outcomes)
    # A forgery has reached an honest node if that was sent bytes which no real node had handed in.
    real, got = (b"".join(message for node, way, message in list(heard) if way == wanted and (way == "sent" or node != "mallory")) for wanted in ("sent", "got"))
    counts["spoiled parts that were delivered"] = sum(tail in got for tail in random.sample(sorted(sent), min(len(sent), 2000)) if tail not in real)
    assert counts["spoiled parts that were delivered"] > 20, counts
    return "beside %s, honest trades ended as %s, no honest node ended, and all agreed" % (dict(counts), dict(outcomes))
