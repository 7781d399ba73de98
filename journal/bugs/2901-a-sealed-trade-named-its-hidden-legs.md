# 2901: a sealed trade told its node the names in its hidden legs

**Found by** an independent, model-run test of privacy and consent.

**How it showed.** With 12,000 instruments, a broker's client sent its own node a look-up of just the sender, the receiver and the
instrument of a leg that the node was not to see. `redeem` named its instrument in a directory of any size.

**Cause.** The client cached the first 10,000 names, and looked up the rest as trades met them. That saved memory, and the look-up
was not thought of as part of the trade.

**Fix.** A sealing client fetches the whole directory. When a name is missing, it asks only for the directory's size, and fetches all of
it again if it has grown. `redeem` takes the issuer from that copy. Paging only until the name turns up was rejected, since the
last page would narrow it down. The node can still infer from a new fetch that a trade has some name which was added since the last.

**Test.** `sealing_fetches_every_name_and_so_singles_out_none` in `crates/harbourline/tests/api/names.rs` failed before, and passes.
The tester's script holds.

**Cost.** A sealing client holds every name, where it held at most 100,000. Each sealing command makes one call for each 10,000 names.
This was not measured in a large market. No format changed.
