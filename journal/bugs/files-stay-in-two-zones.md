# Files were not spread again if a zone returned without one of its machines

An independent test of the operator's tools found 13 of 24 files still in two zones, 150 s after the third had returned.

**Cause.** A dead member stays among a file's holders, and only files whose holders were all live were looked at.

**Fix.** Spreading looks at the copies that count, as healing does.

**Test.** `ReplicationPlannerTest.aHolderThatStaysDownDoesNotKeepAFileInTooFewZones`.
