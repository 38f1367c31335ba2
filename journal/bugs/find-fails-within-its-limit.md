# `find` failed within its limit

**Found by** a tester of the limits.

**How it showed.** A term of 1,000 Chinese characters was refused. A far longer search was repeated for 30 s, and exited 3.

**Cause.** The terms travelled in a URL, of which a node reads 8 KiB. It closes the connection on a much longer one, which the client took for an outage.

**Fix.** `find` takes a form, as `pairs` does. The client refuses any URL of over 8 KiB before it sends it.

**Tests.** `SearchIT` and `ApiCallTest`.
