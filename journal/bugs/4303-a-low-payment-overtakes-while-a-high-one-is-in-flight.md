# 4303: a low payment overtakes while a high one is in flight

**This bug is open.** An independent, model-run test of the core found it.

**How it shows.** A low payment can take a normal one's cash while a high one is in flight.

**Cause.** `would_overtake` counts the high one twice.

**Fix.** None was tried.

**Which test shows it.** Its script in `checks/breaches` is expected to fail.
