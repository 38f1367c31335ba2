# An export opened a file with an access control list to its whole group

**Found by** an independent test of release 0.4.0.

**How it showed.** The list was gone, and the mode was 660.

**Cause.** With a list, the group's bits are its mask, and only the bits were copied.

**Fix.** `AccessLists` copies the lists through the C library, as Java has no interface for them, and removes an inherited one that the old file lacked. If that fails, the group's bits are cleared.

**Test.** `AtomicOutputTest.keepsTheAccessControlListOfWhatItReplaces`.
