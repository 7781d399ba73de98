# The tests that format 7 changed

Most of the tests that changed after `1d234e7d` are as strict, or differ because their promise does. Eight were weaker without need and are restored, and one of those then found a fault.
This is a model's reading, by a reader who wrote none of the changes. It went through the diff, and not only through the authors' lists. It ran only what it names.

## Weaker without need, and restored

| test or rule | what had gone | now |
| --- | --- | --- |
| 8,200 withdrawals across the upgrade | It was deleted with its subject, but the rows of formats 5 and 6 outlive the upgrade | Back in the simulator's `upgrade.rs`. **It failed:** format 7 counted those withdrawals against the room for legs, so a member's new allegements came without legs until they had run out. They still matched. The rule of format 6 is used again |
| The expiry of an instruction that was open across the upgrade | Deleted | Back, for each party of a recording of format 4, with an attempt on its way. That attempt no longer meets a taken label, since the recording has none |
| The test of the roll call, which replaces script 4480 | It ran for six minutes, and the cancelled offer matches only after ten. So it could not fail | Twelve minutes, and the offer must have matched. With one replica, and so no roll call, it settles |
| What the combined seeds must exercise | They still demanded a withdrawal of all consent, which nothing counts any more | They demand that mandates and offers are given again |
| `must_settle` after a resumption | Every plan was excused, even one whose deadline had passed before the halt | Only one that had time left |
| Offers beside one that was left frozen | They were left out of the check that both nodes agree, and could stay in flight | They are excused only from going on |
| Three kinds of costly envelope | A starved machine excused any number of stops, and only a trade after the attack had to pass. Nothing in simulated time stands in for them | Five at most, as before |
| The slots of the rolling replacement | The runner's filter still named the module `rolling` | It names the test |

## Still weaker

| test or rule | how | what it can hide |
| --- | --- | --- |
| `missed.rs` and its test | Deleted with the journal of retractions, which the study meant to keep for it. Run once: a node without a twin, on the drifted disk of `cancelled-at-one-5.bin`, settled the cancelled offer after the upgrade, and named none in `OFFERS_DIFFER`. That disk is altered to what bug 2607 leaves | A confirmed cancellation is lost, on a ledger that goes from format 5 straight to 7. The upgrade guide now says to run format 6 first |
| Two overload tests with a pinned generator | They are as strict as they were, if the positions are the old ones, which this reader did not check. But they hold for one lucky workload. By their author, the burst is read in time for 5 of 20 seeds and the sudden overload is held for 8 of 12, much as before. Run here over 20 workloads, the burst missed its bound in 8, for 1 to 23 trades and by up to 1.1 s | The bounds in their names are not the product's |
| `upgrade/saved.rs`, from two changes to four | Traced by its output. For the offer whose day was brought forward, both sides' streams gain the move, then a change whose `until` is the old opening again, and 8 to 20 ms later the new one. The likely cause is a first record after the upgrade that still has the old offset. One stream had all four | The second change is false, and the bound takes it. If the other node stopped between its two records, it would stay. That was not tried |
| The decoy in `an_instruction_whose_legs_committed_unseen…` | Its subject has not gone. The attack came after the upgrade, with parcels of format 4, and requests of that form are still taken. It needs a new recording by the release | A wrong end of an instruction, given a thief, a hostile coordinator, and an upgrade straight from format 4 |
| The three floods | On real processes they no longer bound what overtakes a trade, nor how many stops a starved machine excuses. `paces.rs` has both bounds, with no participant, and with a mediator eight times as fast in the flood of votes | A participant or a mediator that a flood slows more than the model does |
| The bounded disk, and a backup that never ends | Their pace is judged with sequencers and links alone. In `paces.rs` nothing takes a backup, so the second cannot wait for one | A participant that slows down while another is away, or while its own backup hangs |
| `faults/run.rs` | A run whose fault met no trade is made again, and is not judged for the test's own promise | A slow failover in such a run. Judge every run, and demand a trade in flight of one |
| A dated offer in the simulator | Any `INVALID_REQUEST` is taken, with no look at the node's calendar, and the offer is given up | A false refusal. The stage's tests of dates would catch a general one |
| A low payment in the simulator | The witness of wake-ups excuses it behind normal ones, and that of priorities does not demand that it waits | A low payment that overtakes under faults. Only the stage tests that rule |
| A node that tells a client before it has synced | The simulator's shell has no such file, so only the model and real processes check the rule | |
| `failed-seeds.txt` | The draws have moved, so a listed seed need not meet its old fault. Most causes have a test on the stage too | |
| The libraries before a node of format 4 or 5 | The guards that kept a hold or an `as_of` from a node that passes over it are gone, with their tests | A hold that is dropped in silence, if clients are replaced first. The guide and the changelog say not to |
| The outside check's `upgrade` and `lost` | The first no longer runs to its end, and the judge of the second knows of no freeze | Neither is in CI |

## Rightly different

- **Consent after a resumption.** The tests of journals, repetitions and withdrawals, and some 25 scripts, went with the mechanism. Both `freeze.rs` and the model have the new promise. A lost cancellation is now a fail at a close.
- **No trade under an old format.** Old cases left their loops, and mixed builds their scripts. The verdicts of old logs are no longer compared, since no mediator gives them. Votes and rows still are, on more logs.
- **Limits in place of expected failures:** 135, 628, 891, 892, 898, 980 to 983, 986, 1330, 2001, 2353, 3340, 3342, 4044 and 4224. Each now asserts the halt, the alarm or the way on, as the study of losses has it. They demand less than the bugs did, and are as good as their proofs, which this reading did not check. Script 3342 says that nothing is lost, but its order now freezes all open business.
- **Dates.** An offset no longer follows its day, a dated deadline follows an extension, and no close is in the past. A commit at the very offset of a close has unit tests only.
- **Changes.** A release names what it has seen, a total is refilled only by `renew`, and a cancellation that comes first closes its id. So the Python example of formats 4 and 5 runs only without its grant.
- **Coordinations and allegements.** `PENDING` means logged, a record is never dropped, and a stranger learns nothing of an expiry. The flood's bound on space has grown by a row for each record.
- **The simulator's other excuses:** what high priorities collect, payments to oneself, a timeout at the upgrade or at a resumption, and a second disaster only once the first order is archived.
- **Smaller ones:** quotas with 4 MiB more, `--rows`, the date code, the share of contracts for an instructed leg, and the feed's gap for any pruned time.

## As strict, or stricter

The tests of disks that are put back now demand the commit with no operator. The witnesses of agreement, quotas, priorities and the log have each lost an exemption, and so has promise I9.
The tests of the pool, of saturation and of the killed import assert what they did, with given figures or without a race. Script 4320 now demands that its request was caught.

## Not read

The tests of the Java and Python libraries, unit tests inside the crates apart from the sequencer's, the bodies of deleted scripts and of `recovery/retractions.rs`, the old `late_changes.rs` beyond its tests' names, the end of the simulator's `dates.rs`,
`PROMISES.md`, the new tests and models, and whatever landed after `31d4c5d1`.
