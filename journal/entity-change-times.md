# When an entity last changed

## The problem

A merged record's 005 was the latest of its members'. When the newest member was withdrawn, it fell from 2026 to 2010,
and a system that skips older versions kept the withdrawn holding. It also stood still when an entity lost or gained an older member.
A harvester's datestamp will need the same fact, also for retired ids and after `trim`.

## Options

Only the last was built, so the others have no figures.

| option | why not |
| --- | --- |
| No 005 | Receivers could not order two versions. `dedupe` does this, as it has no history. |
| The latest publication's time in every record | All records change every night, so changes no longer fit a full export. |
| Search the publications' changes at each export | They are keyed by record, so one entity's time takes a scan, and `trim` removes them. |
| A time in the table of entities | A publication has no time until it is committed, after its tables are written. A revert writes no table, and would bring the old times back. |
| A publication's number in that table, and its time in the log | The same trouble with reverts, and the list of times could never be trimmed. |
| **Layers of ids beside the editions** | |

A publication saves the ids that its changes name, without a time. The catalogue holds that file and one time. The next publication
writes the time beside the layer. A revert changes exactly the ids that the reverted publication changed, so it is the same file with a later time, and still
one log entry. A first publication stores nothing: one floor stands for all ids without a row.

The other tables write their whole overlay anew each time, up to a sixteenth of the base. Here the latest layers are joined only until each has over twice the rows of the next.
In `ChangeTimesTest`, 16 publications of one record leave a layer of 500 ids untouched. The price is two more short stages in a publication with changes.

Publication times are forced 0.1 s apart, the unit of an 005. That also covers a new leader whose clock is behind.
If the files are lost, the next publication raises the floor, so every record is sent again and no time falls.

## What followed

- **A change that was taken back is now a change in MARC.** The members are as before, but the 005 is later. Either `--since` sends the record again, or it no longer fits the full export. Tables still leave it out.
- **The upgrade.** The first plan kept the old publication's time as the floor. On 21,521 real entities, no record then changed its bytes, which looked right. But readers of `--since` would have kept 0.7.0's records for good. So the first publication in format 8 counts as a change of every entity.
- **Rows depend on two more things**: which fields are lists, for Parquet, and the job's `missing` rules. Only two publications keep their records, so each one's changes now store both, for the edition before and after.
  A set of list fields could only be kept true by a scan. A count for each field can be carried on from the records that went and came.
  Other rules make `--since` write every row, and other types make it refuse.
- **A placeholder gives way, but is not removed.** Jobs also name real values in `missing`, to keep them out of matching. For that reason a dropped part, such as an address's domain, does not count at all.
