# `cluster restore` brought a revoked credential back

**Found by** an independent test of the operator's tools.

**How it showed.** A key that was refused before the restore could load after it. A forced recovery could do the same.

**Cause.** The revocation was part of the history that was lost.

**Fix.** The first start after either suspends all credentials of sources. `cluster resume-credentials` accepts those that are still listed.

**Test.** `ForcedStartTest.credentialsWaitForTheOperatorAfterAForcedStart`.

**Cost.** One more command before libraries can work again. They need new connection files then anyway.

Nodes of 0.6.0 suspend nothing, and the command's first message claimed otherwise for a backup that goes back to that release.
