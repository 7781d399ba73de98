# One mediator sends

**The problem.** Every replica of the mediator sent every verdict, and the leader passed over all but the first. With one replica in each site, a study counted 8,700 verdicts a second
at 3,000 trades, beside 9,100 notices and requests. So 26% of the submissions that the leader decoded, queued and looked up were for nothing, two thirds of the verdicts crossed between sites, and each replica signed each one.
The least is one verdict a trade.

## The options

A standby must know which verdicts it may forget, and it is no recipient of any.

| option | verdict |
| --- | --- |
| Keep 2 s of decisions, and send them all on promotion or in a new epoch, as the study proposed | Argued. That is 40,000 verdicts at the target, to be signed and passed over just after a failover. It also trusts the role: a primary that had missed a request would leave it undecided |
| Address each verdict to the mediator too | Argued. It is exact, but every replica would read 187 bytes more for each trade, and the archive would store them |
| The leader's status says how far the primary has read | Argued. A report overtakes the verdicts that wait in the same outbox, and the next leader would not know it |
| **The primary logs how far it has sent** | Chosen. The note follows its verdicts in one lane, so the log has it only after them, under any leader |

A note says *from which request on* its sender has followed the log, since a replica that has just started, has lacked a key or has found its outbox full must not speak for what it missed.
A standby sends whatever no note covers once it is promoted, or once its own stream is 250 ms past the decision. So the role is advice, and a wrong one costs 250 ms or some repeats. A standby signs only what it sends.
Before its keys change it sends all that it holds, since the replicas' verdicts must be the same bytes under the same tag.

**Who is primary.** The rule for twins goes by who lags least, and cannot choose here: a far site learns of a commit one crossing before the leader does, and its report takes that crossing back, so all look alike.
The replica that answers previews soonest is the one in the leader's site, so that one is primary. All were sent previews for a tenth of the time, which alone made 1.2 verdicts a trade, and now for 80 ms in 2 s.
A shorter trial would misjudge them, since a replica can use previews only once its stream has reached the first, a commit later. One that had never answered used to rank first, and now ranks last but is sent previews.

## What it gains

`wheel` counts 1.05 to 1.06 verdicts a trade, against 3.00. Its mediators run the real `Standby`.

**What it costs.** A primary that freezes, or whose site is cut off while the leader stays, now delays the trades of that moment by up to 250 ms, where it cost a round trip before. One that dies is replaced with the leader's next entry.
The simulator runs this under its faults. No run on real processes has yet killed the primary under load.
