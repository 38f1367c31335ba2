# Healing alternated between two full nodes, and never tried a third with room

A tester filled the three disks that could take a file's copy, started `cluster remove` of a holder, and freed the disk that the leader had not
tried. After 200 s the removal still waited.

**Cause.** The planner took the first rested node of a fixed ring. A node rests only twice as long as a file, so one of the first two was always
rested when the file was.

**Fix.** `OrderTracker` notes for each file the nodes on which its orders have failed. `ReplicationPlanner.target`, which urgent healing, routine
healing and spreading over zones all pass, takes the other nodes first, and then the one whose failure is oldest. Without a failure it chooses as before.

Ranking nodes by their own last failure lost, because that is forgotten after about four tries of other nodes. Skipping nodes that report no room
lost, because it covers only one reason to refuse a file.

**Test.** `ReplicationPlannerTest.aFileThatNodesRefuseIsOfferedToEachInTurn`.

**Cost.** The leader keeps a list of nodes for each file whose order has failed, until a minute after its last rest. A file still rests up to 32 s
between two tries, so each full node that comes before the one with room can add that much.
