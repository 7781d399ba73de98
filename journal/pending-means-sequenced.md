# `PENDING` means sequenced

A call is answered `PENDING` only once the log has what it handed in, and a coordination that must wait for its sides is logged, so that either twin sees it through.

## The problem

A coordination without a settle-by time waited in one replica's memory, to save a notice. A trade that did not wait was answered before it was sequenced, and a task of the
node then saw it into the log. Both were promises that the log knew nothing of, and each fix guessed at what another replica still held:

| bug | the fix added | which led to |
| --- | --- | --- |
| a twin refused an id that the other could still commit | the expiry was logged, though not the coordination | 2464: a call that was turned away left its expiry standing |
| 2464, 3900 | a call that ended took its expiry back, with read barriers as marks under format 5 | 4203, 4302, 4402, 4498: it took back what another call relied on |
| 3000, 3001 | a list of open coordinations in the shell, which the simulator never ran | 4488: a failed replica's expiry stood, and nothing settled |
| 2306 | a sealed trade went out again under retired keys | 4491: after ten minutes it was dropped, although its client had been told `PENDING` |

Twelve of the simulator's 79 failing seeds, such as 180305031000 and 180000720500, were a coordination that was turned away after it had logged its expiry.

## The options

| option | finding |
| --- | --- |
| Let only the replica that logged an expiry take it back | An unapplied patch did. It made the script of 4302 hold, and left 4402 and 4488, since a twin cannot tell a failure from a pause |
| Have each repeat enter itself in the log | It is a notice for each call, to keep count of something that is still not in the log |
| Log every coordination | It is the simplest, but adds a round of the log where all sides have instructed already |
| **Log the coordination if it must wait** | Chosen. It is filed as one with a settle-by time is, and the scheduler makes its one attempt. With all sides there, the request still goes straight out |

## What it costs

- One notice to the node itself for a coordination that comes before its last side. On the stage such a trade takes exactly one entry more than one whose sides came first.
  Twins paid that notice before, for the expiry. A lone replica did not. The time that it takes was not measured.
- A `Submit` without `wait` takes one trip through the log, where it was answered at once.
- A coordination now claims its id. Once it has expired, the trade needs a new one, and its sides expire with it. A hang-up no longer ends it, but `CancelInstruction` does.
- A call that waits for a side which overload has turned away now waits until its expiry. It used to give up after a second with `OVERLOADED`, which cannot be true once the log has it.

## A correction keeps its id

The study took it that a coordination with the wrong sides would need a new id. But the error says "Coordinate again with the right sides", and 3900 was the breach of just that.
Removing a mismatched coordination in the core was considered. Its party's stream would have had an open instruction that never ends. So it stays, shows as mismatched, and the next
coordination takes its place. That is safe, since its sides make no whole trade and it can never have an attempt.

One without a settle-by time still makes its attempt whatever its sides have alleged or cancelled, so that all get an outcome at once, as before.

## What was deleted

Both `held_coordinations.rs` of the live code, of which the core's 55 lines now serve replay alone, the shell's `coordinations.rs`, `remainder` and `withdrawal`, the polling of calls that have no client,
the resending under retired keys, and the simulator's account of logged expiries. 729 lines of source went, and 292 came.

## A test that assumed the old rule

`other_trades_and_instructions_go_on_while_a_coordinator_holds_its_request_back` once got `UNAVAILABLE` for `NODE_SILENT`, on a starved machine. By a reading, it had coordinated before its node had read the seller's side, so the
coordination was logged and waited. The test now lets the node read that far first, and asserts the same. It passed eight times in a row. The race was not forced, and the change has had no second reading.
