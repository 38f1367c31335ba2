# One library's exports blocked everyone's `merged`

**Found by** an independent test of limits and rights.

**How it showed.** While a library held eight exports, the nightly one exited 3.

**Cause.** All callers counted in one group.

**Fix.** Each role has its own limits, and one library gets a quarter of the libraries'.

**Test.** `SharedNodeIT.eachCredentialHasItsOwnLimitOfExports`.

**Cost.** A library has two whole exports at once. The three roles together may store 24, where all had 8.

**What failed.** At first a library could still add its hold to the operator's exports, and so use up that limit. Every route now checks whose export it is before it holds it.
