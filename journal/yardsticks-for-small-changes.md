# Yardsticks for small changes

Later jobs, their entities and their publications are about to be rebuilt around look-ups, to publish a change within seconds. Two things had to exist first:
a test that stays valid while nearly all of that code is replaced, and a benchmark that cannot be flattered.

## The property

`ChangeRoundTest`, `IncrementalEntityFlowTest` and `ParentsTest` each test one step, through classes that the rebuild deletes. None follows a change from its load to its lasting id.
`RandomHistoriesIT` does, and uses only the HTTP API.

| what to compare with | verdict |
| --- | --- |
| A `--full` job in the same data set | It becomes the next job's parent, so no chain grows. |
| A model of the live records, and brute force | The model would repeat the rules of dumps, held records and undo, and change with each. |
| The Java library | It has no dumps, undo or compaction, and chooses parents by other code. |
| **A twin data set that gets the same requests, and runs only full jobs** | Chosen. A new kind of request needs no model, and a refused one does no harm. |

A fault that both twins share would stay unseen. So `changes`, `entity` and the published entities are checked against the published tables, and `match` against a full job's pairs.
Lasting ids must correspond one to one throughout a history. The test also fails if a third of the later jobs ran in full, if a job fell back after an error, or if some kind of event never took effect.
It cannot see whether entities and publications built on earlier ones, as no answer says so. The planted errors show that they did.

A history is drawn before it is played, and depends on no answer. So a failure leaves a file that can be replayed and shortened.

| four histories on four shared cores | seconds |
| --- | --- |
| three nodes, 64 rounds | 78 |
| the same without the second compiler, which we expected to be quicker | 88 |
| one node, which would leave out all exchange between workers | 45 |
| two nodes, 55 rounds | 42 to 51 |
| **the same with the later events: held records, moves, revived rows and more changes in the giant** | 66 |

### Planted errors

| error | found by |
| --- | --- |
| An override that ceases to act touches no record. | entities |
| Earlier entities are reused under other rules. | entities |
| A value that crosses `rarer_than` is not noticed. | the report's counts |
| The new layer's matches touch no record. | entities |
| Rows that an undo revives get no key hashes. | pairs |
| A record with over 64 keys is no partner. | pairs |
| A removed record does not touch its published entity. | the publication's own count |
| A publication forgets the older overlays. | `changes` |
| A job without changes counts its parent's key hashes as complete. | at first **missed**; now `match` |
| A split block's member that is gone already may go again. | **not found** |

The first miss needs a reload before a full job, and then an undo and nothing else. Odd seeds now begin so.
For the second, we guessed that no record changed twice, and made histories return to the same records. That was not the cause.
A block lists its newest sub-blocks first, so the live version is met first, and the error seems to change nothing. The returns stayed, since layered tables will be sensitive to them.

The property found no fault in the product.

## The benchmark

`benchmarks/current.sh` compiles against the jar of the release that it measures, and takes from it only the connection file, the credentials and some libraries.

**Traffic.** Loads of one to ten records come at random moments, however far behind the cluster is. Of ten changes, three add, five edit and two delete, and one in 50 hits a giant.
A source is as busy as it is large. Its n-th record changes in proportion to 1/(100+n). With plain 1/n, one record would change dozens of times a second, and as one record's changes must stay in order, the client would set the pace.
Readers do ask by 1/n. The smallest source changes only by dumps.

**When a change is visible.** No answer says which batches a publication has, and the client cannot know under a standing order. A marker record in each load would change the traffic.
So each version has a rising stamp in its 005. A reader asks the nodes in turn for the latest publication every 5 ms, and searches the waiting loads by their stamps. Its requests are charged to the nodes.

**Checks** run after the timing:

- Each publication's state is worked out backwards, from the last one and the listed changes. `entity` and `match` name no publication, so an answer must fit one that was the latest during its request.
- For `match`, one full job scores the asked records against the unchanged records and against every version of the changed ones.
- The last publication must have each record's last change, and a full job's histogram, matches and entities.
- For earlier publications, the changes are taken back and a full job runs. A full job during the day would have been timed, and would have become a parent.

On a build whose new matches touch no record, the checks named a wrong publication after six rounds.

**The client's own limit.** It sent 2,000 changes, 20,000 look-ups and 1,000 matches a second to a server of canned answers, on the same four cores, and used 1.9 of them.
The slowest 1% of look-ups took from 116 ms at first. With ZGC, and with marc4j's factory named so that it is not searched for, they took from 4 ms. The two changes were not measured apart.
A cold client and server stalled for up to 8 s, so a short day on another data set comes first. At such rates, give the client cores of its own.

It replaces `LookUpLoad.java`, which asked for entities of a catalogue that stood still.

## Release 0.7.0

One run, on 90,000 records. Five nodes of one thread and the client shared four cores of a machine that was **shared and busy**, so these figures are no baseline for a quiet one. Every answer was right.

```sh
benchmarks/current.sh --scale 0.0001 --warm 8 --threads 1 --memory 1500m --rounds 20 --every 10 \
  --seconds 60 --matches 5 --look-ups 200 --samples 1 rounds chain day
```

| changed records, three rounds each | seconds | processor seconds | log entries |
| --- | --- | --- | --- |
| 1 | 2.2 (1.8-2.2) | 4.2 (3.6-4.8) | 151 (145-176) |
| 100 | 4.1 (2.3-4.2) | 7.9 (6.4-8.2) | 200 (191-204) |
| 10,000, which is over the tenth that makes a full job | 8.7 (8.6-8.8) | 25.8 (25.7-26.8) | 217 (211-245) |

Twenty rounds without a pause took 1.4 s each. The stored copies rose from 2,524 to 3,191 in the last ten.

| a day of 60 s | median | slowest 1% from |
| --- | --- | --- |
| 50 changes a second: saved | 0.22 s | 1.3 s |
| published; 38% within 10 s | 11.2 s | 21.8 s |
| 200 look-ups a second | 14 ms | 82 ms |
| 5 matches a second | 233 ms | 1.5 s |

A dump with 1,771 changes was published 8.8 s after its confirmation.
