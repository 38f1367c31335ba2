# `.mrk` files that were read at once kept raw mnemonics

**Found by** an independent test of release 0.4.0.

**How it showed.** Some records held `B{uml}ur`, and the same file later gave `Bür`.

**Cause.** marc4j fills its table on first use, without a lock. Its table also spells `{szlig}` as `ss`, and lacks
`{euro}`.

**Fix.** `MarcTextReader` fills the table when its class is loaded, and knows the two newer letters.

**Test.** `MnemonicsRaceTest`, in a fresh class loader, and `MarcRecordsTest.mnemonicsForNewerLettersAreRead`.
