# A node closed working HTTPS connections after 30 s

**Found by** an independent test of the fixes to readers and reads.

**How it showed.** Uploads and exports of some clients broke off exactly 30 s after they connected. A gap of 2 ms between the handshake and the request was enough.

**Cause.** The new deadline for handshakes waited for Jetty's event, which does not come if the handshake's last bytes arrive alone.

**Fix.** A connection's first request also completes its handshake.

**Test.** `WebServerTest`.
