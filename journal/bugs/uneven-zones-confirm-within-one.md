# Zones of 3, 1 and 1 nodes confirmed loads within one zone

**Found by** a second reading of [the last fix](uneven-zones-count-as-healed.md), which only changed the status.

**How it showed.** In the test: with the small zones full or down, a save put all three copies into the large one.

**Cause.** A file needed two zones only where the votes could survive the loss of a zone too.

**Fix.** It needs two wherever three are named (`DurabilityRule.needsTwoZones`). The operator waives that by naming fewer.

**Test.** `DurabilityPolicyTest.unevenZonesConfirmNoFileWithinOneUntilFewerAreNamed`, which replaces one that asserted the opposite, and `ZonesTest.norDoesItWhereTheZonesAreTooUnevenToLoseOne`.

**Cost.** Such a cluster saves nothing while all its small zones are down or full, though that may be only two machines. A node in any other zone ends the wait.
Runs save files too, so `records` then waits as well, as a tester saw on five nodes. An export can be made again, and could do without a second zone.

Refusing every load in uneven zones was weighed. One expired node can make even zones uneven, and so does a rolling change of zones, so it would stop sound clusters.
The large zone still has most votes. Its loss needs `cluster recover --force`, and the status goes on saying so.
