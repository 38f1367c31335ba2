# A fix made the preset merge books of plates that have a few pages before them

**Found by** an independent test of the clients and the preset.

**How it showed.** "[4] p., 312 p. of color plates" matched "[4] p., 48 p. of color plates".

**Cause.** Plates [counted only alone](pages-loses-the-only-count.md), so both had four pages.

**Fix.** Plates also count beside fewer than ten pages.

**Test.** "Books of plates with a few pages before them" in `marc-cases.txt`.
