# 10513: members under `--previous` handed back no lost suspension

**Who found it.** An independent test of the operator's tools.

**How it showed.** A suspension that the store had missed was lost with the sequencers' and mediators' disks. Every member's machine was running, and after `resume-log` the suspended party paid.

**The cause and the fix** are those of [10501](10501-previous-kept-members-from-vouching.md). The machines had started the old build, which could not read the changes that it would have handed back.

**Which tests show it.** Its script, and the test of 10501.
