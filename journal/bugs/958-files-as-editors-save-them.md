# Bug 958: a genuine receipt with a byte order mark was called no receipt

**How it showed.** `harbourline receipt t1 > t1.json` in Windows PowerShell writes UTF-16, and `verify` then said "The file is not a receipt. Do not rely on it".

**The fix.** Every file that a person may save goes through `input::decode`, which is one call of `encoding_rs`: UTF-8, unless a byte order mark says otherwise.
Nothing is guessed, so Latin-1 is refused by the word "encoding". A guess would change a memo, and so a trade.

**The siblings** were every TOML file, seeds and keys, certificates, legs, request bodies and the Python client's profile. Two were worse than a refusal.
A mark at the start of `revoked-tokens` hid its first line from a running node. A mark in a PIN file was sent to the token as part of the PIN, and used up one of its few tries.

**A syntax error is not a forgery.** `verify` now has three answers. `RECEIPT_UNREADABLE` is for what is not sound JSON, `BAD_KEY_FILE` for a fault in the keys, and `INVALID_RECEIPT` for a
receipt that was read and does not hold. An empty `keys.json`, which is what a failed export leaves, used to be read as `{}`, and the receipt got the blame.

**Tests.** `tests/api/saved_files.rs` saves every file of a new cluster again, with a mark and CRLF, in UTF-8 and in UTF-16, and then runs the cluster from them. That needs no list of readers.

A receipt, public keys, legs, a profile and a consortium's file were also rewritten in 158 ways in which people save or mistype them. None was misread. A receipt whose memo an editor has
normalised to NFD fails, and must: the memo's bytes are what was signed.
