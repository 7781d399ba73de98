# 4045: machines that wrapped their keys at once could not open them

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** Two machines that shared a new token ran `wrap-keys` together. Both succeeded, and one node then failed with `PKCS11_KEY_MISSING`.

**The cause.** Each made a key of the same label, and unwrapping tried only one. PKCS#11 has no lock across machines.

**The fix.** Unwrapping tries each key of the label, and the tag of AES-GCM tells the right one. Files that were already affected open too.

**Which test shows it.** `secrets_open_although_two_machines_have_each_made_the_tokens_key`, which failed without the fix.

**The cost.** None.
