# 10704: a message of a file was dropped in silence

**Who found it.** An independent, model-run test of files as people save them.

**How it showed.** A hold without its outer `Document` got no answer, the file was deleted, and the trade settled. An instruction in CDATA vanished too.

**The cause.** All but `AppHdr` and `Document` passed for envelope. So it did in a file or a call with one message.

**The fix.** An element that holds no `Document` is a bad message if it has the name of a request, or enters the namespace of an ISO message, or stands where its like hold the other messages. So is text that has such a tag, escaped or in CDATA.
Each gets an admi.007, with the id of its header. Where only one message is allowed, such a second one refuses both.

Refusing all that is unknown was no choice, since any envelope will do, and real ones have counts, dates and signatures. Nor is the namespace enough: an envelope may inherit its messages' own.

**Which tests show it.** `a_message_without_its_document_is_refused_and_never_taken_for_envelope` and `every_message_of_a_file_is_answered_whatever_stands_beside_it`.

**What it cost.** An envelope of many that keeps its own data in an element of the same name and depth as those of its messages gets an admi.007 for it. The messages are still taken.
