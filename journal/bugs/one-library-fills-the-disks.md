# One library could fill the disks

**Found by** a reading of the promises.

**How it showed.** Nothing bounded what a library's credential stored.

**Cause.** Only its metadata had a share.

**Fix.** An upload breaks off once the library's batches and the upload take more than is still free for each copy.

**Test.** `DiskShareTest`, in place of a case of `LibraryDisksTest` that asked the log for the refusal.

**Cost.** A library that needs over half of the room that the others leave must be loaded with the client credential.

A fixed bound in the log was rejected. It would apply only after the disks had filled, and no number suits both one machine and a thousand. The upload counts as sent, so packed files and simultaneous uploads can take more than half.

The check of a library's metadata walked all batches for each load. With 4,000 libraries of ten batches, 4,000 checks took 2.1 to 4.5 processor seconds, so it did not stall the log. Through the index by source they take 0.2 to 0.5.

The first fix counted the stored batches against deletions and dumps too, so a library over its share could not shrink.
