# 12700: the upgrade vouched against a member that had crashed

**Who found it.** An independent test of the new rules of a restart. The first fix of [10500](10500-the-upgrade-halted-if-the-store-stopped-first.md) had caused it.

**How it showed.** The store was stopped first, the sequencers and mediators started the new build on old disks, and the members had been killed just after a payment. Plain `govern upgrade` vouched for that log, and the payment was gone. Format 7 halted the same disks.

**The cause.** The command took the offset on a node's health port for its position. That is where its store ends, which a crash sets back. What it has told is shown only on a link, and the old build has none.

| option | verdict |
| --- | --- |
| Count only a node that has run since before the log's end | Sound, but the health of formats 6 and 7 does not say when a process began |
| Count only a node whose offset is near the log's end | A crash set nodes back by as little as 0.4 s |
| Have `run --previous` show the file `told` | Format 6 has none, and it serves no machine without that option |
| **Give no order that the governors have not asked for** | Chosen. It deletes the code |

**What is left.** Governors who run `vouch-for-log` on old disks get no objection from a member that has crashed and has no link. The manual says so. It costs the operator two commands in the case of 10500.

**Which tests show it.** Its script, which needs the release of format 7. No Rust test has the case.
