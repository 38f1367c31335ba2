# Compute nodes hid lost storage nodes from the alert

**Found by** an independent test of the operator's tools.

**How it showed.** With three of eight storage nodes expired and three compute nodes up, no alert held.

**Cause.** The alert compared all members with the number of storage nodes.

**Fix.** It uses the new gauge `evenmatch_storage_nodes`. A label on the old gauge would have changed users' queries.

**Test.** `MetricsTest`.
