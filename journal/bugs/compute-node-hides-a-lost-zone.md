# A compute node under an expired name hid a lost zone

**Found by** an independent reading of storage and membership.

**How it showed.** A zone's storage node expired, and a compute node got its address and so its name. The cluster then counted as healed.

**Cause.** A newcomer replaces the holder of its name, which took the storage node off the list of expired ones.

**Fix.** The expired node is renamed to `NAME-ID` instead, and can still return with its disk. Refusing the compute node would have refused what clouds do every day.

**Test.** `AssessSurvivalTest.aLostZoneIsMissedAlthoughAComputeNodeHasTakenItsNodesName`.

**Cost.** None.
