# Many clusters on one machine

The demo, the benchmark and every test on real processes start a whole cluster, often several at once, and then kill
and restart its nodes. If that is unreliable, every fault test is too. Figures are from a shared 32-core machine with a
load average of 60 to 116, in the test profile. The code came in `b160a48`, `709dc70` and `d26a389`.

## Ports

A node's address goes into the others' files before any of them starts, and must still be free when it restarts.

| option | result |
| --- | --- |
| bind port 0, note the port, close it | 8 test clusters of 18 ports that had all chosen before any had bound: a shared port in **227 of 500** trials. Two clusters of 308 ports: **500 of 500**. Outgoing connections draw on the same range |
| hold the sockets and pass them down | not tried: `up` exits, and a dead node's port would still accept connections |
| **a random address in 127.0.0.0/8 for each cluster, ports from 10,000** | chosen. Two clusters meet about once in 16 million, and the kernel never hands out these ports |

We chose first and measured the rejected option afterwards. Outside Linux only 127.0.0.1 exists, and a cluster falls back
to a random first port. That path has never been run.

## Which process is a node?

A pid in a file names a stranger after a crash or a reboot, and checking its command line needs `/proc` and races. So
a node holds a POSIX lock on `node.pid`, and `down` asks the kernel who holds it (`F_GETLK`). The same lock stops a second
copy of a mediator, which has no data directory to lock. It finds a node that was started by hand, too.

The number in the file has one use. If two clusters share ports, the first one's node answers the second one's health
probe with "ready" in the moment before the second's node fails. A node therefore writes its pid only once it has its
health port, and nothing is probed until then.

## No node outlives its owner

| option | why not |
| --- | --- |
| kill them in `Drop` | kept, but it does not run when the owner is killed |
| each node watches a pipe from its owner | a paused node reads nothing, and fault tests pause nodes |
| `PR_SET_PDEATHSIG` between fork and exec | needs `unsafe`, which the workspace forbids |
| **the node asks for `PR_SET_PDEATHSIG` itself, then checks that its parent is still the owner** | chosen |

The signal comes when the parent *thread* ends, and an idle thread of Tokio's blocking pool does. So one thread that
lives as long as the supervisor starts every node. A test pauses a node and kills the demo with SIGKILL.

## A thousand participants

With 4,000 parties and 2,500 instruments, one run each:

| | time |
| --- | --- |
| `init`: 13,035 files, each synced | 4.7 s, of which 2.9 s of CPU |
| `up`, until all 1,005 are ready | 27 s |
| `status` | 0.5 s |
| `down` | 0.5 s |

An idle participant had 7 threads and 36 MB of its own memory, more than we expected. In a cluster of ten it has 21 MB, and
18 MB of that is huge pages, which the allocator asks for. With `MIMALLOC_ALLOW_THP=0` it has 4 MB. We had not measured
what huge pages gain under load, so the default stood, until [a profile showed what they cost](cpu-per-trade.md).

## One build of RocksDB

`scripts/demo` builds in the tests' profile, which is optimised, and not in the release profile. On a fresh clone, the demo,
then clippy, then all the tests ran RocksDB's build script once between them.
