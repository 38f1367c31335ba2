# The coverage check saw only the id of a large record

**Found by** a reading of the journal of release 0.6.0.

**How it showed.** Two bodies with one id and other titles had one hash. So a MARC record that arrived with wrong fields would have passed. No such arrival is known.

**Cause.** When keys go first, a stub stands for its record in the count. Hashing only the id let both have one hash.

**Fix.** A stub carries the hash of the whole body, and the scoring task hashes the body that it really got.

**Test.** `BodyCodecTest.largeRecordsWithOtherFieldsHaveOtherHashes`.

**Cost.** Nine bytes for each key of a large record, and the hashing.

**What failed.** A preview had never counted a stub's bytes, and the nine more took it past its tenth in `MatchFlowTest`. It counts them now.
