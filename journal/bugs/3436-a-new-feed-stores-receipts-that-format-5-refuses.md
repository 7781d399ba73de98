# 3436: a new feed stores receipts that format 5 refuses

**Who found it.** An independent, model-run test of the fixes to the feed.

**How it showed.** With format 5 in force, a new feed stored a netted trade's receipt with version 5, which that format's `verify` refuses.

**The cause.** The feed, and `harbourline receipt` too, encoded the receipt afresh.

**The fix.** Both check the node's message and keep it as it is, through `Client::receipt_to_keep`.

**Which test shows it.** `a_netted_trades_receipt_is_exported_in_the_version_that_the_node_gave` for the command, and the bug's script for the feed.
