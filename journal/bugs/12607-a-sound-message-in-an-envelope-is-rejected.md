# 12607: a sound message in an envelope is rejected

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** A file was refused whole because a summary inherited the message's namespace from the root. Under `--messages-per-file`, a `<Part>` with the sender's BIC beside the `<Part>` with the document got an `RJCT`, while the instruction stood.

**The cause.** The fixes of 10403 and 10704 take for a message whatever has a message's namespace, or the name and depth of an element that holds a document.

**The fix.** The first case is fixed: an inherited default namespace marks no message. **The second is open.** By its tags, that `<Part>` cannot be told from one with a message in Base64, which must not vanish without an answer.
Undoing the rule would bring back that silent loss (10704), which is worse than a surplus admi.007. No rule on the text was tried.

**Which tests show it.** `a_summary_that_inherits_the_messages_namespace_is_no_message`. The script still fails, on the second case.

**What it cost.** A message of an unknown kind, with no `Document` and with only an inherited default namespace, is now taken for envelope unless it stands where the others do.
