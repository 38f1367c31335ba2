# Commands that waited for the log passed the limit on metadata together

**Found by** a reading of the limit, after one load had taken the metadata to 163 MiB where 59 were allowed. That load came before the [limit on names](field-names-of-many-files-end-nodes.md), and was not repeated.

**How it showed.** In a test with a stalled log, 100 jobs of 1 MiB each all passed a limit of 32 MiB.

**Cause.** A command was checked as it joined the queue. A measurement missed the commands ahead of it, and yet reset the count of bytes logged since.

**Fix.** The log's writer does the check. It ends an entry before a command that needs a measurement, so every measurement sees all that was let in.

**Test.** `StateSizeTest.commandsThatWaitForTheLogCannotAllPassOneMeasurement`, which failed before.

**Cost.** A refusal waits for the entries ahead of it.

**Left.** The state still passes its limit by the commands between two measurements: a sixteenth of the limit as logged, and one more command. New field names in them count several times.
