# 4041: earlier states filled the disk of an older build

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A participant ran the new build for some seconds, and was put back to format 5. Its pruning never freed what the store had held then.

**The cause.** The hard links of [3643](3643-resume-log-on-a-new-store-stranded-members.md) were in a folder that format 5 does not know.

**The fix.** They are now in `data/outdated`, which every older build deletes as it starts. Keeping none until the upgrade was rejected, since it would bring 3643 back until then.

**Which test shows it.** The script 4041, which needs root and the older build.

**What it cost.** Nothing.
