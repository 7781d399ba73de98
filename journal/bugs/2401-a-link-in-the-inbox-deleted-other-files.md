# 2401: a link in the inbox deleted other files

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A link named `.claim-N` led the gateway to another bank's outbox, whose files it named in admi.007 and deleted.

**The cause.** Only the last part of a path was opened without following links.

**The fix.** `Folder` holds an open folder, and each call takes one name within it and follows no link. The outbox and HTTPS use it too. The outbox
also followed the umask. It is now made private, and its files are open to its group only as far as the folder is.

**Which test shows it.** `no_link_in_the_inbox_or_the_outbox_is_followed`, and `an_outbox_is_private_until_it_is_opened_to_a_group`.

**What it cost.** A program that reads the outbox as another user needs the outbox's group.
