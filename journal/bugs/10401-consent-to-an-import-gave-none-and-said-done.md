# 10401: consent to an import gave none, and said that it was done

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** With a mandate that was partly used, `--consent` and `--check` passed, and the import failed with 60 of 90 positions issued. A second client with the same amount as the first could never be imported.

**The cause.** `covers` guessed that whatever a mandate had been used for was a part of this very file.

**The fix.** The guess is gone. If a mandate has no room for all of a party's rows, `--consent` reads which of those accounts have ever been used, as the import does, and wants room for the rest. Otherwise it names the line.

**What is left.** An issuer is not shown what a mandate has used, so its own `--check` still passes if the holder has not run `--consent`.

**Which test shows it.** `consent_counts_as_given_only_if_the_mandate_has_room_for_what_is_still_to_be_issued`.

**What it cost.** A listing of the holder's accounts, only where a mandate stands and seems too small.
