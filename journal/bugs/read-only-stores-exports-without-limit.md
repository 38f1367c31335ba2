# The read-only credential stored exports without limit

**Found by** an independent test of limits and rights.

**How it showed.** It held 300 exports of a dropped data set, and `jobs --all` listed none.

**Cause.** `records` started its runs without a limit, and a held export counted as dropped.

**Fix.** Every export starts through `StartLeased`, which takes limits. `jobs --all` lists held exports.

**Test.** `LeasedRunsTest` and `SharedNodeIT.eachCredentialHasItsOwnLimitOfExports`.

**Cost.** A role's 65th export of `records` at once gets 503.
