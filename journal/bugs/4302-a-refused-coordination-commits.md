# 4302: a refused coordination commits

**This bug is open.** An independent, model-run test of the core found it.

**How it shows.** With one replica paused, a retry of a coordination with a nearer expiry is `REFUSED` at the twin, and the trade commits.

**Cause.** A repeat that hangs up drops the expiry that the other replica had logged. The fixes of 3900 and 4203 brought this in.

**Fix.** [A patch](../fixes-of-totals-and-expiries.patch) against `093345ff` makes its script hold, with those of 4202 and 4223. It is not applied, as it has had neither the full tests nor an independent one.

**Which test shows it.** Its script in `checks/breaches` is expected to fail.
