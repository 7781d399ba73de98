# The simulator, with fixes taken out

The simulator has three rules about waiting trades: no wake-up is lost, both ends come to agree, and nothing settles with what a high priority collects. To see that each can fail, we took fixes out and ran `harbourline simulate --first-seed N`. Each seed that is named here passed with the fix in. A seed's run changes with the code, which was that of `0cf556b4` with the fixes of 3820, 4005 and 4007.

| rule | what was taken out | runs | seeds that failed |
| --- | --- | --- | --- |
| wake-ups | A look puts an instruction whose turn was lost back into its waitlist (`waitlisted`, in `Scheduler::conclude`) | 60 from 80000000000 | 80000000012, 80000000035 and 80000000037, with a funded trade left pending |
| agreement | 2602: a cancellation replaces its allegement beyond the allowance (`replaces`, in `file_withdrawal`) | 120 from 80000000000 | 80000000042 and 80000000074, with "agreement on a cancellation" |
| priorities | 2851: a high instruction gives way to an earlier one in the vote (`must_give_way`) | 100 from 72000000000 | 72000000019, with "paid 102 of 855 I0 out of order" |

**What it missed.** These have only their own tests.

| what was taken out | runs |
| --- | --- |
| Turns that were forgone for a silent member are given back (`Scheduler::rejoin`) | 60 from 72000000000 |
| A high instruction collects while it is in flight | 100 from 72000000000 |
| 2205: standings change with a suspension | 60 from 80000000000 |
| 2212, 2307, and the allegement that answers a recall | 120 from 80000000000, together with 2602 |

An earlier try missed 1531 too. The rule for priorities does not judge the order below high.

**A lead that did not repeat.** On a busy machine, `bench --participants 6 --contracts 5000 --rate 20 --seconds 40 --wave 15000:3000:22000 --netting --seed 7` had settled 89 to 92% of the best value, against 98% at `85bf3a9d`. One more run of each gave 98.51% and 98.85%. A node halves its suggestions up to three times while the ledger is slow, and this wave has 7 s between its funding and its deadline, which may explain the first figures.

**A false alarm.** Seed 80000000055 failed with every fix in. A payment of 10,000 waited behind its party's matched high one of 1,005,000, as it must. The rule for plain instructions (`is_at_rest`) went by the balance alone, and did not count what high ones collect. It now does.

**Mass expiry was left as it is.** Timers end at 50,000 a second. A slower rate would spare the node, but offers' own timers wait in the same queue, and a high instruction collects until its timer has ended. So it would move the delay to other trades. This was argued, and no fix was built.
