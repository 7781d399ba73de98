# 5085: a variable overrode the store's endpoint

**Who found it.** A model-run test against real third-party software.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set for other tools, a node sent its requests there, and never became ready.

**The cause.** `object_store` has two keys for the endpoint, and the configuration set the weaker.

**The fix.** It sets the stronger. Configured credentials likewise outrank `AWS_SKIP_SIGNATURE`.

**Which test shows it.** The script 5085.
