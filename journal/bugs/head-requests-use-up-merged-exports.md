# Eight HEAD requests blocked everyone's `merged`

**Found by** an independent test of limits and rights.

**How it showed.** Ten seconds after them, a GET got 503.

**Cause.** The hold was released in the body's writer, which a HEAD never calls.

**Fix.** The release is tied to the end of the request. A HEAD still merges, since only the run can tell the status that a GET would get.

**Test.** `SharedNodeIT.aHeadRequestKeepsNoExport`.
