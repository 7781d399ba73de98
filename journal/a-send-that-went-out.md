# A send that went out

The check of the promises, with seed 7 and 60 s on the code of [dust as ranges](dust-as-ranges.md), broke E2 twice: a trade
committed although every call until then had been answered `NOT_READY`, which promises that the send did not go out.

A cash replica was frozen with a call waiting. It woke and sent the trade, then found that the log had been pruned past its
store, and closed the store to restore a backup. The waiting call looked at the desk again, and passed on the `NOT_READY`
that it got there. A client that believed it, and took a new id, would have paid twice. The code was old, and earlier runs had not met it.

Now a call that has sent something gets `UNAVAILABLE` in place of `NOT_READY`, for trades and for changes of mandates
(`b9bdccb`). A test on real processes fills a node's disk under a waiting call. It failed before the change, and passes
after. The simulator has its own copy of that loop, and had not caught it.
