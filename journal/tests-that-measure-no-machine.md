# Tests that measure no machine

Bounds on time and on overtaking are asserted in simulated time, with the limits that they had, and tests on real processes assert outcomes.

**The problem.** Two of one round's four submissions were refused by CI for tests that had measured the machine. [Bug 506](bugs/506-tests-that-fail-by-chance.md) has their history: each got an excuse, a second reader found the excuse weaker,
and the limit came back with a core to itself. Seven tests then ran with nothing beside them.

| test | what it needed | on real processes now | in simulated time |
| --- | --- | --- | --- |
| the bounded disk | 2,800 serial trades in 120 s, each at most six times as slow as usual | The archive outgrows every disk thrice within 6,000 trades, and the absent member reads its envelope | The same within 120 s, and each trade within six times the usual, where it was their mean |
| a backup that never ends | 64 commits in 120 s, each within 5 s | 64 commits. A late trade is no longer given up, so a slow machine still gets there | 4 MiB within 120 s, each 64 KiB within 5 s |
| three floods | No starved node beyond five held calls, and at most 2,048 requests overtake a trade | Every trade commits, and 21 pass unstopped. Any stop needs the kernel's word that it starved a node | No stop at all, and the same bound on overtaking, at three speeds of the readers |
| three kinds of costly envelope | The same five held calls | The same rule, and the last trade passes unstopped | Nothing, since the cost is a real processor's |
| each fault | A trade in flight at that instant | A run without one is judged all the same, and another follows, four at most | |
| a sequencer that limps | Peers that do not stall, or are seen to | Unchanged | The same slow link and stutter always raise the alarm |
| an import that is killed | A send before the pause is noticed, or a new cluster | A link reads in the paused node's name and never votes, so there is no race | |
| the sequencer's pool, and a saturated API | A thread's real share of time | One test each that the runtime counts a long turn, which a slow machine only makes longer | The thresholds, with given figures on either side of each |

**What is weaker.** A flood's real test may now meet any number of stops, refusals too, while the kernel says that a node was starved. In return it counts none of those trades, where five could count before.
The simulated tests run the sequencers and the members' links, and no participant, so a participant that slows down while another is absent would now pass.

**What still measures the machine.** A stall that the kernel does not count as waiting still fails a flood. The watcher of 30 ms stalls stays, because the only ways to do without it are to demand no alarm on real processes, or to run again until there is one.

**A planted fault.** With a window of 2,048 in place of 512, all three simulated floods fail: two for 2,304 and 3,264 requests that overtook a trade, and one because under 1,000 of one link's requests were sequenced meanwhile.

**A wrong guess.** The simulated flood of votes first failed with `NODE_SILENT`. The model charges each envelope alike, so the 4,096 votes that a member may have outstanding were two seconds of a slow mediator's time.
A real vote needs no key exchange, and its allowance is eight times a request's for that reason. In that test the mediator now reads eight times as fast as the confirmers. So the test says nothing of a mediator that takes as long over a vote as over a request.
