# One catalogue reader

## The problem

The library's `EngineCatalogue` and the server's routes each put look-ups, tables and searches together from the same parts, and each had its own test of whether two jobs have the same rules. One bug in that test had been fixed twice.
OAI-PMH, SRU and the merged record of one entity would each have needed two more copies.

## Options

| option | why not |
| --- | --- |
| Let the library use the server's `Publications` | It needs a cluster's metadata, and the library must not depend on `cluster`. |
| More static helpers beside `CatalogueTables` | Each caller would still choose the edition, open it and check the source, which is where the copies were. |
| An abstract class that both extend | It ties a node's caches, which live long, to the choice of a publication, which lasts one request. |
| **`CatalogueReader`, over a small interface, `Editions`** | Chosen. |

A reader is made for one request and stays with one publication. It opens nothing until it is asked. `Editions` says where files and snapshots are. The library implements two methods, and the server overrides the rest with its caches,
and with the retry for a search whose files were freed under it. A new protocol gets a reader from `Publications.reader`, and a new kind of read is one method of the reader.

The rules of publishing are `Catalogue.needsPublishing`. Callers hand it each job's `JobRules`, and it compares them. They are fetched only if the job is older than the published one, so a usual publish asks for no overrides.

Running a merge stays with each side, since one runs a flow in its process and the other holds a run for a reader. Both take the flow's input from `forMerging`.
