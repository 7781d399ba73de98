# 10900, 10904, and the libraries' share of 10901 and 10902: clients went back to a cut-off replica

**Who found it.** An independent, model-run test of three sites, after a run on separate machines in which 7,029 funded trades expired.

**How it showed.** With one site cut off from the other two, the gateway sent no status for the whole cut, most Python and Java payments took seconds,
and a hedged stream had both halves at the cut-off replica (10900). Open calls stayed there until their trades had expired (10901). Commands that
read never left it (10902). The Python client waited 10 s at a replica that had lost power, and a hold came too late (10904).

**The cause.** Three copies of a rule that had drifted apart. All went by `lag_ms`, which stood still, so the nearer replica looked the quicker.
Only Java moved a call that was open. None probed before its first answer. Both halves of a hedged stream took their replica from the client's turn.

**The fix.** One rule, with the cases in `clients/choosing-a-replica.txt`. [The decision](../a-cut-off-replica.md) has the options.

- The lag now grows, and a client never moves to a replica whose last probe failed, or was much the worse.
- A replica that is much the slower for 0.5 s, while its offset does not move, is stuck. The client hangs up, and its calls and streams go on at the twin.
- A client that has not been probing asks its replica how far behind it is before it reads. That covers the command line.
- The second half of a hedged stream keeps its replica until the first half has been opened there.
- Python gives a dial 1 s if there is a twin, as Rust does.

**Which tests show it.** `the_cases_that_all_libraries_share_hold` in Rust, `test_probes.py` and `ProbesTest.java` run the cases.
`clients_old_and_new_read_from_the_twin_of_a_replica_that_is_cut_off` in `harbourline/tests/api/cut_off.rs` runs on real processes. The scripts
10900 to 10902 and 10904 show the times, and they alone show the hang-up and the hedged stream.

**What it cost.** With twins, the first call after a pause takes one more round trip, and probes go on for 2 s after it. Each connection of the Rust
library takes a second file descriptor. Neither was measured.

**What is left.** If every replica is cut off, or the only one is, a command shows what that has without a warning.
