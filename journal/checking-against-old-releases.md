# Checking against the old releases themselves

## The problem

Release 0.8.0 promises that folders and backups of all seven earlier formats open whole, and that whatever the manual of 0.7.0 shows still works or has a step in the changelog.
Shortly before the release, `StoredClusterIT` had folders of formats 1 to 6, and **none of format 7**, from which most users come. The helper that stores a cluster writes the format of the code that it runs in, so it could no longer make one.
The folders of formats 1 to 3 hold four records.

## The choice

Expected rows that are typed into a test show only what its author thought the old release did. So the format 7 archive also holds the answers that 0.7.0 itself gave, and `StoredAnswersIT` asks the same questions of the folder and of the backup.
The script that made the archive lies beside it, and takes the old release's launcher.

## A wider trial, once

Each of the seven releases was built, and filled three nodes with about 3,500 rows and 3,300 real MARC records: dumps, deletions, five nights of jobs and a reject. Releases 0.6.0 and 0.7.0 also got publications, a revert, a trim, overrides of each kind, credentials and backups.
Each was stopped just after two jobs had been started, 0.7.0 by `kill -9`. Release 0.8.0 then opened the folders, was asked the same 27 to 108 questions, followed both data sets through more dumps and a restart, and was compared with a full job.
The backups of 0.6.0 and 0.7.0 were restored too, the latter also from SeaweedFS.

No record, pair, entity, lasting id or override was lost or changed. These answers differed, all on purpose:

| from | difference |
| --- | --- |
| 0.1.0, 0.2.0, 0.4.0 | `datasets` counts a few more bytes. |
| 0.6.0 | `entity` refuses retired ids until the next publication. |
| 0.6.0, 0.7.0 | A stored `together` is listed as `move`. Merged rows prefer a value to a placeholder. Merged MARC has more fields, and `--since` gives all of it once. |

One thing is uneven: `sources` counts the rejects of a load by 0.7.0 if the load was still in the log, and shows 0 after a restore. The next load of that source mends it.

## Old commands

Comparing the help texts, `openapi.yaml` and the Java and Python signatures found only the removed `--usual-flaws`, and one method of `Labels`.
Running 158 lines from the old manual under both releases, and comparing exit codes, output and JSON keys, found two steps that the changelog lacked and that no signature shows:

- A dump that withdraws the last record of its file now holds it, and not only in the first dump after the upgrade.
- The old command line can still load, run and read, but its `cluster` commands are refused.
