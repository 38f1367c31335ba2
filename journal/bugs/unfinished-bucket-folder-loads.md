# A folder that Spark was still writing in a bucket counted as whole

**Found by** a tester.

**How it showed.** A dump with 19 of its 20 parts loaded, and removed the records of the last.

**Cause.** A running task's object shows only once it is closed, so `_temporary` existed only as the empty object that marks a folder. The listing dropped all such markers, and the check that disks get never saw it.

**Fix.** `BucketFiles` shows a marker as an empty folder. `WriterMarks` also knows EMR's form of a marker, and the folders of S3A's magic committer and of Spark's dynamic overwrite. Hive's staging folders are left out, as they often outlast a finished job.

**Test.** `BucketFilesTest.theMarkerOfAnEmptyFolderShowsThatAWriterHasNotFinished`.

**Cost.** A folder that a killed job has left behind must be deleted before the load.
