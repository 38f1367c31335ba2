# A credential for each source

## The problem

To load its own records, a library needed the client credential, which can also drop the data set. A consortium of 4,000 libraries
cannot hand that out, and could not take it back from one member.

## The options

Only the last two were built. The others failed on a requirement, so there was nothing to measure.

| option | verdict |
| --- | --- |
| The authority signs a certificate that names the source | No cluster has the authority's key. Every existing cluster would need new credentials, and revoking would still need a list. |
| `node.key` signs it | The key that controls the cluster would sign on a client's request, and revoking would still need a list. |
| A token beside the read-only certificate | That certificate reads unpublished records, and cannot be revoked. |
| An unsigned certificate, whose SHA-256 is in the replicated state | Built first (commit 48080f24), and rejected in review. Any stranger could pass the handshake, reach the HTTP parser and make the leader work. |
| The same, but `client.key` signs the certificate, and `client.pem` follows it in the chain | Chosen. Strangers fail the handshake, it works on old clusters, the cluster stores no secret, and the list gives the source and the means to revoke. |

## The decisions

**The handshake does not consult the list.** A node's copy may be stale, and a check there misses open connections. So the web port's handshake
checks only the signatures, and each request asks the leader. The refusal comes before routing, names neither the cluster nor its nodes, and closes the connection.

**New credentials for the cluster end those of all sources.** A thief of the client credential can register certificates, and the list survives
a replacement of the credentials. But their chains end at the old authority, so they fail the handshake.

**One table opens routes** (`SourceRights`). A flag on each route is as safe by default, but the table shows all rights on one screen.
Bundles stay closed: the command line bundles only eight or more sources.

**Keys are hashed with the source.** Otherwise two libraries that both choose `night-1` would refuse each other's loads. A prefix would not fit the limit of 128 characters.

**A revocation that finds nothing still takes a position.** Otherwise an `add` that was given up could land after it.

**A body is checked again each second while it arrives.** With one check at the start, a thief could hold a replacing load open, and finish it
after the revocation. The first test of this was unsound: the client gave the load up and sent it again, so the refusal came from the check at the start.
The test now uses a bare HTTPS connection.

## Figures

Three nodes shared four cores of a busy machine. Release 0.5.0 had created the cluster.

| what | result |
| --- | --- |
| Registering 4,000 certificates from 16 connections | 10.4 s |
| `GET /health`, one at a time, with the client credential (six means of 100) | 0.7 to 1.7 ms |
| The same with a source's credential, and a log entry for each query | 11.2 to 14.1 ms |
| The same with a query that writes no log entry, as it is now | 5.9 to 6.6 ms |
| Requests from six connections that began after a revocation, during which the leader was paused | 472 and 687 in two runs, all refused |
| 20,000 entries in a snapshot | under 2 MB |

A cache on each node would save the query, but a revocation would then hold only after a delay.
