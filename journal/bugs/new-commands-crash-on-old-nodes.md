# Operators' commands crashed on nodes of the last release

**Found by** an independent test of the operator's tools.

**How it showed.** `cluster status` ended in a `NullPointerException`.

**Cause.** A node's status did not name its version, so an older one was read with fields missing.

**Fix.** The status carries the versions, and `AdminClient` refuses any other. `cluster start` asks the running nodes before it starts one, which would upgrade that folder.

**Test.** `AdminClientTest.passesOverAnotherClusterAndRefusesAnotherRelease`.
