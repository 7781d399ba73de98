# 4047: `label-store` as root shut the sequencers out of the archive

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** The command succeeded on a new share, and nothing was archived.

**The cause.** It made the folder `archive` as root. This is bug 327 in another command.

**The fix.** The folders and labels that it makes go to the owner of the folder above. Giving up root's rights first was rejected, as the two parts of a store may have different owners.

**Which test shows it.** `what_labelling_makes_belongs_to_the_shares_owner`, which failed without the fix. It shows the bug only when it runs as root.

**The cost.** None.
