# A history of a quarter of a million publications a day

## The problem

Under `follow`, a data set gets about three publications a second. Three things assumed one a night:

- The log entry of each publication held the list of all earlier ones, and each of those kept its own files of changes.
- Only the latest two had records, so "the one before" lasted a third of a second. A long read lost its publication, and `revert` could not reach a mistake of a minute ago.
- The churn guard compared neighbours, so any damage passed if it came in small loads.

Any publication of the last day must be readable, with its merged records, and a target of `revert --to`. Changes are kept for 90 days, which is 22 million publications.

## Options

Only the last was built, so the others have estimates and no measurements.

| option | why not |
| --- | --- |
| Keep every edition and its pinned snapshot for a day | About ten files and a few batches a round: 2.5 million files in the voters' heap, and no compaction could free anything. |
| Keep fewer editions the older they are | "Any N" fails. |
| Pack old files as they are, behind a map of names | Every reader and task needs the map, and a day's rewritten layers and compactions all stay. |
| Keep an edition now and then, and replay the loads forwards | Compaction merges loads before a job sees them, and a dump or an undo is no append. Replaying also needs the jobs and the pairing. |
| **Keep what each publication overwrote, and lay it over a later edition** | |

## The design

The log holds at most about 16 *recent* publications, each with its whole edition. Beside the rounds, `ArchiveFlow` folds all but the last four into a *segment*.
A segment has a table of entries, one of changes, and four of *images*: what the publication had under each key that the next one changed, in the tables of records, entities and times, and the records themselves.
Every row begins with its publication's number, so segments merge as plain sorted tables, by the rule of a binary counter. A key's first row from N on is its state at N.

- `changes` reads the segments in between. `published --publication N` takes them back from a later table of records while it streams. Neither needs a run, or an image.
- `merged`, `find`, `match` and `revert --to` need an edition. `Rewind` writes the images as one layer over the nearest later whole edition, and the old records as batches over its snapshot.
- An edition stays whole, as an *anchor*, where images cannot do: before a publication of over 20,000 changes, a revert, a renaming, new rules or other common values. A [spare one](bugs/small-publications-use-up-the-anchors.md) also stays every 200,000 changes, which shortens a rewind.
- Each anchor is listed in every later log entry. So only the last 500 stay, with the records back to them. That number was not measured.
- Under `rarer_than`, nearly every edition was at first an anchor, so only minutes of a busy day stayed readable. Keeping each one's table of common values would cost up to 20 MB a publication. The bands that the next one changes are now a fifth image.
- Images and anchors go after a day. No segment spans much more than a day or a million rows, so `--keep` frees whole segments.
- Each publication carries running totals. They give the churn guard its upper bound, and tables their number of parts. Counting stored rows would have changed that number between two requests.

The images are taken by the fold, from the editions that are still whole. Taking them in `PublishFlow` would spare the look-ups, but would put a stage and a file on every round's path.

`revert --to N` is a run. It stamps the ids that it changes. Of all that any publication in between named, it retires those that N lacks with their *last* members. The stored withdrawals could not serve, as they have an id's first members.
It ends the order before it starts, or rounds would outrun it for ever.

A read of a table holds the references that it needs as a leased run without a flow, so renewals, limits and lapses are those of exports. A `trim` then needs no knowledge of readers.

The churn guard counts records one by one only when the sum of the counts exceeds the limit, and then carries that figure forward as a bound.

## What went wrong on the way

- A task cannot write both partitions and files, so the revert reads the changes twice.
- The first draft of the background swap wrote the cluster's current id into the catalogue. That id is how the next publication learns of a restore, and so that it must skip numbers.

## What still stands in the way

- A rewound edition has none of its job's tables, so `match` reads all records after a `revert --to`, until the next publication.
- A search of an archived publication rewinds it for each request. One publication's page of changes scans its segment.
- A publication's time came one log entry before it was readable, and departures from a source's set were only in the changes. [Both are mended](serving-harvesters.md).
- A reverted id whose record was new under an id that a renaming had just freed still leads nowhere. That needs inverse steps in `RenamedIds`.
