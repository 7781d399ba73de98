# 4502: a description with a currency and a year is refused

**Who found it.** It was left by the fix of [4204](4204-a-description-that-names-a-currency-was-refused.md), and a model-run test of such remainders showed it.

**How it shows.** A file whose quoted description of two lines began `Bund, EUR, 2031` was refused for a stray quote.

**The cause.** That line reads as a row with an instrument and an amount.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
