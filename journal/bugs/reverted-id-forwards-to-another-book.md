# An id that a revert retired led to another book

**Found by** an independent test of the core.

**How it showed.** A record left one entity, and came back as another book under a new lasting id. After a revert of that night, the new id led to the first book.

**Cause.** A revert removes the night's new records without noting their departures. The look-up found the departure from the record's earlier life. The tests' model had the same slip.

**Fix.** The rows of an id that a revert retires have a mark. For such an id, departures from before its issue do not count.

**Test.** `LastingIdsTest.aRevertedIdDoesNotLeadWhereItsRecordWasBefore`. The model now ignores every departure from before an id existed.

**Not chosen.** The same filter without a mark would drop the departures that are rebuilt from 0.6.0, whose issues are only ranks. Noting departures at a revert would let older ids follow a false merge of the night that was taken back.

**Cost.** One byte for each member of a new id. Rows that earlier builds of 0.7.0 wrote have no mark.
