# Certificates that change while nodes run

## Problem

Nodes trusted the first certificate of `ca.pem`, and read their files once. A leaked key or a new host name meant stopping every node, and an expired certificate was called "not of the cluster".

## Decisions

- **Files are read again when they are used,** at most once a second. A watcher of the folder misses a Secret's swapped link, a signal needs someone to send it, and a thread would serve nodes only. This way a long `ui` or `changes --follow` rotates too. SIGHUP is ignored.
- **The three files change together or not at all.** They are copied one by one, so a node takes them only if the key fits the certificate and the bundle trusts it. A mistake leaves the node on its old files.
- **TLS contexts stay.** Their key and trust managers look at the current files. Netty keeps keys by alias, so each change gets another alias. Building new contexts would need a restart of the Raft server, and so a new Raft id.
- **Open connections are checked again after a change** (`PeerCheck`). Otherwise a thief's connection, or a resumed session, would outlast the removal of its authority. Closing all connections would fail calls that are under way. The check closes one between two requests, and its caller repeats on a new one.
- **A direct signature is checked by hand, and a longer chain by the JDK's PKIX.** The client's key may sign for a library, so a chain must never pass merely because each link is signed. A test has the client sign a node's certificate.
- **The role stays in the subject.** Outside authorities order its parts as they like, so only `O` and `CN` count.

`RotationIT` takes three nodes from their own authority to an RSA chain with an intermediate, under loads and jobs. No request fails, and a kept connection with the old key ends.

## What still stands in the way

- No lists of revoked certificates are read, so one leaked key still costs the whole authority.
- An open connection outlasts the expiry of its certificate, until the node's files next change.
- A library's credential ends with the client certificate that signed it, which an outside authority may renew every few months.
