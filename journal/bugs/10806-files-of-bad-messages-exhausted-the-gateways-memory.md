# 10806: files of bad messages exhausted the gateway's memory

**Who found it.** An independent, model-run test of access and bad input.

**How it showed.** Twenty files of 50,000 empty `Document`s, 11 MB in all, ended the gateway under a cap of 1 GiB.

**The cause.** A claim was bounded by its files and bytes, and an answer is far larger than such a message.

**The fix.** A claim takes no further file once it has 16,384 messages. The files were cut already, to see that they are whole. A claim that an earlier release has made and not taken is still taken as one.

**Which test shows it.** `a_claim_is_bounded_by_its_messages_and_leaves_the_other_files_in_their_order`.

**What it cost.** A few more syncs for a backlog of large files. The script's files now take 124 MiB, and ten times as many took 347 MiB for their first three million answers.
