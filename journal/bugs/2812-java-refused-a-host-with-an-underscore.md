# 2812: Java refused a host with an underscore

**Found by** an independent, model-run test of `85bf3a9d` that began from public bug reports.

**How it showed.** A profile with `bank_a:PORT` was said not to be HOST:PORT.

**Cause.** `java.net.URI` takes no such name for a host, and gRPC's own resolver relies on it.

**Fix.** `AnyHost` resolves such names, afresh whenever gRPC asks.

**Test.** `hostMayHaveUnderscore` failed before, and passes. The tester's script holds.

**Cost.** Such a host is dialled directly, and not through the JVM's proxy.
