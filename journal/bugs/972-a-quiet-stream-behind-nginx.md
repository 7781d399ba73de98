# Bug 972: behind nginx, a quiet stream gave neither updates nor an error

nginx passes an answer on only when a buffer of 4 KiB is full. A quiet party's heartbeats take about a minute to fill one, and the Python client dials again after 10 s of silence, so it never saw a line.

A stream now has `X-Accel-Buffering: no`. Padding each heartbeat to fill a buffer would serve any proxy, but no size is right for all of them, and every client would pay for it.

Other proxies can still buffer. Python's `follow` promises to outlast any outage, so it must not raise. It logs one warning for each spell in which its streams fail before their first line.

The test runs a real nginx. With the usual buffers it would pass without the fix, once the heartbeats had filled one, so it gives nginx larger ones.
