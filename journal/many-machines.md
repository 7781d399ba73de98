# Bundles, and the first runs on separate machines

Until now every node had run on one machine, under a driver that was also its supervisor. `fb52c35` added machines and
sites to the consortium's file, a bundle for each machine, and what a driver needs to measure from outside.

## A bundle holds no log

`init` used to found the log in each sequencer's folder, and the advice was to copy that folder to its machine. A copy
kept for rebuilding the machine is then a disk as of the first day. The restart rule survives one such disk. But rebuild
all three, and they agree with each other on an empty ledger, and serve it.

So the first entries go to a folder apart, which only an explicit `found` reads, and a bundle is never written to. With an
empty disk it is a wiped node, which was already tested. I considered a flag on `run` instead, and did not build it: a
flag ends up in the unit file. `found` still cannot tell a ledger whose sequencers are all down from a new one.

The data folder is an ordinary cluster folder whose settings and keys are links into the bundle. So `status`, `audit` and
the pid files work on it as they were, and no key is on the data disk.

## An object store where there is none

The plan was to wrap `s3s-fs`, which the tests use, and sync after it. Reading it ended that. It renames an object into
place without a sync, so a power loss could leave a visible, empty object whatever a wrapper did afterwards. It also walks
the whole bucket for every listing. Four calls on `s3s`, over the synced directory store that nodes already use, came to
about 140 lines, and left room to confine each node to its own folder. I did not measure `s3s-fs`.

## Faults that somebody else injects

Handing them to the driver as they happen needs a channel to it, and a fault's true time is often known only afterwards.
So a replay leaves its pulse, in 100 ms steps of the wall clock, and `impact` joins that with a list of faults later.

## The runs

Small virtual machines, whose traffic goes through tunnels. With no delay added, a round trip took 1.0-2.1 ms and an
append with its sync 1.2-2.2 ms (medians). Their speed varies by a factor of two, and each figure is from one run. The builds
are from a day on which the CPU per trade was being cut, so compare within a table only. Power loss drops unsynced writes.

**Scale 0.1 on 10 machines with 22 cores**, the driver's included. Without faults, p50 was 26.6 ms and p99 54.2 ms.

| fault | sites | longest gap between commits | fundable trades lost |
| --- | --- | --- | --- |
| power, 3 s: the leader | close | 351 ms | 0 |
| a mediator; the object server | close | 34 ms; 35 ms | 0 |
| a machine with six participants | close | 247 ms | 31 |
| all but the driver, role after role | close | 6.3 s | 750 |
| one way, 6 s: a follower hears nothing; the leader is not heard | close | 29 ms; 413 ms | 0 |
| a follower's disk at 50 operations a second | close | 87 ms | 0 |
| a follower's clock an hour ahead; six participants' an hour behind | close | 37 ms; 45 ms | 0 |
| the leader's machine replaced | close | 401 ms | 0 |
| six participants' machine replaced, which took a minute | close | 355 ms | 15,885 |
| the leader's site cut off, 10 s | 20 ms | 431 ms | 624 |
| participants' machine, 6 s: hears nothing; is not heard; paused | 20 ms | 86 ms; 138 ms; 262 ms | 65; 77; 83 |
| all sequencers' disks at 50 operations a second; six participants' at 20 | 20 ms | 302 ms; 58 ms | 0 |
| the object server cut off, 10 s | 20 ms | 51 ms | 0 |
| sequencers' clocks at -1 h, 0 and +1 h, then 8 s without power for all but the mediators | 20 ms | 10.5 s | 1,690 |

"Lost" means that they aborted or were refused. No guarantee broke, and each machine's audit found no leak. On the replaced
machine, the participant whose log I read restored its backup in 5.5 s, and was ready 0.4 s later.

**Full size on 18 machines with 66 cores, for 60 s.** With close sites, p50 was 33.6 ms, p99 75.6 ms and p99.9 904 ms, at 2.16 ms
of CPU a trade. That misses the aim of 50 ms. The tail is one stall of 2 s, while commits went on elsewhere, whose cause I did not find.

## What broke

What is left open here is taken up in [the next entry](what-machines-uncovered.md).

**Between sites, new work waited for old rounds.** At 20 ms, p99 was 269.5 ms, against an aim of 250. A blind trade took 54 ms
longer than a plain one, where one more round should cost 42. The leader kept three entries in flight, a number chosen on one
machine, where it made no difference. I take it that the three leave almost together, and all else waits for the first to return.

| entries in flight | run | p50 | p99 | CPU a trade |
| --- | --- | --- | --- | --- |
| three | scale 0.1, seed 11 | 181.5 ms | 269.5 ms | 2.91 ms |
| more, at least 2 ms apart (`ef18cb6`) | the same | 135.2 ms | 190.5 ms | 4.68 ms |
| more, at least 5 ms apart (`016ba0f`) | full size, with a power loss near its end | 169.4 ms, of those that committed | not known | 2.39 ms |

Every entry wakes its readers, so 2 ms is dear, and it would also set in on one busy machine. I kept 5 ms, which changes nothing
until a round takes 15 ms. That choice is by argument: the last row is not comparable with the others. Before its power loss,
the *longest* wait of most seconds was 240-260 ms, so full size is near the aim, and not shown to meet it.

**After a power loss everywhere, quiet participants are slow to return. Not fixed.** In that last run the gap was 9.3 s, of which 6 s
were planned. The busiest participants were ready within 2 s of their start, having lost a few seconds of unsynced writes. Quiet ones had
lost 20 to 50 s, and took 6 to 18 s, longer for some still, and 21,734 fundable trades were lost. Those read from the archive, eight at a time
for each replica and several requests for each segment, which I suspect but did not measure.

**A wrong clock cuts a node off from the object store. Not fixed.** S3 refuses a request that is signed an hour away from its own time.
Nothing is lost, but a leader with such a clock cannot archive, and once `backlog_bytes` are waiting the ledger would refuse new work.

**A wrong guess in a test.** I first asserted that exactly the fundable trades commit. On a used cluster, holdings add up, and one more did.
