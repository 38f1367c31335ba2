# Harvests by datestamp, and files that displace each other

## The problem

The last row with an id won, and nothing else was asked. Three trials showed what that loses, each with exit 0:

- A record in two sets was deleted between their harvests. The file with the deletion sorted first, so the record stayed for good.
- A harvest with `until` left out the 50 of 1,000 records that had been edited since, and `--replace` removed them. So did pages that overlapped, since only rows were counted.
- Two tables that both counted their ids from 1 loaded as one, and half of the records were gone.

## Where datestamps decide

| option | verdict |
| --- | --- |
| refuse a step back in time | Sets overlap by design, and no order of whole files need be right for all their records. |
| let the index's merge pick the winner | Every reader of an index relies on its last entry being the winner. |
| a map in the heap | A harvest of ten million records does not fit a node of 384m. |
| a table outside the heap, asked before each record is kept | chosen |

Only the last was built. A version that is older than one already seen is passed over, and a newer one displaces as before, so no stored format changes.
A slot has 32 bytes, and the table moves to a temporary file beyond 1 MiB. The price is that a receipt's counts depend on the files' order, while its records do not.

A dump of a million records in 1,000 pages took 24.6, 26.0 and 29.0 s on one node of 384m, against 20.0, 18.7 and 20.8 s with 0.7.0. The runs alternated on a busy machine.
That is some 7 µs a record, for the date's parsing, the hash, the table and the second runs that are described below. These records had only an id and a title, so the share is smaller for real ones. The parts were not timed apart.

The key is the identifier, and not the id. An id would have made a record's holdings and continuations, which may have headers of their own, into its versions.

Many servers stamp only the day. The response's date then decides, as the later answer shows the later state. Only if both tie does the order decide, and only then are pages out of order still refused.

Datestamps are not stored, so an old harvest that is loaded later still wins. That is what a load has always meant, and it lets one go back on purpose.

## When a harvest is whole

The same table tells how many different records a list has. That is compared with the largest `completeListSize` of its pages: a server that miscounts its last page must not excuse itself.

[The earlier design](oai-harvests.md) let a chain of tokens overrule the size, because the protocol allows an estimate. That was right while doubt meant refusal. Now doubt only holds records, and an unbroken chain turned out to prove little: a server with an unstable order gives one record twice and skips another.

A harvest that is short, or has `from` or `until`, counts as both damaged and unfinished. As damage alone, two such harvests in a row would remove the very records that both leave out. As unfinished alone, `--max-shrink 100` would let a night's changes replace a library.
A server that always overestimates therefore needs `--whole`, and its withdrawals come one harvest late.

Pages in any order cannot be assigned to their lists while they are read. Their different records are then compared with the sum of the lists' sizes, so overlapping sets in shuffled files count as short. That errs on the safe side.

## Files that displace each other

The first idea was to check only loads without `--source`, since a source says that its files share one numbering. But `dedupe` names a source after a folder without being asked, and two branches' tables under one `--source` lose just as much. So the check is for all loads.

`dedupe` used to load each argument by itself, where no check could see two files. It now makes one load of each source. Files of one source are therefore read one after another.

Two kinds of load displace on purpose:

- Harvested pages. They may displace a dump's records, and each other's if an identifier comes again. Two servers' pages with equal ids are refused like any files.
- A series of change files. Nothing in them tells them from two numberings, so the caller says `--later-wins`. Most such series need nothing, as one night's changes seldom cover most of another's. A single record is let through, because that is a correction.

The counts come from a second merge of the chunks' sorted runs. It is skipped unless the batch displaces more than half as many rows as its smallest file has.
A run's positions cannot give the file, since small files share a chunk and a dump's reused rows have the positions of stored ones. Ending a chunk with each file would have made 400,000 chunks of 400,000 small files. So a chunk that joins files gets a second run, whose positions are file numbers.
