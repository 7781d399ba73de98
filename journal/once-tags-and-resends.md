# Once-tags, and resends

"One trade id, one outcome" rests on a promise of the sequencer's: the log never holds two submissions with one sender
and tag within ten seconds. It also drops the second mediator's copy of each verdict. It has to be exact across leaders,
restarts and wiped disks.

## Where the tags are kept (`7fccd89`)

They are a function of the log, so nothing more is replicated. A new leader stamps nothing until it has applied its
whole log, which costs one round at an election, and then checks the committed tags and its own proposals. A loser is
reported settled only when the entry that passed it over commits, for until then the winner might yet be lost.

The difficulty is a replica that no longer has the last ten seconds of the log. By arithmetic, not by trial:

| option | against it |
| --- | --- |
| keep ten seconds of log in memory | 150 MB at peak and 1.5 GB at ten times that, and a flood sets the size |
| write the live tags whenever a segment is dropped | 1 MB for each 8 MB segment, more with load, and a full disk could never free space |
| after a restart, hold tagged submissions for ten seconds | every verdict waits, so every trade in that time aborts |
| **keep a segment on disk until it is ten seconds old, and put the tags in snapshots** | the disk holds ten seconds of log whatever its setting, and a start reads it all |

Leaving the tags out of snapshots, or discarding segments early, each fails three tests.

## Resends

I built the link as "at least once", with acknowledgements riding on the 75 ms heartbeat to save a write for each
submission. The first failover test read back `before, frozen, one down, before, frozen, one down, two down`: what
had been committed but not yet acknowledged was sequenced again. That was within the contract, and the test could have
been taught to allow it. But at peak it is some 300 repeated trades at each failover, and a replay of "grant, revoke"
asks every reader to be careful. So the system changed and the test did not.

An automatic tag on everything would have meant 300,000 live tags at peak. Instead an outbox has a random id and numbers
what it sends, and the log records both, at about 12 bytes a submission. A lane is sent in order, so one number for each
lane of each outbox says what is a repeat. It is kept as long as a tag is. Only an outage of more than ten seconds can
still repeat a submission, and only one that has not expired by then, so readers must still tolerate it.
