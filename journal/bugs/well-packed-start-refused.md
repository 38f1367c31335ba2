# A packed file within the limit was refused if its start packed very well

**Found by** a reading of the code, then reproduced with 224 MiB of blank lines before a record of noise.

**Cause.** The limit of 500 times a file's size was held against the bytes that had come so far.

**Fix.** Before it refuses, `UnpackedInput` reads 8 MiB ahead, which allows 4 GB more. A stream has no known size, and spooling all of it
would refuse a real bomb late. docs/limits.md now says what is counted.

**Test.** `RecordFilesTest.aFileWhoseStartPacksVeryWellIsJudgedByMoreOfIt`.

**Cost.** Up to 8 MiB of heap for such a file. A bomb is refused after 500 times its first 8 MiB.
