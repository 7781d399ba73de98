# JSON from the definition

**The HTTP API has no handlers. A gateway reads the compiled definition, and turns each request into a call of the node's own
gRPC service. A node that gets no JSON holds about 160 KiB more for it, and the first request adds 600 KiB.**

## The problem

`curl` had to be able to instruct a trade and follow it. Meanwhile instructions, receipts and reconciliation were each adding
calls, and a second set of handlers would have been a second place to check tokens, and to forget to. Up to a thousand
participants share the machines, and nearly none of them will ever get a JSON request.

## Options

We built only the last. The others were weighed, and not measured.

| | why not, or why |
| --- | --- |
| handlers by hand, with `utoipa` | every call, type and comment twice |
| a separate proxy | another process for each participant, and another that sees its legs |
| paths as `google.api.http` options | each new call must remember one, and Google's definitions come into `proto/` |
| transcoding with `prost-reflect`, paths from the calls' names (`b162600`) | nothing to keep in step |

Six calls arrived in the next quarter of an hour. They were served, and in `/openapi.json`, with no line about any of them in the gateway.
One test walks every path in that document, with no token and with another node's. The document passed `openapi-spec-validator`, run once by hand.

- **The token comes before the body**, [as in gRPC](tokens-that-name-many-parties.md), though the gateway knows nothing of tokens. It
  hands the service a body that reads and converts the JSON only when the service asks for it.
- **64-bit numbers are written as strings.** An offset would fit a double, but an amount need not, and a parser rounds in silence.
- **A stream is lines of JSON.** A browser's `EventSource` cannot send a token in a header, so server-sent events would gain nothing.
  The status waits up to a second for the first line, so that a stream which fails at once does so with a status.
- **One port.** `tonic`'s TLS offers only HTTP/2, and Python's standard library speaks only HTTP/1.1, so the node now accepts TLS itself.

## Figures

Test builds, on a machine with a load of 40 on 32 cores. Three runs each, but two of the benchmark (`--scale 0.05`, ten seconds).

| | before (`4c51ed4`) | with the gateway (`b162600`) |
| --- | --- | --- |
| an idle participant's anonymous memory | 5,340 to 5,372 KiB | 5,516 to 5,536 KiB |
| the same, after one JSON request | | 6,108 to 6,160 KiB |
| the API thread's CPU for a gRPC `GetOffset`, one at a time | 72 to 102 µs | 68 to 139 µs |
| the same, as JSON | | 61 to 95 µs |
| participants' CPU for a trade | 3.7 and 4.2 ms | 3.5 and 3.9 ms |

The CPU figures say only that any difference is less than this machine's noise. A gRPC call is routed by its service's name, and
meets none of the gateway's code. Parsing the definition at start-up would have cost a thousand nodes up to 600 MB.

## What we got wrong

**We answered before the caller had finished sending**, whenever a call was refused without its body being read. That is allowed, but it resets the
stream, and `curl` then often reports the reset and not the answer. A test that had passed several times showed it once. Of 400 POSTs without a
token over HTTP/2, 7 lost their 401 with a tiny body, and 167 with one of 200 KB. Over HTTP/1.1 it was 0 and 12. The gateway now discards the rest of
a body first, for up to 8 MiB and five seconds, and none of the 1,600 is lost (`db44b1e`).

The parser's own errors quote the value at fault, which can be a memo, so we report only the field's path. We assumed that an unknown
field has one. It does not, and a misspelt `expires_at` was answered with "not a JSON object" until a test said so.

HTTP statuses were first a table of codes. Within minutes `UNKNOWN_INSTRUCTION` had fallen through it to 422. They now follow from
the gRPC status (`53cf1d8`).

## Lesser rules

A number is read exactly: `70.00` and `7e1` are 70, and one that is not whole is an error. A field that is given twice is an error, also if one of the two is in camel case, as in `trade_id` and `tradeId`.

Over HTTP, a retry can help after 429, 500 and 503, and after no other status.
