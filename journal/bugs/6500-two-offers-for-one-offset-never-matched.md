# 6500: two offers for one offset never matched

**Who found it.** The simulator, with the seeds 180405004009 and 180300710207. In 180505022007 one offset stood for two dates.

**How it showed.** Two offers gave the same `settle_from`. A calendar came between them, and they stayed unmatched until they expired.

**The cause.** A node took an offset for the last date that had opened at it. The calendar gave that offset to another date, so the two offers were filed under different ones.

**The fix.** [An offset is an offset, and a date a date](../a-date-is-stored-as-a-date.md).

**Which test shows it.** `two_offers_that_give_the_same_match_whatever_calendar_comes_between_them`. The seeds draw other runs since, so they prove nothing.
