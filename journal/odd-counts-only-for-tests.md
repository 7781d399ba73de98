# Odd counts of sequencers are only for tests

`init` founds three or five sequencers only if the consortium's file begins with `for_tests = true`. An existing ledger still opens and upgrades, and `status` tells it to add a sequencer.

**The problem.** Six known issues (135, 980 to 983 and 3340) need an odd count, and [none has a fix](what-no-rule-can-tell-apart.md). Two majorities of three or five may share one replica, so one that forgets is enough.
New ledgers had four by default, but `init` took three without a word, and three is what anybody who knows Raft would write.

| option | verdict |
| --- | --- |
| Refuse odd counts in `init` and in `govern upgrade`, and delete their rules | It would delete about 250 lines of `candidacy.rs` and `contact.rs`. But a ledger of three could then not upgrade until it had grown, and without those rules it would lose commits in more cases until then. Most tests and `bench` also use three, which saves a process each |
| Warn in `init` | `status` already did. A warning leaves the default way to a loss open |
| **Take them only with a line that says what the ledger is for** | Chosen. Nobody writes that line for a ledger with money on it |

The line goes into `cluster.toml`, so that `status` gives its advice only to ledgers that lack it. `Consortium::local`, which `bench`, `replay` and `consortium` use, sets it for an odd count. Those keep three by default, and take `--sequencers`.
The released build refuses a file with the new line, so the scripts' harness asks the binary's help whether it knows of it.

`an_odd_count_of_sequencers_is_founded_only_for_tests` checks the refusal, and the tests of growing check the advice. No lines were deleted.
