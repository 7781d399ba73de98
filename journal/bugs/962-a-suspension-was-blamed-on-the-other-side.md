# Bug 962: a suspension was blamed on the other side

**How it showed.** With the instrument suspended, both banks' instructions waited for "the coordinator or another side".

**What caused it.** A suspension stopped the release, and that obstacle was the default for a side with nothing to release.

**How it was fixed.** One function lists the suspensions of instruments, parties and members, and both stops the release and names the obstacle. Such an instruction also expires under overload, and does not blame that.

Adding them only to `GetInstruction`, as silent nodes are, would have left the stream wrong. Having the core visit every open instruction at a change of the registry would stop it for as long as that takes.
The diary already rescans after such a change, so it sends a recount for each instruction whose suspensions differ from what its party was told. That is one message for each instruction concerned, at the suspension and at its end. The stream is stored, so it names them only from format 5 on.

**What is left.** A coordinator that is no side knows no instrument, and still sees that the sides are not ready.

**Which test shows it.** `a_suspension_is_named_as_the_obstacle_for_as_long_as_it_lasts` failed without the fix.
