# Two members' long `$8` could mix

**Found by** a reading of the known issues.

**How it showed.** Two members with `$8 1001` had their captions and volumes linked to each other.

**Cause.** A number of four or more digits was taken for a system's id, and kept. Raised short numbers could reach it too.

**Fix.** A member keeps its numbers unless an earlier member has one of them, and then gets the next free ones.

**Test.** `MergedMarcTest`.

**Cost.** Some links have other numbers than before.

**What else was considered.** Renumbering all links would lose the holdings' ids that some systems put in `$8`.
