# One format version, and who may speak it

> This decision has been partly replaced by [upgrades](upgrades.md).

**The problem.** After an upgrade from `3bd9cca`, a cancelled instruction came back as unmatched, and the sequencers halted without naming a cause.
Postcard has no field names, so another build's bytes often decode, as something else. Bytes that did not decode were taken for damage, and damage is
repaired by deleting it. Only a segment's header had a number, and nobody had ever raised it.

**What was built,** at `0f072ee`: one number for every format, a five-byte mark, and one error. [docs/versions.md](../docs/operate/upgrade.md) has the behaviour.

## The choices

| question | option | verdict |
| --- | --- | --- |
| how many numbers | one for each of seven formats (argued) | The formats share types: a change to `Leg` touches five. Seven numbers would be raised together, or one would be forgotten. |
| | one (built) | Chosen. A change to a link alone will also make stores "another version", which a migration can pass through unchanged. |
| damage or another version | a file `VERSION` in each folder (argued) | A lost file looks like data from before versions, so a damaged disk would halt a node that can now heal itself. |
| | a mark under the checksum that is already there (built) | Chosen. Intact and unmarked means old, and anything else that is wrong means damaged. A store also has the number in a file's name, so that it can be refused unopened. Losing that file costs one read-only opening. |
| links | a greeting after TLS (argued) | It adds a round trip to every failover, and an old peer that ignores it looks like a dead one. |
| | ALPN with one name (argued) | The handshake fails before either end is authenticated or knows the other's number. |
| | ALPN with a versioned name and a plain one (built) | Chosen. It is free when versions agree, and both ends learn both numbers when they do not. A rolling upgrade can offer two names. |
| the log | a version in each message (argued) | A reader that halts on one lets any member halt everybody. One that skips it misses real trades in silence. |
| | a version in each entry, set by the leader (argued) | It is safe from members, but the sequencer cannot read a message, and its own build says nothing of the senders'. |
| | a version in the signed roster (built) | Chosen. It costs a trade nothing, and it is already the form of "version N from offset X". |
| at a mismatch | exit (argued) | `status` could only say `NODE_DOWN`, and systemd would restart it for ever. |
| | stay up, unready (built) | Chosen. |
| catching a change | tracing types with `serde-reflection` (argued) | It needs a hand-kept list of roots, many of them private, and samples for each validated name. |
| | hashing a simulator run (argued) | It changes with every change to the dice, so people would bless it unread. |
| | source text, and a recorded log (built) | Both are kept. Swapping two variants of a private enum failed only the first, and changing a key's prefix only the second. A renamed type fails the first needlessly. |

## With the real older build

A cluster was made and run by `33de29a`, stopped, and started by `0f072ee`. All 3 sequencers and 5 participants named the mismatch, a hash of every data file and
object was the same before and after, and the old build then started the cluster again. A wiped participant named the old backups, and a mediator the old links.

The other way round, the old build ends with `DATA_DIR_MISMATCH` or `WRONG_DATA_DIR`, and the new build starts again afterwards. That takes two oddities. The mark reads as
format or member 65535, and a segment's header repeats its index in the old form. My first guess was that any foreign format number would do. It would not:
the old build drops a segment whose index it cannot match *before* it looks at the format, and then deletes the file. It also opens RocksDB before it refuses, so files change though rows do not.

**Run it again:** `cargo test --workspace -- another_version this_version`. For two real builds, run `init`, `up` and `down` with one, and then `up` with the other.
