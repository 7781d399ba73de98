# 11100 to 11107: the console misled about accounts, sums and duplicates

**Who found them.** An independent, model-run test of the console, on the demo.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 11100 | An issuer froze a misspelt account, and the real one went on delivering | An issuer cannot know which accounts exist, so any name is taken | The review looks among up to 100,000 holders, past ones too, and warns if the account has never held the instrument |
| 11101 | The owner of a frozen account was told "Insufficient funds" | The outcome is the same for all parties, and must not tell of a freeze | The review warns of the party's own freeze, and lists say "or a freeze" |
| 11102 | With its issuer down, a holder saw "Due 0.00" | The sums are of filed payments | It shows "Not filed" to a party that held the instrument at the record time |
| 11103 | Revoke acted on one click | | It asks |
| 11104 | The warning of a duplicate fired for the other direction, missed another account, and listed an offer twice | Likeness ignored the direction, went by accounts, and took an offer's trades for further entries | It goes by direction and by parties, and an offer stands for its trades |
| 11105 | A review said "Not confirmed" of a trade that had committed | Only the list above the form looked the id up | The review does too |
| 11106 | A misspelt filter looked like an empty account, a reload put an earlier one back, Holdings showed no freeze or maturity, a change led to page 1 without a word, and Events was too wide | | A filter says if its account was never opened, and that of Holdings is in the address. Holdings has badges. Accounts keeps its page, and says what was done. Events wraps |
| 11107 | An opening promised too much, a coordinator waited for the coordinator, an open account was reviewed as new, and messages named fields of the API | | The words are mended, and the review of a new account looks its name up |

**Which tests show them.** The last of `accounts.rs`, `events.rs`, `offer_guards.rs` and `truthfulness.rs`, and the first of `clicks.rs`, in a real browser. None covers the page that Accounts keeps, the badge of a maturity or the width of Events.

**What it cost.** An issuer's freeze waits for its look-up, and goes on if that fails. Holdings makes one more call each time, and shows the freezes of the first 10,000 accounts.

**What is left.** The API and the command line still take a freeze of any name without a warning. A freeze ahead of an account's first holding is a sound use.
