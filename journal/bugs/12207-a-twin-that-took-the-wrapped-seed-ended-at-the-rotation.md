# 12207: a twin that took the wrapped seed ended at the rotation

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** It ended with `MISSING_KEY`, and asked for the seed file that it had.

**The cause.** Each folder has its own data key. The running twin needed the token to open the copy, and the PIN was gone.

**The fix.** `wrap-keys` puts a foreign file under the folder's key, and the manual has that step. `rotate-keys` refuses while a running node cannot read its seed file, and names the node and the step. No node can open that copy without the token, so the script now follows the refusal's advice before it asks that both twins go on.

**Which tests show it.** The script 12207, and `a_twin_that_takes_the_wrapped_seed_outlasts_the_rotation`.

**What it cost.** One more step for such a twin. With `--trust-file`, or a health port that the governor cannot reach, it still ends with `MISSING_KEY`, after a line with the token's error.
