# Drafts of contenders and of aborts, cheaper names, and suspensions in pages

This is a model's reading of `0c9de083..11a534ce`, by a reader who wrote none of it. **Nothing was built or run for it.** It found no wrong
answer. No test lost a line, and the one changed assertion only passes bytes in place of text.

| what could have gone wrong | why it does not |
| --- | --- |
| A helper drafts an abort with the request's `local_verdict` from before the batch, which a review within the batch may change | Only an abort that is the trade's outcome reads it. That books an entry, which touches the funds, so the draft is dropped. The comment on `PendingRequests::share` promises more than holds |
| A draft lies over an earlier one of its trade, and reads a sum to which that one's share has yet to be added | The core writes the sum as it adopts the first, so the second's read is stale and it is turned away |
| A bid no longer reads `CONTENTIONS` before the instruction is alleged | `note_contention` writes no row until then, and nothing clears `alleged_at` |
| A rider keeps no rows in `DEADLINES` | One with controls still does, as every payment of an event has. `given_in_role` answers for the others |
| An unknown letter is now packed as the digit 0, where it used to panic | Only parsed names are packed, and a test holds the alphabet to the parser's |

Two costs remain:

- `DORMANT` goes by `Obstacle::is_suspension`, which is true of a frozen account and of a maturity too. So any suspension of anything reconsiders,
  in one step, every high instruction that either of those has stopped.
- The front table of names never evicts. If a listing of a large directory is the first to ask, it takes all 8,192 slots, and the busy names go to
  the slower map until the node restarts.
