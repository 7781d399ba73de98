# 12109: a release that waited in the gateway lifted a later hold

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A release stood behind 20,000 instructions. The desk held the sale from the command line, and 8 to 12 s later the release lifted that hold.

**The cause.** The gateway tied a release or a priority to the revision that it read when the task began. So it took all that had come meanwhile for seen.

**The fix.** Such a message is stored with the offset at which it came. That is one read for each claim, counted with holds, less the file's age if it has lain in the inbox for over a second, as while the gateway is down.
An offer's note keeps the revisions that the stream has shown and the gateway has not made. A release is denied if any of those is later than its message, and a priority if any such one changed the priority.

Giving the node that offset as `as_of` was the first plan. But the sender's own earlier requests also take effect after it, so a file with a hold and its release would be denied.
Moving the offset up to the last own change would have passed over a desk's hold just before that. A file's time of modification was no good either, since a writer may keep an old one.

**Which test shows it.** `a_request_that_has_waited_undoes_no_later_change_but_its_senders_own`.

**What it cost.** A read barrier for each claim or HTTPS call with a release or a priority, and about 50 bytes in each note. In doubt it denies, and the bank sends another.
A hold within the second between a file's coming and its being taken still counts as seen. Tasks that an earlier release has accepted have no offset, and go as before.

**The second fix.** That second is gone, and so are the revisions in the notes, with [a change of design](../what-a-release-has-seen.md). The test's desk now acts 50 ms after the file, where it waited 1.5 s. The second script shows it too.
