# 5080: the feed took passing failures for final ones, and the reverse (5081, 5090, 5091)

**Who found it.** A model-run test against real third-party software.

**How it showed.** A running feed ended when PostgreSQL could not fork (5080), and in the middle of a restore, for want of a right (5081) or a key (5091). Behind PgBouncer it tried a wrong password three times a second for ever (5090).

**The cause.** It listed the failures that pass, and took all others for final. No such list is ever whole. PgBouncer gives all its errors the code of a broken connection.

**The fix.** The list is now of those that are final: a refused login, in the pooler's words too, and a certificate that is not trusted. Once a feed has used the database, it waits for any other, says why, and backs off to 2 s.
At its start a missing database, right or TLS still stops it, since that is far likelier a mistake. Adding each new code to the old list lost, as the fourth fix of one kind.

**Which test shows it.** The scripts 5080, 5081, 5090 and 5091.
