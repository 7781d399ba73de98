# Even counts of replicas, and the prefix rule

**The problem.** With three or five replicas, one machine that runs on from a snapshot unseen can lose a commit ([135](bugs/135-a-snapshot-that-no-witness-contradicts.md)).
Two majorities of an odd count may share only that machine. Two majorities of four or six share two replicas, so the other one remembers.

That is not enough by itself. A leader that is put back stamps new entries under the ids of those that it has forgotten, so its term has two branches. Raft compares two logs of one
term by length, and the longer branch need not be the committed one. The model finds that within three entries. A new storm puts a machine back at once, often a leader amid a burst of entries, and shows it on the cores.

## The options

`crates/models/src/prefix.rs` has each of these as a weakening. It checks that no commit is lost, and that from every state the greatest log can win without the machine that was put back.
That machine usually ends with `LOG_FORKED`, so an election cannot count on it. It has to be the greatest log, because a replica that has restarted takes that as its floor.

| rule | safe | live | on the cores, of 300 seeds of the storm |
| --- | --- | --- | --- |
| Raft's own, by length | no | yes | 6 fail, as a replica that was never put back ends with `LOG_FORKED` |
| A vote counts only if the voter's log is a prefix of the candidate's | yes | no | 9 fail |
| A diverging vote also counts once the other branch is ruled out | yes | no | 6 fail |
| The same, and a replica drops its branch for any one rival | no | | not tried |
| **The same, and a replica drops a branch that is ruled out** | **yes** | **yes** | **none** |

The second row was the plan, and it halts after a single fault. Of four, the old leader is gone and one follower has the other branch, so nobody has three votes.

The way out is that a second branch *proves* who was put back: the leader of that term, whom each stamp names. So every other replica remembers. A branch is **ruled out** if those who lack it
make a majority together with that leader. The others are an odd number, so one of two branches always is. If the longer one is, then Raft's voters and the floors still bar the shorter,
so its holder must cut its log back. It learns of that from the ends that replicas already gossip ten times a second, and keeps a copy in an `overwritten-` file.

Letting a voter vote for a shorter branch was considered instead of the cut. It would have needed a second change, to the floors. For odd counts the rule is off. Both branches may be
committed there, so it would add halts and could not promise anything.

| replicas | entries, terms | states | result |
| --- | --- | --- | --- |
| 4 | 3, 2 | 133,434 | holds |
| 4 | 4, 1 | 81,935 | holds |
| 4 | 4, 2 | 1,170,585 | holds |
| 6 | 3, 1 | 172,941 | holds |
| 6 | 4, 1 | 1,509,154 | holds |
| 3 and 5 | 3, 1 | | a commit is lost |

The model's first form took snapshots explicitly, and needed 661,237 states for three entries. Since an append may arrive however late, a follower that forgets everything covers every snapshot of a follower.
An election is one step in it. Leases, pre-votes and Raft's own snapshots are not modelled.

## Three more places that went by ids alone

Reading the messages against the model's assumptions found these. Each has a test that failed without its fix.

- **An acknowledgement named only an index (bug 1010).** A late one, for an entry that the leader had forgotten, committed the new entry at that index, which no follower had. It now carries the hash.
- **A heartbeat's commit named only an index (bug 1011).** A follower that was put back to a deposed leader's tail took that tail for committed. It now carries the id and the hash, and the follower goes through the restart rule.
- **Raft repeats a vote for the same candidate (bug 1012).** A candidate that was put back could win one term twice, with two logs. With an even count, no vote is repeated.

## What the sweeps found

The rule passed its model and the storm's first 36 seeds. Of the next 3,000, seven failed, for three causes that the model cannot see. Each now has a test that failed without its fix.

- **A candidate that could not win starved one that could (bug 1013), in four seeds.** The rule first left pre-votes alone, on the wrong guess that a barred candidate would soon drop its branch. One that is merely
  short of the longest log never does. Its timeout came first, and each of its terms set the others' clocks back. Pre-votes now go by the rule too.
