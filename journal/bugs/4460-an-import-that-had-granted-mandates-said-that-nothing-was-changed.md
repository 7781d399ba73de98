# 4460: an import that had granted mandates said that nothing was changed

**Who found it.** A model's reading of the code.

**How it showed.** After a conflict (4022), `import --consent` said both that nothing was changed and that a second run would do the rest.

**The cause.** It passed on the node's message, which speaks of one of its many calls.

**The fix.** It says that what it has granted stands.

**Which test shows it.** A further assertion in `consent_replaces_no_mandate_that_is_granted_while_it_runs`.

**The cost.** None.
