# 11000: a proxy's passing `UNIMPLEMENTED` ended the gateway and the feed

**Who found it.** An independent, model-run test with a real proxy.

**How it showed.** nginx said `UNIMPLEMENTED` for the seconds in which the node restarted. The gateway ended for good with `INVALID_PROFILE`.

**The cause.** The Rust library took every `UNIMPLEMENTED` without a problem for a wrong profile. The fix of 5082 had covered only a bare 404 in Java.

**The fix.** In both libraries it is now `UNAVAILABLE`. The endpoint has shown the member's own certificate by then, so the profile is not what is wrong.
To make it final only for a client that has never had an answer was the other option. A gateway that starts during the outage would still have ended.

**Which tests show it.** `a_proxy_that_lacks_a_route_is_waited_out` in `client/src/problems.rs`, and the script 11000. Java's change has no test of its own.

**What it cost.** A call that a node of an earlier release lacks altogether is tried until its timeout. The message names that cause too.
