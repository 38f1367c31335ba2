# Early dates in Spark's legacy calendar loaded as other days

**Found by** a tester.

**How it showed.** 1455-02-23 loaded as 1455-03-04, with exit 0.

**Cause.** Spark before 3.0, and later ones in the mode `LEGACY`, count days before 15 October 1582 in the Julian calendar, and times before 1900 without local mean time. Only the file's metadata says so.

**Fix.** `SparkCalendar` reads those keys, apart for INT96, and converts as Spark does when it reads. A file with Spark's schema but no version could be either, so its early dates are unreadable.

**Test.** `ParquetReaderTest.sparksLegacyCalendarGivesTheDatesThatWereWritten` and the test after it.
Spark 4.1.2 also wrote seven files of 614 rows, in six zones and three types, and read them back. Before, 2,418 of the 4,298 rows differed from Spark's, and now none does.

**Cost.** One comparison for each date. A file that names no zone is converted in UTC, and only before 1582.
