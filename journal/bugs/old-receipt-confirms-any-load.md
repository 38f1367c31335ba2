# A receipt without a fingerprint confirmed any load

**Found by** a review; it was left by [an earlier fix](used-key-accepts-another-request.md).

**How it showed.** By the code, a load under a key of 0.1.0 or 0.2.0 was answered as saved, whatever its files.

**Cause.** A missing fingerprint counted as a match.

**Fix.** Such a key is refused, and the message names its batch.

**Test.** `FingerprintTest`.

**Cost.** A true repeat under such a key is refused too.
