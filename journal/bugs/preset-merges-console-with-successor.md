# The preset merged a game for "Xbox" with that for "Xbox 360"

**Found by** an independent test of the clients and the preset.

**How it showed.** Records that differed only in 753 matched.

**Cause.** One platform's words may be part of the other's, so that "Sony PlayStation 3" matches "PlayStation 3".

**Fix.** `platform` joins a console to its model first.

**Test.** "A console is not its successor" in `marc-cases.txt`.
