# `delete` took the rows of a tab-separated `.txt` table for ids

**Found by** a review of the fixes to `delete`.

**How it showed.** A `.txt` table without a column `id` gave exit 0 and deleted nothing.

**Cause.** A `.txt` file counted as a table only if its header had that column. Otherwise each whole line was an id.

**Fix.** A list with a tab in any line that is not blank is refused, and the message names the line and the options that read a table.

**Test.** `DeletionFilesTest.columnsBetweenTabsAreNotTakenForIds`.

**Cost.** An id that holds a tab must now be deleted through a table with a header. Commas, semicolons and bars are usual in ids, so a `.txt` table that has those and no column `id` is still read as a list, whose receipt names its unknown ids.
