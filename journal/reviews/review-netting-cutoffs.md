# A second reading of the cutoff of batches, and of longer saving

It covered the fix of [1520](../bugs/1520-an-undecided-batch-held-up-gross-trades.md), the saving of funds for up to 35 s, the window of a wave's turns, and netted offers in the simulator.
It found one bug, [1481](../bugs/1481-cash-was-saved-across-the-cut-off.md), which was staged and fixed. The rest was checked by reading, and not tried.

| suspicion | why it holds |
| --- | --- |
| The agent adds bytes after the mark, so that the sequencer lets it leave the mediator out. | A node takes a request for a batch only if its whole preamble is the marked one. |
| The agent shows the mediator a single trade, which has no cutoff. | The first approval names another root, and aborts it. |
| Two mediators differ, as one reads a late vote before it looks at the time. | A vote counts by its own timestamp, in previews too. |
| A mediator that lacked keys aborts what its twin has committed. | It forgets its undecided requests, and a cutoff without its request does nothing. |
| A changed timeout moves a cutoff. | It is fixed when the request is opened. |
| A deferred payment is never looked at again. | While an account saves, its waitlist wakes at the next promotion. |

## The changed tests

| test | verdict |
| --- | --- |
| `no_tampered_batch_commits_or_holds_up_gross_settlement` | It is stricter, since it also says which batch the sequencer refuses. |
| `an_attempt_that_crosses_a_batch_...` and `a_hundredth_attempt_...` | They leave a batch undecided in a way that is still possible, and assert the same. |
| `an_agent_cannot_hold_an_id_that_it_has_guessed_...` | The mediator's quick abort could have hidden a hold, so it now asserts the issuer's own rejection. It is as strict. |
| the simulator's audit of verdicts | It lets its mediator see the time pass before each entry, and still demands equal bytes. |
| the simulator's pairing of offers | It also asks for opposite directions, which a ring of two needs. |
| the waitlists' test of the least window | It gained a case. |

A later second reading judged two more changes, by reading.

| test | verdict |
| --- | --- |
| the rings of offers that allow parts, in `6028d5c1` | No assertion changed, and parts now race with batches. But only a ring of the unissued instrument must be netted, so half as many rings carry that demand. The test of these seeds still requires that some do settle. |
| `cash_is_saved_while_a_gridlock_clears_...` | It is as strict. It follows the constants to 45 s and 15 s, which the manual states, and still demands exact waits of 46 s and 10 s. Its 25 receipts last for 50 s, so a saving without an end would fail it. |
