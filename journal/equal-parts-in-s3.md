# Equal parts in S3

Parts grew by 8 MiB after every 500, so that 10,000 of them held 880 GB. Cloudflare R2 demands equal parts, and a mock with that rule refused an upload of 4,020 MiB at its very end. A table is streamed, so its size is not known when the first part goes.

| option | verdict |
| --- | --- |
| Equal parts of 8 MiB | An object could have only 84 GB, where the manual promises 880. |
| Equal parts of 84 MiB on the heap | Each of several uploads at once would take ten times its memory. |
| Equal parts of 84 MiB, of which all beyond 8 MiB waits in a temporary file without a name | Chosen. Memory stays as it was, and objects up to 84 MiB now take one request. A failed part costs more to send again. |

`SlowDown` is retried for a minute around the SDK's own three tries. The SDK's number of tries holds for all faults alike, so raising it would also make a wrong endpoint take a minute to fail.
