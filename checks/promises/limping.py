"""Episodes in which a node is stopped politely, is slow or stutters. None of them excuses a timeout in rule C10."""

import signal
import threading
import time

from world import MEDIATORS, NODES, REPLICAS, SEQUENCERS

LINK_DELAY_MS, STOPPED_S, RUNNING_S = 60, 0.08, 0.02
CALM_S = 5  # docs/recovery.md: nothing moves because a site has always been far off.


def stop(f, node):
    """`SIGTERM`, as an operator sends it. The node must end by itself."""
    process = f.cluster.processes.pop(node)
    process.terminate()
    f.did("polite stop", [node], lambda: f.start(node))
    f.expects("F8", f"{node} ends after SIGTERM", lambda: process.poll() is not None)
    process.kill()
    process.wait()


def _slow_links(f, node):
    def delay(ms):
        for other in NODES:
            f.cluster.relays.delay(node, other, ms)
            f.cluster.relays.delay(other, node, ms)

    delay(LINK_DELAY_MS)
    f.did("slow link", [node], lambda: delay(0))


def _stutter(f, *nodes):
    over = threading.Event()

    def stutter():
        while not over.wait(RUNNING_S):
            for node in nodes:
                f.cluster.signal(node, signal.SIGSTOP)
            time.sleep(STOPPED_S)
            for node in nodes:
                f.cluster.signal(node, signal.SIGCONT)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    f.did("stutter", nodes, lambda: (over.set(), thread.join()))


def _another_leads(f, node):
    return lambda: any((f.cluster.health(other) or {}).get("leader") for other in SEQUENCERS if other != node)


def _limps(f, place, strike):
    """`place` is 0 for the leader."""
    time.sleep(CALM_S)
    node = f.roles()[place]
    strike(f, node)
    f.expects("F9", f"{node} raises SEQUENCER_SLOW", f.alarmed(node, "SEQUENCER_SLOW"))
    f.expects("F9", f"another replica than {node} leads", _another_leads(f, node))
    f.goes_on(4)
    f.undo.pop()()
    f.expects("F9", f"{node} clears its alarm", lambda: not f.alarmed(node, "SEQUENCER_SLOW")())


def each_leader_in_turn_is_stopped_politely(f):
    for _ in SEQUENCERS:
        stop(f, leader := f.roles()[0])
        f.expects("F8", f"another replica than {leader} leads", _another_leads(f, leader))
        f.goes_on()
        f.recover()


def a_mediator_and_a_cash_replica_are_stopped_politely(f):
    for node in (f.rng.choice(MEDIATORS), f.rng.choice(REPLICAS["central"])):
        stop(f, node)
    f.goes_on()


def a_mediator_and_a_cash_replica_stutter(f):
    _stutter(f, f.rng.choice(MEDIATORS), f.rng.choice(REPLICAS["central"]))
    f.goes_on(5)


def leader_has_a_slow_link(f):
    _limps(f, 0, _slow_links)


def follower_has_a_slow_link(f):
    _limps(f, 1, _slow_links)


def leader_stutters(f):
    _limps(f, 0, _stutter)


EPISODES = [
    each_leader_in_turn_is_stopped_politely,
    a_mediator_and_a_cash_replica_are_stopped_politely,
    a_mediator_and_a_cash_replica_stutter,
    leader_has_a_slow_link,
    follower_has_a_slow_link,
]
# This comes long after the other slow leader, since a new leader that is slow too may keep the lead.
LATE_EPISODES = [leader_stutters]
