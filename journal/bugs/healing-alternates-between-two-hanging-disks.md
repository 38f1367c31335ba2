# Healing alternated between two hanging disks, and never tried a sound third

A tester killed one of a file's two holders. On two of the three other nodes, writes of stored files hung. The orders failed on those two in turn, and the file stayed on its last copy.

**Cause.** `OrderTracker` forgot a file's failures a minute after its last rest, even while its next order was out. An order that hangs also takes a minute.
So [the list of nodes that had refused the file](healing-never-reaches-the-node-with-room.md) never had more than the latest.

**Fix.** Nothing is forgotten about a file or a node that has an order under way.

**Test.** `ReplicationPlannerTest.aFileIsOfferedToEachNodeAlthoughEveryOrderHangsUntilItsLimit`.

**Cost.** None.
