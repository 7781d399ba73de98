#!/usr/bin/env python3
"""docs/integrate/api.md: "A grant never undoes a change that its caller had not seen. It fails with `ID_CONFLICT` if its mandate has been
changed or revoked after `as_of`. ... The libraries otherwise give the start of their call." docs/integrate/dates.md says so of a release.

A bank's job renews a mandate with the Python library, and releases a held sale, while its line to the node is down for a few seconds. The
calls keep trying. Meanwhile the bank's desk revokes that mandate and holds that sale, and both are confirmed. When the line is back, the
job's calls undo both. The grantee takes the bank's cash, and the sale settles. The line may be down for the library's whole patience, which
is two minutes, and a token's quota that keeps the job waiting does the same.

Cause: `as_of` is not the start of the call. It is the offset at which the first `GetOffset` succeeds, after any number of retries
(`_offset_before_change` in client.py). Java's `Ties.offsetBeforeChange` retries alike, and so does Rust's across replicas and a slow dial.
An opening of an account takes the same path, over a freeze.

With CONTROL=1 the job's calls get through before the desk's. This case is fixed."""
from harness import run
from late_job import changes_beside_a_waiting_job

run(lambda: changes_beside_a_waiting_job(after_s=3))
