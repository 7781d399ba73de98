# Bug 1193: a member that had flapped paused after every connection

**How it showed.** The simulator's seeds 59000000008, 59000000012 and 2000081231 failed because a trade met a silent node, five seconds after the last fault.

**What caused it.** [The damping of flaps](988-a-storm-of-reconnections.md) charged its pause whenever a connection ended that had answered, however promptly. After a few slow elections, a change of keys and each redirection
that followed cost up to 2.1 s apiece. The last seed had pauses of 1.9 s and 1.1 s in a row, while every sequencer was well.

**How it was fixed.** Only a connection whose first answer was long in coming costs a pause. That time includes the unanswered connections before it, which led to [bug 1420](1420-a-pause-on-top-of-a-long-silence.md). All three seeds passed with that change alone. The restart of 300 participants was not timed again.

**Which test shows it.** `a_member_that_has_flapped_follows_a_prompt_redirection_at_once`, in `stream/src/route.rs`.
