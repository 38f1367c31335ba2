# A MARC record that broke off took the next one with it

**Found by** an independent test of release 0.4.0.

**How it showed.** Of 100 records, 98 loaded and one was rejected.

**Cause.** All up to the next terminator was skipped as one record.

**Fix.** A record whose directory does not hold ends at the next leader. The same search follows a stretch of over 4 MiB
without a terminator, and runs at the file's end. A last field that holds a terminator is not believed, as the next
record may fill the gap exactly. In `.mrk`, a leader inside a line starts a record.

**Test.** `DamagedRecordsTest` damages seeded records in ten formats, and checks that each counts once and the sound
ones are unchanged. `Iso2709Test` has the rare cases.

**Cost.** One more pass over each record's directory and last field. A record cut after its first byte cannot be told
from a long leader, and is not counted.
