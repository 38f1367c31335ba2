# A commit restored the copies of its result, but not of its input

**Found by** a fault test of release 0.4.0, with two machines lost before a commit and two after it.

**How it showed.** The pairs could be read, but `verify` exited 3 for lack of the records.

**Cause.** The commit made sure only of the files that the result keeps. Its readers also need the snapshot.

**Fix.** The same step makes sure of the snapshot's files. It passes over a file with no live holder, which cannot be copied: the finished result does not wait for it.

**Test.** `ExecutionServiceTest.aCommitMakesSureOfTheInputThatItsReadersNeed`.

**Cost.** At each commit of a job or preview, the holders of its input read one header a file. After a loss, the commit waits until the input has three copies again.

On disks with no room for those copies, the job fails as it does when its result has none. That is intended, as a committed result must survive the same losses as its input. This is from reading, and has no test.
