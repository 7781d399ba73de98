# A second reading of admission levels and of the API's threads

This reading was short, and on a very busy machine. Except where it names a run, its verdicts come from reading the code.

## What broke

- A caller's held calls could shut out its own cancellations, which is [1290](../bugs/1290-a-held-batch-shuts-out-retractions.md).
- The script of [941](../bugs/941-expiry-is-said-on-a-starved-machine.md) took the worst case of its bug for a run without overload. That run did not come again in two tries. A stand-in for `bench` that reports only expiries showed the old answer and the new.
  In one real try nothing committed, and only 9,574 of 70,037 trades were told of the overload. The script still races real processes, and `known-issues` fails nothing whatever it says.
- The page of errors and promise E6 still gave 1.5 s as the longest hold.

## Funded trades that expire

With 8 participants, an overload of instructed trades had 178 such of 31,739, and one of sealed trades had none of 111,907. Neither had settle-by times.
The likely cause is that one side's `Instruct` is refused until its sender gives up, while the coordinator's node is not overloaded at the expiry. The documents give `EXPIRED` for that, and the driver
records a side's `OVERLOADED` only for a trade with a settle-by time. No single trade was followed, so this is not proved.

## What held

| suspicion | why not |
| --- | --- |
| The Rust library refuses what has gone out | It repeats only `OVERLOADED`, before it queues the call, and the doubt from an earlier try stays raised. A node says `UNAVAILABLE` once a call has sent |
| A verdict rests on a vote in an entry that was never proposed | Each leader stamps in a fresh epoch and never drops its open entry. A later one takes a premise only up to that epoch's last offset in the log |
| One member sheds others' work | It moves the median by one place, and its figures are capped at a second |
| One token lies in `sent_us` | A node reports the least wait since its last report. That counts for its own level only while its API is saturated |
| A stream skips an update, or shows another party's | It reads its limit before it takes the touched parties, and listens only for those that its token reads |
| A held submission is stale | It is at most 2 s old, and is judged as a send that was slow would be |

## What is left

- A token that saturates its node's API and lies can raise that member's level, for reports in which no honest call was timed.
- A program that gives calls 2 s, as the documents of `72e20d23` allowed, sees its deadline pass under overload where it saw `OVERLOADED`. The changelog gives the step. Those documents never name `api::v1`.
- A call is deferred before it is opened, and can be again before it is sent, each time for up to 20 s. Its token is not checked again meanwhile.
- A cancellation that overtakes a held `Instruct` gets `UNKNOWN_INSTRUCTION`, and the instruction then goes out. That is documented, but the window has grown from 1.5 s.

## The changed tests

| test | verdict |
| --- | --- |
| `sequencer/src/tests/overload.rs` | It is as strict. Its market now meets the levels too, and no bound has moved |
| `simulator/tests/waiting.rs` | It asserts the new rule on both sides of 10 s |
| `tests/api/http.rs` | It is as strict. The two new open paths name no party, and `following.rs` checks what a token sees of the merged stream |
| `sequencer/src/tests/levels.rs` | Its bounds on goodput are the target's. A least share of 0.6 passes a bank that gets two thirds of the mean, so it does not show that shares follow offers. Waits of 250 and 2,000 ms show no aim either. [The entry](../admission-levels.md) now says that they were relaxed |
