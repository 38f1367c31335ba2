# A record with a million keys failed its job on the smallest nodes

**Found by** runs with input at the limits on three `384m` nodes, whose heap is 123 MiB.

**How it showed.** The keys stage ran out of memory four times, in the job and in its preview. Records of 3.9 MB filled the heap in the gather stage, and passed on a retry.

**Cause.** The keys stage held each key five times: as text, as code, in the record, in the entry that keeps a wide record, and in the output's copy of that.
The decoder of records gave each of its four lanes the room of the longest text.

**Fix.**

- Only the first 65,536 texts of a slice are kept. Others are made again when they are written.
- A wide record is written and read in pieces of 64 KiB. Its reader holds only the keys that an entry may bring along, and a number for each answer.
- Entity rules take a record's keys one by one. They used to make all keys of a chunk at once.
- Each lane of the decoder grows by itself.

**Tests.** `LeastMemoryIT`, `BodyCodecTest.aLongTextTakesRoomInItsOwnLaneOnly`. `SkewTest.aRecordWithMoreKeysThanTextsMeetsEachPartnerOnce` guards that a key has one form, kept or not.

**Cost.** Keys past the 65,536th of one record are coded twice. No stored format changes.

**From reading, not tried.** All answers to one record's probes are still held at once, and they grow with the wide records that share its keys.
