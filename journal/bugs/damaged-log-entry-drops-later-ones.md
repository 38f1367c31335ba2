# One damaged log entry dropped all later ones

**Found by** an independent test of release 0.4.0.

**How it showed.** One bit flipped in the open segment of a one-node cluster. It started by itself without three data sets, and deleted records were back.

**Cause.** Any bad entry in the open segment counted as a torn last write.

**Fix.** `StoredSegment` calls it damage if a good entry follows, or if the entry was written in full: a torn one has zeros at its end or in a whole sector. It also runs where Ratis stops without an error. A damaged log does not count towards a safe start, and is kept when `cluster recover` supersedes it.

**Test.** `DamagedSegmentTest` flips a bit in each byte of a real segment, and cuts it at each.

**Cost.** The open segment is read twice at a start. A disk that tears writes in other ways makes its log count as damaged.

**What remains.** Damage that zeroes the end of the log, or raises the length of its last entry, is a torn write in every respect. Only other voters guard against that.
