# 5082: a proxy's 404 ended a Java stream

**Who found it.** A model-run test against real third-party software.

**How it showed.** A proxy answered 404 while the node restarted, and the stream ended with `INVALID_PROFILE`.

**The cause.** `grpc-java` reports a bare 404 as `UNIMPLEMENTED`, which the client took for a wrong endpoint.

**The fix.** Only an `UNIMPLEMENTED` that a gRPC server has sent is final.

**Which test shows it.** The script 5082.
