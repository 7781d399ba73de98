#!/usr/bin/env python3
"""A sequencer that gets SIGTERM now and then panics on its way out.

Promise (checks/promises/PROMISES.md, F8): "A node that gets `SIGTERM` ends by itself". Here it crashes instead.

What happens: the sequencers are stopped politely and started again, under a little traffic. In about one stop of forty, the log
has "thread 'pool' panicked [...] A Tokio 1.x context was found, but it is being shutdown". The build aborts at a panic, so the
process ends with SIGABRT unless its main thread gets out first. Nothing is lost.

Cause, by reading: `Pool::drop` in crates/sequencer/src/node/pool.rs shuts the pool's runtime down in the background, and `run_node` in
crates/cluster/src/node.rs then shuts down the loop's runtime. A task that the pool is still polling meets a timer that is gone.

CONTROL=1 stops the mediators in place of the sequencers.
"""
from harness import *


def scenario():
    os.environ.pop("RUST_BACKTRACE", None)
    settings = "backup_interval_ms = 500\n[retention]\nsegment_bytes = 65536\nsegment_ms = 500"
    cluster = Cluster({"central-bank": 2, "a": 1, "b": 1, "c": 1}, settings=settings, object_server=True, sequencers=4)
    cluster.up()
    threading.Thread(target=cluster.traffic, args=(100, 2), daemon=True).start()
    threading.excepthook = lambda _: None
    nodes = [node for node in cluster.nodes if node.startswith("mediator" if os.environ.get("CONTROL") else "sequencer")]
    end, stops = time.time() + 100, 0
    while time.time() < end:
        processes = dict(cluster.processes)
        cluster.kill(*nodes, number=signal.SIGTERM)
        stops += len(nodes)
        for node in nodes:
            if "panicked" in cluster.log(node) or processes[node].returncode:
                raise Broken(f"within {stops} polite stops, {node} panicked, and ended with {int(processes[node].returncode)}")
        cluster.up(*nodes)
        time.sleep(random.random() / 2)
    return f"{stops} polite stops were clean"


run(scenario)
