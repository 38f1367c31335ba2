# A repeated `drop job` reported success for a job that never existed

**Found by** a reading of the client.

**How it showed.** If the first attempt broke or got 503, a mistyped id gave "Dropped" and exit 0.

**Cause.** The client takes 404 on a repeated `DELETE` for a sign that an earlier attempt got through.

**Fix.** It first asks for the job. A 404 after that means that the job existed and is gone.

**Test.** `JobDropTest`.

**Cost.** One more request for each drop. A preview has no status, so its drop is not checked in this way.
