# 5084: a name's second address is never tried

**How it shows.** If the first address of a name drops packets, a node or the command line never connects, although the second address is well.

**The cause.** Tokio tries a name's addresses one after another, and Linux takes two minutes to give up on a silent one. Every caller's own patience ends long before that, and its next dial begins with the first address again.

**The fix.** The addresses race, each 100 ms ahead of the next, and a refusal starts the next at once. Nodes and the Rust library share no crate that does I/O, so this is a small one of its own, `dial`.
The connector of `hyper-util` was not taken. As far as we know it races only IPv6 against IPv4, and that would leave two addresses of one family in turn.

**What is left.** A member waits 0.4 s for a sequencer at first, so it reaches a fifth address only once its patience has grown. The object store and PostgreSQL are dialled by their own libraries.

**Which test shows it.** `an_address_that_is_silent_or_refuses_does_not_hide_the_next`, whose first address is a listener with a full queue.
