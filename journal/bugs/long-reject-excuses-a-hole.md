# A long usual reject excused a hole that began in it

**Found by** an independent test of connectors.

**How it showed.** A row with a cell too many came every night. A sector of 0xFF began late in that cell, and 19 records were removed.

**Cause.** A reject's hash covers the start of each cell, and the row's length only after a fault of a value. Surplus cells were never checked for one.

**Fix.** Undecodable bytes in a surplus cell are such a fault.

**Test.** `HoledDumpsTest.aLongUsualRejectExcusesNoHoleInItsSurplusCell`.

**Cost.** None.

**What I rejected.** Hashing every row's length would also show a sector of blanks there, which no sound row shows either. It changes the hashes that 0.6.0 stored, and had blocked sources before.
