# Bug 1511: consent could not be repeated after the import

It was found by following the manual. `import --consent` grants a mandate whose total is the position's amount. The import uses that up, so a second consent found a mandate that "does not cover this", and advised widening it.
A host that had added one row to its file was stuck.

A mandate under which just that amount has been received now counts as done. Any other used mandate is still refused, since the issuer would refuse that account too.
`positions_are_imported_once_with_consent_and_a_wrong_row_imports_none` repeats the consent.
