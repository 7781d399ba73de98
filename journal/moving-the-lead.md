# Moving the lead seldom, and cheaply

## The problem

On 23 machines that lost 10 to 30% of their time to their hosts, at 6,000 trades a second, replicas raised `SEQUENCER_SLOW` 21 times in the 280 s before the first fault. Two were leaders, whose syncs took 34 ms against 11, and 43 against 10.
A test on one machine lost its leader for "a round trip is late by 116 ms, against 35 ms".

**The followers' alarms cost more than the leaders'.** Four stalls of 1 to 3 s began in the second in which a front in the counterparty's site raised one. It sent its members to the next replica by number, which is in another site.
In the one that we traced, the counterparty then kept about 170 trades in flight for 2 s, which at the longer way was a third of the load.

The opposite fault was there too. Under a heavy log every margin was 100 ms, so a follower that was frozen for 50 ms of each 100 was never found, and doubled the median.

## Seldom

| rule | was | is | why |
| --- | --- | --- | --- |
| slow rounds of 100 ms | 6 of 8 | 11 of 13, and one more for a link | It is the longest that the tests of a real limp allow, which give it 1.2 s |
| a link that fills | later in each of three rounds | and even the promptest probes of each round have met the queue | A link that stalls for 0.3 s is later in each of three rounds too. CoDel tells a standing queue from a burst in the same way |
| the margin | 10 ms, and up to 100 under a heavy log | and a round trip to a majority | A move costs several |
| a follower's margin | the same | 30 ms at most | It is held against followers that have the same load |

In simulated time, 40 bursts of 0.3 to 0.8 s, which the test may overrun by 0.12, now move nothing. With 10 of 12 that test failed, and was eased to 0.7 s.
It is now as it was first written: a burst also makes the rounds at its ends slow, and the peers' reports of a link one more, so the rule allows for those. A leader that limps between sites is still left within 2 s.
We did not replay the machines' alarms against the new rules, since their logs have only each alarm's last round.

Two options were only argued. Waiting until the harm adds up to a move's cost, as in the ski-rental problem, would keep a mild limp for longer than 2 s. Longer patience after each move would do the same to the second leader.

## Cheaply

**The roofline.** The successor must be invited, be elected, and commit its election's entry before it stamps. That is five crossings between sites. A member's outbox then waits for its welcome, which is two more.
One round trip is out of reach for an ordinary election: it would need stamps before that entry is committed, on which the [rules for old disks](prefix-rule.md) rest.

| step | crossings before | now |
| --- | --- | --- |
| the successor has the whole log, and is invited | 3 | 1. It is invited at once, and campaigns when it has synced the entry that the invitation names |
| it is elected, and the fronts hear of it | 3 | 3 |
| a front's trunk is open | 5 | 1. Each replica keeps a spare trunk to every other |
| the welcome, and the submissions | 2 | 2 |
| the first lease, beside the trunk | 2 more than the election's entry | none. It is asked for with that entry |

In simulated time with 10 ms a crossing, the longest wait of a member rose by 100 to 132 ms, and now rises by 62 to 75. These were not timed by themselves:

- A front's window outlasts its trunk. It began again at 512 KiB, just when it had a backlog.
- A follower that answered a new leader later than the majority got the narrow window of one that is far behind.
- A new leader keeps its readers for 2 s, and then sends 24 away in each quarter of a second. Each costs four handshakes. It also stays the second front of those that had it as one.
- A leader sends its readers to no other site, and a replica that limps sends its own to its neighbour.
- A reader goes back to its home only if that replica's head is within 100 ms of its own position. It used to move once the replica had passed the point at which the scout had come, and then read nothing for 0.6 s.

## On real processes

`wheel` at 20,000 trades a second on 32 quiet cores, with one run of each. The figures are the worst p99 of any second in ms, and how many seconds had one over 250.
The later build also lacks [the first of the stalls](the-log-at-twice-the-target.md#the-stalls) and the readers' rests, and those explain most of the gain with 1,000 members. It did not yet have the last rule above.

| fault | members | before | after |
| --- | --- | --- | --- |
| the leader hands over, and starts again 2 s later | 150 | 247; none | 228; none |
| | 1,000 | infinite; all 8 | 244; none |
| the leader's site is lost for 8 s | 1,000 | 1,203; 5 of those 8 | 814; 2 |
| it comes back | 1,000 | infinite; 10 of 12 | 737; 2 |
| the leader's neighbour is frozen for half of the time, for 4 s | 150 | 312; all 4 | 312; 2 |
| a far relay is | 150 | 363; all 4 | 423; 3 |

The host held processors back during the earlier build's last four rows. `wheel`'s members outlive their site, and need two silences of 0.4 s to leave it.

## On machines again

Twenty-three other machines ran `ef0ec919` for about four minutes, offered 8,000 to 20,000 trades a second, while their hosts took up to 67% of single ones. Replicas raised five alarms, for 99 to 347 ms.
The lead moved once, from a machine that lost 31% to one that lost 6%. The machines and the load differ from the first run's, so that compares only roughly with its 21.

## Not built

The members of a front that dies still go first to the next replica by number, which may be in another site. They [now come back](bugs/9802-a-dead-fronts-members-left-their-site.md) to its neighbour.

## A wrong guess

We took the seconds that 1,000 members needed after an election for a storm of handshakes. The followers' loops were [standing still](the-log-at-twice-the-target.md#the-stalls), with or without an election, and those stalls were what moved the lead.
