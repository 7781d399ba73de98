# 3866: new sequencers missed a renewal of the bucket's key

**Who found it.** An independent, model-run test of the operator's tools, as a lead.

**How it showed.** A replica from `add-sequencers` read a copy of the credentials in its own folder, and not the file that operators renew.

**The cause.** The command treated every such file as an object server's key.

**The fix.** An absolute path is kept, as `init` keeps it. On separate machines, the command names that file among those to copy.

**Which tests show it.** The script 3866 failed without the fix. It reads the setting, and runs no bucket.

**What it cost.** Replicas that were added earlier keep their copies until `credentials` is changed by hand.

**A lead beside it,** which was only read. Credentials inside a node's folder, such as an object server's, are copied from the records. On separate machines those are what `init` made, and the command cannot know of a change at a node.
The manual's steps had the operator copy a replaced archive key, but left these out. They now name both.
