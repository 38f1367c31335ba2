# Calls to a store ignored `HTTPS_PROXY`

**Found by** an independent test of object storage.

**How it showed.** Behind a firewall, a command tried the `https://` endpoint directly and exited 3.

**Cause.** The SDK reads only the variable of the proxy's own scheme, which is `http`.

**Fix.** `BucketSettings` chooses the variable by the endpoint's scheme. `HTTP_PROXY` remains the last choice for an `https://` endpoint, as in 0.6.0.

**Test.** `BucketProxyTest`. A password was tried only with the real command and a loopback proxy. There the JDK sent 60 requests with a wrong one, so its retries are now bounded.

**Cost.** A store that is reached directly although `HTTPS_PROXY` is set must be named in `NO_PROXY`.

**Not taken.** Only telling the SDK the other scheme. It matches whole hosts, so `.example.org` in `NO_PROXY` would not spare a local store. And it puts a proxy's password on the request, which the JDK sends inside the tunnel.
