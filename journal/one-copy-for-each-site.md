# Six sequencers at the cost of three

**The problem.** Six replicas survive a site and one more fault, but cost more than three in two ways. A follower of three commits once it and its leader have synced, while one of six waited a round trip
to be told. And the leader sent five copies of the log, four of them between sites.

## The shortcut

| option | verdict |
| --- | --- |
| The leader says what it and its own site have synced | Argued. It needs to know the sites, and fails once the leader's neighbour is down |
| **Every replica tells the other followers what it has synced** | Chosen. It is Paxos's acceptors telling the learners, and needs no layout |

A follower commits what a majority has synced, if the leader and itself are among them. The leader must be, so that a head still need cover only what the leader has synced. Each word carries the log's digest,
since a leader that was put back may have made two entries with one id. The cost is four more small messages for each sync of a follower of six. The leader no longer broadcasts its commits.

## The relay

| option | verdict |
| --- | --- |
| A follower feeds its neighbour from its own log | Argued. The neighbour would follow a replica that does not lead, and every rule about passes, runs and lapses would need a second form |
| **The leader folds its append for the neighbour into the one for the follower** | Chosen. The neighbour gets the leader's own message, so the relay is only a part of the network |
| Sites from the nodes' files | Argued. Ledgers that are upgraded or grown would need new files |
| **Sites from the round trips that the replicas measure anyway** | Chosen |

If a relayed entry is not acknowledged within 100 ms and two round trips, the leader sends directly for 5 s. Raft answers a heartbeat with an empty append, which would overtake the relayed entries and be rejected, so those are dropped meanwhile.
That rule turned relays off at saturation, and [has been replaced](the-log-at-twice-the-target.md).

## What was checked

On the cores in simulated time, with 20 ms each way between three sites, a far site's readers have a submission in under 35 ms, where the leader's word would take 60. Two copies of the log cross between sites, and not four.
When both relays freeze, or drop large messages, the log goes on within half a second under the same leader. The tests are in `sequencer/src/tests/sites.rs`. Neither change has been timed on real processes.
