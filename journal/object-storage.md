# Object storage

## The problem

Dumps arrive in buckets, and exports and backups belong there. A URL on the command line was refused.

## Inputs

The rules for a folder of inputs are many: natural order, markers of unfinished writers, notes to skip, partitions in paths, sources by pattern. All are written against `Path`.

| option | against |
| --- | --- |
| Download to a temporary folder | A night's dumps need as much local disk, and messages and batches name the temporary files. |
| A second set of rules for listings | The two sets would drift apart. |
| A read-only `FileSystemProvider` over one listing | Three classes, of which much is methods that refuse |

We built only the third. The readers changed in four lines, which had used `toFile` or `FileChannel`. The one listing fixes each object's size and ETag before anything is sent, so a failed page saves nothing.

Each download sends `If-Match`, and also compares the answer's ETag, length and range, because a store may ignore any header. A store that ignores `Range` costs time only: the reader skips the bytes.
Backups and exports use the smaller `ObjectStore`, which a folder and a bucket both implement, and on which the provider sits.

## Outputs

An object streams through one part's memory, and appears with the upload's completion. A folder of parts cannot appear at once. We thought of a `_SUCCESS` at the end, but its absence proves nothing to a reader.
So the folder holds `_temporary` until it is whole, which `load` refused already.

## The metadata service

The SDK can call it for keys, for the region, and for `AWS_DEFAULTS_MODE=auto`. We set all three ourselves, and use no default chain.

An early test of the opt-in let the SDK fetch keys, from a server on loopback, with `AWS_CONTAINER_CREDENTIALS_RELATIVE_URI` set to the empty text to turn it off. The server saw no request.
The SDK's code takes an empty value as set, and then calls its built-in link-local address. So an empty value is now refused. No test resolves keys with the opt-in on, and every test points all those addresses at its own server.

## Tests

SeaweedFS shows that signing, multipart uploads and odd keys work with a real server. It behaves too well for the rest, so `FakeBucket` pages with awkward tokens, breaks downloads, changes objects, ignores headers and gzips.
Nothing was run against Amazon itself.
