# Holders, copies and links in a merged record

## The problem

[The first design](merged-marc.md) chose fields by their tags, and named a member only in an 035. We loaded 27,350 public records from
GPO, HathiTrust and the test files of MARC4J and Traject, and looked for each member's items in its entity's record. One run, 21,521 entities:

| items | in the members | lost by 0.7.0 | lost now |
| --- | --- | --- | --- |
| A 001 behind its 003 | 1,960 | 1,958 | 0 |
| ISBNs | 1,200 | 121 | 0 |
| Other standard numbers | 17,727 | 2 | 0 |
| Numbers in links | 3,629 | 3 | 0 |
| Subfields on a copy | 10,792 | 18 | 0 |
| System numbers, and addresses | 24,397 | 0 | 0 |
| Errors against `MARC21slim.xsd` | | 146 | 0 |

The file grew from 65.5 to 70.9 MB. With 2,000 generated records added, full of faulty leaders, tags, indicators and codes and 900 of them in one entity, nothing was lost or invalid either.

## Choices

Only the chosen options were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| The holder's field | 924 with `$a` id and `$b` source, as in German union catalogues, and `$2` the data set | 850 and 852 are members' own fields too. An 035 survives copying, so it cannot tell who holds the book now. |
| A copied merged record | Its 924s go, and so do holdings whose last `$5` is another source that its 924s or 035s name | Dropping every `$5` that names a source loses a library's note on a partner's copy. The first version took any 035's prefix, and would have dropped a library's own 561 under its MARC code. |
| The source of a field that has a `$5` | Not marked, and kept once | `$5` cannot be repeated there. `$9` is an authority link in Koha, and `$7` means other things in 533 and 856. The field names its institution already, and many members bring the same note on one library's copy. |
| Other members' links | Kept if they add a number or an address | Comparing whole fields repeats a link for each wording of its `$i`. |
| A stale 003 | Written, but for `OCoLC` and the data set's own name | A switch for each source is one more thing to get wrong. The record itself says so, and links cite it so. |
| Faults against the schema | Mended in merged MARCXML, with all text | In the writer, it would change `records`, whose originals must come back as they were loaded. |

Copies are removed before private fields are hidden. In the other order, the 924s that identify a copy are gone, as local fields.
A blank type of record is the one guess: the schema demands a letter, and gets `a`.

## Two faults of copies

**A new source changed old records.** Whether an 035 names a holder depends on the data set's sources. When a source joined under a name that others' 035 and `$5` already had, their notes left the merged record, with the old 005 and unseen by `--since`.
The change times now store from when each source that came or went counts, and an entity is merged by the sources of its own last change.
Not built: the 924s alone would need no sources, but a copy without them brings others' holdings back. Sending every record again whenever a library joins costs too much.

**An 886 hid what it wrapped.** A local field with a faulty tag is written as an 886. Loaded again, it was a public part of the description: in a trial with 4,000 faulty records, 7,023 private fields reached another library. Every 886 is now a local field, as a long one is cut into pieces of which only the first names the tag.
