# Unfinished handshakes took a node out of its cluster and past its memory

An independent test of security held 3,600 connections with six bytes each, and no certificate. The node ran out of direct memory, and every real call waited for it.

**Cause.** Each took 85 KiB of direct buffers, their number had no bound, and every byte renewed the time limit. HTTPS and the Raft port had no bound either.

**Fix.** `Handshakes` bounds them on both ports: one for each 2 MiB of heap, from 128 to 4,096, for 30 s each. Beyond that the oldest is closed.
Closing at once would also hit a crowd of real callers, so new connections first wait in the kernel's queue, for as long as handshakes keep succeeding.
A stranger's buffers are on the heap, where closed connections cannot pile them up.

**Tests.** `TlsRpcTest.unfinishedHandshakesAreClosedAtABoundAndCallsGoOn`, `RaftPortGuardTest`, `HandshakesTest`.

**Cost.** A flood delays new connections by up to 3 s when it begins. One that opens more than the bound within one real handshake can still close that one.
