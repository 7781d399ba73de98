# 10801: a small file exhausted the gateway's memory

**Who found it.** An independent, model-run test of access and bad input.

**How it showed.** A file of 420 KB, with a long `<?xml ... ?>` after its root had begun, ended the gateway under a cap of 1 GiB, at every start.

**The cause.** Each of its 20,000 messages got a copy of the declaration, whose length was checked only when an element of the envelope began.

**The fix.** No declaration is copied. All that counts of it is whether it names another encoding, and that is one bit.

**Which test shows it.** `a_message_gets_only_what_it_uses_of_the_declarations_around_it`.

**What it cost.** Nothing.