- **A follower joined two branches into one log (bug 1014), in two seeds.** It compared an append only with entries that it had handed to its disk, and not with those of the same turn. Such a log was
  elected, and every replica that applied it ended with `LOG_FORKED`. Any count of replicas had this fault.
- **A follower took an entry that it had just overwritten for a fork (bug 1015), in one seed.** The cause was the same, the other way round.

After that, 6,000 seeds lost nothing. In one, `FIRST_UNSEEN=1203346`, the log waits for a witness, as it must: three of four went through the restart rule while the store and a participant were away.
With four and six, some 1,900 seeds of the other storms passed before these three fixes, and 4,000 seeds of the simulator passed, most of them after.

The first two attempts at a test of bug 1010 passed without its fix. The first asserted the wrong thing, and the second delayed the acknowledgements on the network, where putting a machine back loses them.

## What else assumed an odd count

- "Two of every majority" was a majority and one more. It is the largest minority and two more, which is a bare majority of an even count. So those need no witness after a pause or a step of a clock.
- Exactly half of the clocks counted as most, when making up lost time.
- The fail-slow detector held a replica against the middle one of the others. Of three others that is the median, where of two or four it is the upper one. Under random stalls on all machines, a leader of four gave
  up the lead with no stall over 90 ms. It is now held against the slowest of a majority without it, as with odd counts.
- A round halted with `LOG_LOST` if the longest log ended earlier in time than half of the others. Two branches of one epoch look like that, so an even count leaves those to the prefix rule.
- Only one of five could be retired. Four survive two lost disks as five do, so now any count above three may.
- The followers' shortcut needs a majority of two, so it stays closed above three. A reader at a follower of four hears of a commit from the leader, as with five.

## What is left

A leader that is put back twice in one term can make three branches, of which none is ruled out. Nothing is lost then, but no leader is elected until an operator empties a disk. A later trial [did not bear that out](bugs/2040-three-branches-of-one-term.md).
The restart rule's model holds for four replicas. With one of four retired, its search did not end in two minutes, and it has no room for six, so only the storms and the simulator cover those.
Two machines that are put back together, or one while another replica is being refilled, are beyond what four or six promise.

## The signs of a snapshot

A bare majority of three or five needs a witness after these signs. The others are heeded with any count.

- Two replicas are out of touch if one may lack a commit that is 0.6 s old, and has since then lost its connection from the other or not heard it for 0.6 s. The loss of a leader does not cause that.
- An election by two such replicas takes one voter more than a majority, or [a witness that vouches](../docs/operate/recovery.md#who-vouches-for-a-log): every participant's nodes, or the object store and a second's wait for members.
  No replica campaigns if one of those shows a commit that its log lacks. A store that comes back ends such a halt only if it was there until 3 s before.
- A replica whose wall clock steps ahead by 50 ms, or that finds a peer's 0.3 s further on than it can be, may have been suspended or put back. It is out of touch at once, and the store cannot vouch for its election. Have the sequencers' clocks slewed, and not stepped.
- A replica whose whole process has not run for a second may have been put back with clocks that went on. Until it has caught up with a leader again, the store cannot vouch for its election either. A slow link, disk or election is no pause, and nor is a stall of one thread.
- If most replicas' clocks jump ahead by 50 ms or more, the witnesses are given up to two seconds to object, since all may have been put back. If all have been paused, the store is given one.
- A replica that finds a peer's clock to have jumped during the restart rule asks all the others again.
- A leader that has not heard a majority for 0.6 s steps down, even if it was itself paused.
- A follower that has started, or has not heard its leader for 0.6 s, takes nothing from it until enough other followers have shown that the leader has forgotten nothing. Failing that, there is an election.
- A leader that has stamped anything after it was put back ends with `LOG_FORKED`. Start it on an empty directory.
- If sequencers have restarted since the snapshot, one may end with `SEQUENCER_REPLACED`. Start it again.

Without the counter, three or five replicas can still lose a commit if the clocks show nothing: if the machine is put back within 0.6 s of its snapshot and its clocks go on, or within a second and the store has no later note,
or its clocks go back and the other's have stood still for just as long. No rule can tell that from a failover, so it is a limit of an odd count.
