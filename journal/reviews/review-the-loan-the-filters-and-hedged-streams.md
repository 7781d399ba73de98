# A reading of the decider's loan, the store's filters and hedged streams

A model that had not written them read `2756ce87` to `abe8bec0`, and ran nothing. It found no loss and no wrong answer.

| what was followed | result |
| --- | --- |
| The order of batches and events while the decider has the core, also across a rewind | It holds. Nothing is read behind an event, and a rewind empties the inbox after the decider has returned |
| That a shared filter has every key of its layers, through staging, absorbing, merging and a failed flush | It holds. A generation that a failed flush has joined loses its filter |
| That a hedged stream loses and repeats nothing, and hides no abandoned history | It holds |
| The tests that changed | They only follow new signatures and fields |

One small point:

- A hedged stream's first half goes on from its own last offset, and not from what has been handed on. After a stall it reads again all that the second brought, and its failure ends both.
