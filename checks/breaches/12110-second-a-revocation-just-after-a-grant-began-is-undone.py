#!/usr/bin/env python3
"""docs/integrate/api.md: "A grant never undoes a change that its caller had not seen."

As 12110, but the desk revokes and holds 0.1 s after the job's calls have begun. With CONTROL=1 those get through first.

Cause: the libraries allow 0.5 s for an answer's way back when they work out the offset at which a call began."""
from harness import run
from late_job import changes_beside_a_waiting_job

run(lambda: changes_beside_a_waiting_job(after_s=0.1))
