# A record that an early release loaded may miss its newly loaded copy (open)

**Found by** [the trials of the preset](../marc-preset.md).

**Checked again** on a running node. The first release, and then 0.4.0, loaded 11,168 real government records. After the upgrade this release
loaded them under another source, and the preset matched every record with its copy, both times. The HathiTrust records were not tried again.

**Why the rest stays.** A batch stores the values that its release read, not the file. Fields that were not read then cannot be made now, and
a Parquet duration that was stored as a bare integer has lost its unit. Only loading the source again mends that, as the changelog says.

**Test.** `aSparseRecordOfAnOlderReleaseMeetsItsCopyUnderAnotherNumber`, a known issue.
