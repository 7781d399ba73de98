#!/usr/bin/env python3
"""docs/measuring.md: a replay reports the processor time that each node has spent. But on a cluster that was running already, it goes on
metering the process that it found at first. A node that is restarted is then charged nothing more, or whatever a stranger with that id spends.
With CONTROL=1 no node is restarted."""
from harness import *


def scenario():
    folder = tempfile.mkdtemp(prefix="repro-")
    options = dict(cwd=folder, env=dict(os.environ, HARBOURLINE_DIR=folder + "/c"), text=True)
    cli = lambda *words: subprocess.check_output([BINARY, *words], stderr=subprocess.DEVNULL, timeout=120, **options)
    pid = lambda: int(open(folder + "/c/nodes/p001/node.pid").read())
    spent_ms = lambda: sum(map(int, open("/proc/%d/stat" % pid()).read().split()[13:15])) * 1000 / os.sysconf("SC_CLK_TCK")
    replay = None
    try:
        open(folder + "/trace.jsonl", "w").write(cli("trace", "peak", "--scale", "0.05", "--seconds", "20"))
        open(folder + "/consortium.toml", "w").write(cli("consortium", "trace.jsonl"))
        cli("init", "consortium.toml"), cli("up")
        with open(folder + "/replay.log", "w") as log:
            replay = subprocess.Popen([BINARY, "replay", "trace.jsonl", "--dir", "results", "--cluster", "c/cluster.toml"], stdout=log, stderr=log, **options)
        assert until(lambda: "the clock starts" in open(folder + "/replay.log").read(), 60)
        if not os.environ.get("CONTROL"):
            os.kill(pid(), signal.SIGKILL), time.sleep(1), cli("up")
        time.sleep(3)
        before = spent_ms()
        time.sleep(10)
        meanwhile = spent_ms() - before
        replay.wait(120)
        report = open(folder + "/results/report.json").read()
        trades = sum(1 for _ in open(folder + "/results/outcomes.jsonl"))
        per_trade = json.loads(re.search(r'"p001": \{\s*"cpu_ms_per_trade": ([^,]+)', report)[1])
        if per_trade is not None and per_trade * trades < meanwhile:
            raise Broken("the report charges p001 %.0f ms for the whole replay, but it spent %.0f ms in ten seconds of that" % (per_trade * trades, meanwhile))
        return "the report charges p001 no less than it was seen to spend"
    finally:
        replay and replay.kill()
        subprocess.run([BINARY, "down"], capture_output=True, **options), shutil.rmtree(folder, ignore_errors=True)


run(scenario)
