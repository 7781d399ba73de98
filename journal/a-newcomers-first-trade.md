# A newcomer's first trade

**A test cuts the commands out of the README and runs them: by command line, by `curl` and by Python (`6e06461`). The Python client has no
dependencies, so there is no step to get wrong.**

## The problem

The way from a fresh clone to one's own settled trade must have no step missing or wrong. Nothing ran the README, so nothing would have said.

## The README

The test gives its `sh` blocks to one `bash -eu`, in a folder that looks like a clone, and checks that the seller ends with the price of all three
trades. It departs from them in two ways. It skips the build, since a second `cargo build` would replace the binary under other tests. And its copy
of the example consortium has a loopback address of its own and a longer timeout.

Writing the `curl` section showed two things that a script would never have noticed. The address, certificate and token were in a TOML file, so
`harbourline env` now prints them. And an instruction expires after 30 s by default, which is less than a person takes to read the next line, so
the README gives a settle-by time. Run by hand, its stream began with the party's whole history on one line. It now starts from the present.

## The client

| option | |
| --- | --- |
| generated gRPC stubs | needs `grpcio` and a build step, and has no rules for retrying, which are the hard part |
| generated from `/openapi.json` | the same, with other packages |
| by hand, on the standard library | chosen, without building the others. A test compares its fields and enums with the node's `/openapi.json`, and caught a new value within minutes |

It opens a connection for each call, so it has no pool, no lock and no `close`. That made a call 8 ms on a busy machine, against a test build: enough
for a back office, and whoever needs thousands a second has the Rust library. It cannot seal.

When its patience ends it raises `UNAVAILABLE`, whatever the last answer was. `OVERLOADED` would say that the trade did not go out, and an earlier send
may have.

Once, by hand, twelve threads paid through it for 45 s while we killed the payer's node twice, paused it for 12 s, and killed the payee's node, a replica
of the issuer's and a sequencer replica. All 4,080 payments committed, three followers each saw every one exactly once, and the balance agreed.

It passed `mypy --strict` and `ruff`, run by hand. `scripts/test` runs its tests against a real cluster, but not those two, which would need installing.

## The Rust example

`cargo run` from inside a test would compile the dependencies again with other features: 66 s here. So the test includes the example as a module, and
only its two-line `main` was tried by hand alone.
