# Times that cannot be meant

**The problem.** A read at an offset in milliseconds is a read in January 1970, and got an empty statement with HTTP 200. An expiry in milliseconds got `REFUSED`.
A lower bound in nanoseconds waited until its token expired.

| option | verdict |
| --- | --- |
| a fixed floor, such as the year 2020 (argued) | It catches the units, but still gives an empty statement for a day before the ledger existed. |
| the first offset that the node has read (argued) | A member that was admitted later would refuse times that its peers accept. |
| the founding, carried in the roster (built at `d22dc0c`) | Chosen. Every node has the same floor. |
| guess the unit and convert (argued) | A ledger should not guess what a deadline means. The guess goes in the message. |

The ceiling is 100 years from the node's own offset. The Rust client's users write "for ever" as 2^64 - 1, and a language without unsigned numbers would write 2^63 - 1,
so a deadline of at least that is valid. Today in nanoseconds is a fifth of it. A read at "for ever" can never be answered, and is an error.

The check is in the API's handlers and not in the cores, so a hostile member's times in the log are judged as before.

**What I got wrong.** I thought that a check at the node covered every client. `harbourline updates --after` with a time in nanoseconds still printed an empty list,
because the command saw that the time was past the present and never asked. It now asks. Three tests used 1 as "an expiry that has passed", and the driver could read up to 2 s before the founding.

**Run it again:** `cargo test --workspace --test api -- times command_line`.
