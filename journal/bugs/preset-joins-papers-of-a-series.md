# The preset joined two papers of one series

**Found by** the invented cases.

**How it showed.** Two full records that differed only in "Papers ; 12" and "Papers ; 13" matched.

**Cause.** Another number in a series cost 22, and a long title with all else equal earns a little more.

**Fix.** A long title earns nothing if two full records give it other numbers. Records from cards often misnumber a volume, and score as before.

That lost one true pair of the HathiTrust sample, whose records name two series. A list of ten or more numbers may now have a slip, which gained another. Both changes were made while looking at that sample. It has 4,746 true pairs and 9 false ones, as before.

**Test.** The case "Papers of a series that differ only in their numbers" in `marc-cases.txt`.

**Cost.** One level compares words where it compared whole values. A saved copy of the preset keeps its old rules.

**What failed.** A level of its own for full records left no room for a user's comparison under the limit of 2^62 outcomes. Dropping a level of `language` to make room lost five true pairs. [A higher cost for all records](preset-errors-that-are-rates.md) loses three to nine.
