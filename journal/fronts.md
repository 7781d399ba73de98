# Fronts

Across sites, a participant now sends through the sequencer that it reads from, and reports through a second one in another site. In one site it sends to the leader, as before.

## The problem

On [separate machines](where-the-time-goes.md) the leader handled 113,000 segments a second at 4,000 trades, and 179,000 at the most. They followed members and wake-ups, and not trades, and its machine was the next to fill.
Every election also made all members dial again, and go round the replicas 0.4 s at a time.

**The roofline.** With five followers and a bundle each millisecond in each direction, members cost the leader at most 10,000 packets a second, however many they are. Its bytes do not change.
Each member still costs it about 20 reports and 10 statuses a second, which are work for its loop and no longer for its kernel.

A study's trial, with no disk and no failover, had cut the leader's packets from 80,000 a second to 24,000, and its cores from 1.75 to 1.46, at 40,000 trades a second and 500 members.
[An earlier relay](sparing-the-leader.md#the-relay) was removed since it needed a setting, cost a hop in one site, and slowed failover. So those were the three things to get right.

## The design

A front is a pipe. The leader makes an ordinary connection of each *tunnel* in a front's *trunk*, and judges its certificate, pass, windows and silence by the code that it had. `sequencer/src/replica/fronts.rs` has the invariant.

| question | chosen | rejected, and why |
| --- | --- | --- |
| When is a follower a front? | When every majority that it is in has a replica 4 ms away, by the probes' least round trips | Always, as the study had it. In one site it is two more wake-ups on each of a trade's legs, and the mediator needs the direct way anyhow |
| What carries it? | A TCP connection of its own, which the simulator models as it does a member's | A third lane of Raft's messages. Those may be lost or overtaken, so the core would have had to do TCP's work |
| Which front? | The one that the member reads from, which *invites* its outbox | A home and a scout for the outbox too. The reader already finds its site, and leaves a replica that limps and a leader that is busy |
| Who vouches for a member's life? | The member, through a second front in another site. That counts for 1.2 s without a report by the first | See below |
| What bounds a trunk? | What the leader has taken in two round trips and 0.1 s, and 512 KiB. Behind that, members' lanes take turns | The socket's buffer. A flood of tiny requests would put half a second of the leader's work ahead of every vote (estimated) |
| How long does a front hold its members without a leader? | 0.7 s. Then they go round as before | For ever. A halted log needs them as witnesses, and a leader that nobody reaches is found out by those whom followers send on |

**Silence** had four other answers, all only argued.

- Grace for the members of a silent front hides a site that is lost with them.
- Grace only while the front's neighbour lives fails where a site has one sequencer.
- A second connection that is dialled on suspicion needs hundreds of handshakes within 0.2 s.
- Reports on the reading connection cost no packet. But reading and sending must then use different replicas, which doubles the members that each failure touches, and the leader's site has only one follower.

## In simulated time

Six replicas, 20 ms between sites, and a member at home at each. A member's own link takes no time here, and its handshakes are free, which flatters the direct way.
The figures are ms from the freezing of replicas until a member has read back what it sent at that moment.

| frozen | member | direct | fronts |
| --- | --- | --- | --- |
| the leader | at another replica | 237 to 240 | 214 to 252 |
| the leader's site | in another site | 681 to 690 | **305 to 333** |
| the leader's site | in that site | 817 | 434 and 828 |
| one far follower | at that one | 381 | 398 |
| a far site | in that site | 383 and 781 | 390 and 789 |

The gain in the second row is the silence of the leader's neighbour, which a member no longer tries on its way round.
A frozen member was known to be silent in another site after 390 to 460 ms, and after 350 to 420 without fronts, of which 20 are the two crossings that only the trunk pays here.
A front with a slow link was left after 0.72 s, and one with a slow disk after 0.62 s. If only its trunk was cut, that took 1.0 s in one direction and 1.3 s in the other.

Without second reports, one dead front silenced its member in only one phase of five, for 50 ms, since the member leaves as soon as it is missed. With both replicas of a site dead it needs them.

## On real processes

`wheel` for 8 s on 32 quiet cores, with the log and the archive in memory. `28047151` has no fronts, and `d1f5083f` has. Each ran three times, alternately. Waits are until all have read the verdict.

| trades/s, members | fronts | leader's cores | its loop, % | thousand packets/s, out + in | p50 and p99 of each run, ms |
| --- | --- | --- | --- | --- | --- |
| 4,000, 150 | no | 0.65 to 0.70 | 32 to 35 | 12.1 + 15.3 | 89, 98 |
| | yes | 0.61 to 0.64 | 34 | 8.7 + 10.5 | 89, 100 |
| 20,000, 150 | no | 1.34 to 1.58 | 42 to 55 | 19 + 25 | 138, 274; 120, 172; 157, 411 |
| | yes | 1.27 to 1.29 | 48 | 9.3 + 9.9 | 121, 176; 122, 187; 122, 181 |
| 30,000, 150 | no | 1.65 to 1.74 | 58 to 61 | 22 + 32 | 1,408, infinite; 135, 207; 127, 174 |
| | yes | 1.48 to 1.58 | 58 to 63 | 10.7 + 10.3 | 129, 178; 132, 185; 131, 186 |
| 20,000, 1,000 | no | 1.77, 1.86 | 58 to 61 | 35.5 + 45 | 128, 183; 125, 201; 1,321, 3,005 |
| | yes | 1.50 | 63 | 9.9 + 10.0 | 125, 186; **1,026, infinite; 651, infinite** |

So the leader's packets no longer follow its members. With 1,000 it takes 1.17 times the processor that it does with 150, but that rests on one run. Its bytes are the same, 114 MB/s out at 20,000 and 171 at 30,000.
Its loop gained nothing, and goes from 48% to 63% with the members. 40,000 a second was not run with fronts, and did not hold without them.

Followers pay for it. On a busy machine at 4,000 a second each took 0.35 to 0.43 of a core, where it had taken 0.24 to 0.28, so the six together took more than before.

## An election under load, with 1,000 members

This has [since been explained](moving-the-lead.md#a-wrong-guess), and neither suspect below was the main cause.

In the three bad runs of the last two rows the lead moved in mid-run, for a reason that was not recorded. Without fronts every trade was final by the end. With them 13% and 17% were not, 1.5 s after the last was due.
We take that for a backlog, and have not proved it. We found no loss elsewhere:

- With 300 members at 2,000 a second and the leader paused for 0.8 s, all 30,000 trades became final.
- In simulated time, with 15,000 submissions a second from one member and a frozen leader, each arrived once and in order, for four placements. A far member's backlog was gone 0.26 s after the election.
  But that election came after 0.4 s in the runs with a fronted far sender, and after about 0.2 s in the others. Fronts carry none of its messages. All had one seed, and we did not find the cause.

Two suspects are untested. A new leader was a front a moment ago, so under a heavy log it sends a sixth or a third of the members away while it is busiest, at four handshakes each.
And the members whose second front it was dial a new one at the same moment. A new leader could keep both for a few seconds.

## What is left at the leader

It still hears each member twice, at about 7 to 13 reports a second by each way, writes each a status, and looks through all sessions every 5 ms. We did not profile which of those is the loop's 15 points.

## Wrong guesses

- **That a window can follow acknowledgements of any size.** A front first put all that its window allowed into one bundle. That was acknowledged as one lump, so the window grew by that much in each round, and
  another member waited 974 ms behind a flood on a trunk of 4 MB/s. Bundles now hold about 64 KiB.
- **That the leader's word shows that a trunk works.** With only the way up cut, statuses went on, and members stayed for 2.9 s. The leader now says nothing to a front that it has not heard for 0.4 s.
- **That the window caused a collapse on a starved machine.** With threads waiting twice as long as they ran, 10,000 trades a second settled a third with fronts and five sixths without. We widened the window's span by 0.1 s,
  and had it follow the probes' latest round trip. Both are sound, but a window of 100 MB did no better, and the direct way collapsed too in the next run.
  At 8,000 a second the median was 620 to 720 ms with any window, and 290 to 520 without fronts. **Where processors are short, each hop costs a wait for one, and fronts make waits longer.**
