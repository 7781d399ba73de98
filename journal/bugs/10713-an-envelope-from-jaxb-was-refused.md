# 10713: an envelope from JAXB was refused

**Who found it.** An independent, model-run test of files as people save them.

**How it showed.** A sound file whose root declared 20 of ISO's namespaces was refused whole.

**The cause.** Each message got a copy of all of the envelope's declarations, so those were limited to 1 KiB.

**The fix.** A message gets only the declarations of the prefixes that it uses. The limit is on those, and costs only that message.

**Which test shows it.** `a_message_gets_only_what_it_uses_of_the_declarations_around_it`.

**What it cost.** Nothing.
