"""stalls.py: prints a line whenever one of this machine's processors has stood still, as under a busy host."""

import contextlib
import json
import os
import threading
import time

NAP_S = 0.01
LEAST_STALL_S = 0.02


def watch(processor: int) -> None:
    os.sched_setaffinity(0, {processor})
    # With root, no node can keep this thread waiting, so only the machine can.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        due = time.monotonic() + NAP_S
        time.sleep(NAP_S)
        if (late := time.monotonic() - due) >= LEAST_STALL_S:
            os.write(1, (json.dumps({"from": round(time.time() - late, 3), "ms": round(late * 1000)}) + "\n").encode())


if __name__ == "__main__":
    for number in os.sched_getaffinity(0):
        threading.Thread(target=watch, args=[number]).start()
