# Bug 976: Entra ID's and Keycloak's claims granted nothing

A claim had to be at the top of the token, and a list had to be an array. A token without a `kid` was tried only with the first key, so it failed during a rotation.

- **Spaces part names only in `scope` and `scp`.** Splitting every string is the obvious fix, and grants too much: providers write a list of one group as a plain string, so "Former bank-a Staff" would act for `bank-a`.
- **A dot is first taken as part of a name**, and only then as a step into an object. Claims that are named by a URL have dots, and worked before.
- **A token without a `kid` is tried with each key.** If none fits, the node fetches the set again, as for an unknown `kid`.
