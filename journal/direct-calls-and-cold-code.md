# Direct calls, and other ways to run cold code faster

A quiet participant takes 200 µs for a wake-up whose work would take 40 with warm caches. In the release build of `72e20d23`, 201,000 of 297,000 calls went through the global offset table.
Each such call loads from a page that the process has to itself, and is an indirect branch that a cold predictor misses. With `relro-level=partial` and `-z now`, 3,000 of 513,000 do in a quick build.
The program is still position-independent, and `readelf` shows `BIND_NOW` and both tables inside `GNU_RELRO`. Side by side, participants took 3.0 to 4.4% less CPU.
