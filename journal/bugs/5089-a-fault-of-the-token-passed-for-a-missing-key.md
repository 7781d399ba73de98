# 5089: a fault of the token passed for a missing key

**Who found it.** A model-run test against real third-party software.

**How it showed.** One `CKR_DEVICE_ERROR` during a decryption gave a final `PKCS11_KEY_MISSING`.

**The cause.** Modules differ in how they report a tag that does not hold, so every failure was taken for that.

**The fix.** After a failure the key must open something that it has just sealed, and then fail once more. Otherwise the token has failed. A list of codes lost, since modules do not keep to one.

**Which test shows it.** The script 5089.
