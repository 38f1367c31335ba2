# The Python client's timeout cut a steady upload

**Found by** an independent test of the Python client.

**How it showed.** 35 MiB at 2 MB a second failed at every try under `timeout=10`.

**Cause.** The body was one write, so the timeout covered all of it.

**Fix.** The body goes in pieces of 64 KiB.

**Test.** `test_a_steady_upload_outlasts_the_timeout`.
