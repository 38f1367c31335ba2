# A broken table must not look whole to any HTTP client

## Problem

A table is streamed, so a failure can come after the status line. The server then cuts the connection,
and the missing last chunk tells the client. Jetty's `HttpGenerator` uses chunks only on a connection
that stays open. For a request with `Connection: close`, which Python's `urllib` always sends, or over
HTTP/1.0, the body ends where the connection does, and Jetty ends TLS cleanly even when it aborts. Such
a client got status 200 and part of a result. The command line and curl keep their connections open,
so no test had seen it.

## Options

1. Drop the TCP connection without TLS's closing alert. Many clients ignore a missing alert, Python's included.
2. End every table with a marker row or a trailer. Clients that do not look for it gain nothing.
3. Always ask Jetty for chunks, and refuse tables over HTTP/1.0, which has none. Chosen: every HTTP/1.1
   client then reports the break by itself. `BrokenExportTest` reads the raw bytes.
