# A lean protocol on BoringSSL between nodes

## Problem

On 1,000 one-core nodes, each node opens about 1,000 connections, accepts as many, and moves about
300 MB each way in the shuffle. It does so once, in a JVM that has not compiled that code. Earlier
trials gave Jetty 210 MiB per CPU-second with TLS, and 17 s for 1,000 cold handshakes in the JDK.

`TransportBenchmark` runs two fresh JVMs on one core and adds up both sides, compiler threads
included. The machine was busy (load 15 to 48 on 32 cores), so runs differ by up to 2x. A range is
two runs; a single figure is one.

## Options

| | Jetty, JDK TLS | Jetty, BoringSSL | lean, JDK TLS | lean, BoringSSL |
| --- | --- | --- | --- | --- |
| 1,000 connections, cold, CPU s | 27.3 | 8.4 to 10.6 | 19.6 | 3.3 to 3.7 |
| first 1,000 downloads of 300 KiB, CPU s | 14.0 | 10.2 to 10.8 | 4.7 | 1.0 to 1.3 |
| third 1,000, CPU s | 3.8 | 4.0 to 4.8 | 1.5 | 0.5 to 0.6 |
| uploads of 4 MiB, second round, MiB per CPU s | 358 | 257 to 379 | 179 | 385 to 617 |
| downloads of 4 MiB, MiB per CPU s | 298 | 264 to 302 | 332 | 548 to 957 |
| 10,000 small calls, CPU s | 7.8 | 10.8 to 11.1 | 1.9 | 1.4 to 1.6 |

Jetty's client and server are commit 3772b72, and the lean protocol is c7e56f3. In either,
`-Dorg.apache.ratis.thirdparty.io.netty.handler.ssl.noOpenSsl=true` selects the JDK's TLS.

The first guess was that cryptography is the cost, so a native TLS under Jetty would do. It fixed
two thirds of the handshakes and little else: a cold 300 KiB download still took 10 ms, and a small
call 1 ms, against 0.04 ms in the warm trials. The time falls with each round, which points at
interpreting and compiling the asynchronous HTTP stack. Steady-state figures had hidden that.

So calls between nodes use a few length-prefixed fields on a blocking socket, one call at a time
on each connection, with virtual threads on the server. Four TLS records share one system call.
A profile of this version is flat: about 1 ms of handshake a connection, and 40% in the compilers.

BoringSSL is the build that Ratis already ships, so it adds no dependency. The price is that we
import Ratis's relocated Netty classes. Conscrypt and a warm-up at start were not tried.

## What it cost

- About 800 lines of our own for framing, driving the TLS engine and time limits.
- Netty's engine differs from the JDK's. After a delegated task it reports NEED_UNWRAP although it
  has something to send, and the first version waited for ever. It now wraps after each task.
- Nobody watches an idle connection, so a dead one is found on use. The call is then sent once more
  on a new connection. Callers already had to allow for doubled calls.
- The API stays on Jetty and on the same port. One plain first byte tells the two apart.

## Smaller choices

- All nodes share one certificate, so its signature is checked once and remembered.
- Virtual threads get at least 32 carriers. They are never preempted, so with the default of one on
  a one-core node, a busy handler would block heartbeats.
- No multiplexing: a call never waits behind a bulk transfer or a long poll. An idle connection
  gives its 85 KiB of buffers back.
