# 10205, 10206, and the node's share of 10901 and 10902: a cut-off replica passed on what it had last heard

**Who found it.** Independent, model-run tests: a record of clients' calls under faults (10205, 10206), and one of three sites (10901, 10902).

**How it showed.** A replica that was cut off from the sequencers called an idle ledger `OVERLOADED` and a healthy member `NODE_SILENT`. It said
`UNKNOWN_OFFER` and `NOT_COMMITTED` of what its twin had confirmed. It kept each call for 3 s, and a patient one for 20 s.

**The cause.** Only a send asked whether the node reached the leader. The send window, admission levels, the list of who is silent and the store
all went on answering from the moment of the cut.

**The fix.** `Outbox::touch` is the one test, and covers both of the node's connections. [The decision](../a-cut-off-replica.md) has the options.

- After 0.75 s the node is in doubt. `Shared::tell`, which every answer passes, then turns `OVERLOADED`, `NODE_SILENT`, `QUOTA_EXCEEDED`, `NOT_COMMITTED`
  and the unknown offer, instruction or event into `NOT_READY`. So does `GetTrade` with an unknown trade, and no status names a silent member.
- After 2 s it has lost touch. Every call that is deferred, held, or waits for the log or for an offset then ends.
- `lag_ms` grows by the node's clock, so that the libraries of format 7 leave such a replica too.

**Which tests show it.** `harbourline/tests/api/cut_off.rs` on real processes, `a_member_is_in_touch_only_while_it_both_reads_and_hears_from_the_leader`
in `stream/src/outbox.rs`, `a_call_waits_out_an_election_but_ends_as_soon_as_its_node_has_lost_touch` in `participant/src/commands.rs`, and the scripts.

**What it cost.** While the whole log is halted, a read of something that the node does not have gets `NOT_READY`. What it has is still shown.
In an outage of the sequencers a waiting call ends after 2 s, where it was 3 s. Each look of a waiting call takes the outbox's lock once more, which was not measured.
