# 2502: an abandoned proposal undid a later correction

**Who found it.** An independent test of the operator's tools, at `85bf3a9d`.

**How it showed.** A signed proposal for three decimals was left, and two were put in force. One governor then submitted the first.

**The cause.** Additions had no topic, since their order was thought not to matter. With reference data it does.

**The fix.** In every format, `show`, `sign` and `submit` refuse a proposal that would replace the reference data of a name which another change has described since. From format 6 on, an addition of one name also has that name as its topic, so the log itself refuses it.
An entry has room for one topic. So where either change lists several names, a governor with a program of its own could still hand the signed entry in. `void-proposals` prevents that.

**Which test shows it.** `an_abandoned_correction_does_not_undo_a_later_one`, for decimals, ISINs, BICs and files.

**What it cost.** Two proposals for one name conflict even if one gives decimals and the other an ISIN.

**What was left** is [3732](3732-an-overtaken-list-of-names-undid-a-correction.md).
