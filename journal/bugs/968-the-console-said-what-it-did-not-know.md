# 968: a lost answer, a long amount and a stale rate

**"Not cancelled" beside Cancelled.** Any error was taken for a refusal. Cancellations and changes of mandates are safe to repeat, so `sending.js` repeats them until an answer settles the matter, and says "Not confirmed" meanwhile.
That needed a `change_id`, which the console had never sent: without one, a repeated revocation would undo a colleague's new grant.
A sibling was worse. A proxy's 504 with a JSON body counted as success if the body had no `error`, and as a refusal if it had one.
The demo's chart likewise counted a trade as "Not committed" when its submitter had only stopped waiting.

**An instruction with no legs.** The coordination went first, "so that a refusal leaves the party unbound". But the instruction is the call that a node finds fault with, so an amount of 23 digits or a long memo left a coordination alone.
Now the instruction goes first. The form checks all that a coordination holds, and if that call fails all the same, the page says that the instruction stands.
The amount's field also had a `maxlength`, with which a browser silently cuts what is pasted: 10^21, with commas, became a valid 10^18.

**The old rate, up to "now".** The charts ended at the last offset that the stream had brought. They now end at the present, and have no figure once that is over 2 s later.
Every other page had the same fault, since a node that is cut off answers as usual, so the frame marks them all. A frozen node was also called "Live" for the 8 s that a call waits. The age of the last answer now counts as lag.

**Found on the way.** "Due by" showed the party's own time, although the earliest of the sides' counts. A deadline of "for ever" is beyond a JavaScript date, and broke every page that listed it, also at the counterparty.
An issuer was shown what it redeemed with a plus sign.

**Which tests show it.** `tests/console/truthfulness.rs`, and the last three of `entering.rs`.
