# A fix made the preset merge a "Second improved edition" with a third

**Found by** an independent test of the preset's fixes.

**How it showed.** "Second improved and enlarged edition" lost its number.

**Cause.** [The fix for printings](preset-printing-hides-edition.md) dropped a number before any word with "impr" in it, unless "ed" followed at once.

**Fix.** The number stays if such a word comes anywhere before the next number.

**Test.** A case in `marc-cases.txt`.
