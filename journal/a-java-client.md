# A Java client

**The problem.** A stub that is generated from `ledger.proto` makes every call, but each bank would have to get the rules for retries, doubt and twins right by itself.

| choice | options | why |
| --- | --- | --- |
| types | The generated messages, or records of our own. | The messages. A new field, such as `netting`, then needs no line of Java. The client finds the few fields that it fills by their names, so each method is one statement. |
| their names | `LedgerOuterClass.Leg`, or `java_multiple_files`. | The first, since the option would rename the classes of whoever has generated a stub already. |
| retries | gRPC's own policy, or ours. | Ours. gRPC's cannot say whether an earlier try may have taken effect. A stream tracer tells a failed dial from a lost answer. |
| TLS | Netty's BoringSSL, or the JDK's. | The JDK's. With the other, no profile works after a rotation, whose certificate has an Ed25519 key. |
| `Exchange` | A future for each call, or a list in and a list out. | The list. It needs no thread, and keeps one doubt for each call. |

The tests run on a real cluster, and an interceptor loses or alters real answers. Two of them kill a twin with trades in flight, and require that 400 trades settle once each and come once each on the stream.
Seven faults were put in together, and nine tests failed, at least one for each: no doubt, a refusal passed on too early, a repeat with a new deadline, a stream that starts over, the other TLS, a stale read, and a stream that ends with its token.
The test of netted trades found a real fault: `coordinate` with a span waited for the outcome, because the client decided that before it had filled in the settle-by time.

The tests do not cover a stream that meets a twin which has pruned its history, or a node that is cut off from the log.
