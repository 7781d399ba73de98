# Machines that limp

**Decided on 4 January 2027.** Raft notices only silence. At `33de29a` a leader whose packets were 30 ms late kept the lead, and the median wait at the peak rose from
about 20 ms to 180. On a link of 200 Mbit/s it rose to seconds. A slow follower kept its readers, and the median rose to 130 ms or more.

## Who judges

| option | status | |
| --- | --- | --- |
| A limit on commit latency | argued | It cannot tell a slow leader from distant sites or from overload, where moving only makes things worse |
| Followers time the leader | argued | A follower with a bad link sees a bad leader, and would depose a good one |
| The old check of the disk alone, which asked whether entries were committed without this replica for 0.3 s | removed | It saw neither links nor processors, nor a disk that was only 30 ms slow |
| **Every replica probes every other, and judges itself by what two others achieve without it** | built | One rule covers link, disk and processor, and a replica's own bad view of the others cannot condemn them |

A link is judged by how much *later than usual* it is. By absolute round trips, a site that is simply far off would lose its readers to sites that are
further from them. Each figure is the worst of 100 ms, and not the mean: a process that is frozen for a fifth of the time adds only 2 ms to the mean.

Comparison cannot tell a slow leader from a load that would slow any leader. Only a trial can. So a leader that was handed the lead is not judged until it has
shown that it can be quick, or for five minutes.
