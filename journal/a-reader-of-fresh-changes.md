# A reader of fresh changes waits a few times

## The problem

On 270 machines a small load and its round took 0.6 s, but a reader saw the change after 1.6 s. It asks any node for 10 to 100 records that have just changed, and that node holds none of their files.

| what the request waited for, in order | now |
| --- | --- |
| The job's rules were parsed, and its common values read, for each new publication. | Only searches and comparisons read them. |
| The leader listed the fields of all batches. | The batches around the ids name them. |
| The leader sent each batch whose ids lay around a wanted one. | It leaves out those whose hashes exclude it (`BatchesAround`). |
| Each of those batches took a call, and a second holder was asked only after 250 ms. | They share calls, which are hedged by their usual time. If there are many, each id's last two batches are asked first, and the others only about the ids that are left (`IndexSearch`). |
| A call for each segment, side by side, and hedged after 250 ms | Those for small segments are hedged by their usual time. |
| **Each record's entity was found in turn**, with up to three reads in a row. | One probe finds all, beside the steps above (`PublishedEntities.entitiesOf`). |

After the catalogue and its edition, such a request waits three or four times: for the batches, their indexes once or twice, and the rows. `ReaderWaitsTest` counts the calls for the last two.

`match` finds the entities of more than eight partners by the same probe, and asks for the outline beside the analysis. `entity` waits as often as before.

## No threads for what is at hand

A source now tells whether a range is cached or local (`FileSource.isAtHand`). The caller searches the layers in turn, and stops at the first that has the key. Only a read that must wait gives the other layers threads (`OverlappedReads`). This replaces `Parallel.onceSlow`, which always started one.

## Not built

| option | why |
| --- | --- |
| Share calls for the rows too | A holder works through a call in turn, and a large segment takes milliseconds. On five nodes that would be slower, and on hundreds few segments share a holder. |
| Ask for the catalogue without asking for its version first | It would save one wait of 8 ms after each publication, but the leader would send more catalogues that have not changed. |
