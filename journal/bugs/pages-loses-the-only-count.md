# A fix made the preset merge two books of only plates

**Found by** an independent test of the preset's fixes.

**How it showed.** "312 pages of color plates" matched "96 pages of color plates".

**Cause.** [Leaving described plates out](pages-counts-plates.md) left no count at all.

**Fix.** Plates count if nothing else does.

**Test.** A case in `marc-cases.txt`.
