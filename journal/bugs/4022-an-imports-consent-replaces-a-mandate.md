# 4022: an import's consent replaced a mandate

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A clerk granted a mandate while `import --consent` ran. Both succeeded, and the import's narrower mandate stood.

**The cause.** The import decided on one listing, but each batch of grants took a fresh `as_of`. This is bug 2012 in another command.

**The fix.** Each batch gives the offset of the oldest listing on which it was decided.

**Which test shows it.** `consent_replaces_no_mandate_that_is_granted_while_it_runs`, which failed without the fix.

**The cost.** Such an import ends with `ID_CONFLICT`, and has to be run again.
