# The seeds that failed in large sweeps

A seed that passes on later code proves nothing, since any change can shift the dice. So each failure is replayed on the code on which it failed, and its story is read.

## At `31616da`: 15 of 30,072

| seeds | what happened | whose fault |
| --- | --- | --- |
| 58070000786, 58070000904 | Bugs 551 and 552 | the sequencer's |
| 53070000203, 53070000779 | The log's time was a second behind after a cold start in an outage, which is how [bug 173](../bugs/173-a-retired-replica-sets-the-time-back.md) shows | the sequencer's |
| 2070000872, 9070000898, 9570000034 | The object store was away or lost for the end of the log, the sequencers restarted, and the hostile member showed no position. That is [the halt which waits for governance](../../docs/operate/recovery.md#who-vouches-for-a-log), and nobody played governance. Each story is the same on the later simulator until the order to resume, which gives up nothing | the simulator's |
| 52070000927 | A part of a backup was altered, its node found that and deleted it, and then lost its disk. The operator was to put damaged objects back, but passed over one that was gone. It fails again on the later simulator if that rule alone is taken back | the simulator's |
| 5070000003, 9070000337, 43070000429 | `new-keys` ran on an old disk, so an operator must name the backup. The simulator had taken the disk for a new one once it had reported its old backup | the simulator's |
| 58070000374, 58070000635, 56070000637 | Old disks had cut off entries that the archive held, and the operator's order brought them back from there. The witness looked for them on a majority of the disks | the simulator's |
| 58070000390 | A disk that was put back held what an order had given up, and was rightly turned away | the simulator's |
