# Small storage nodes could not read what a large compute node had written

**Found by** a tester of 0.7.0. It still showed after the writer had begun to count its pages' outcomes.

**How it showed.** A compute node of `40g` scored a job of 19 comparisons and left. On storage nodes of `384m`, `pairs` and `entities` then exited 3: "the node's heap is full".

**Cause.** The writer's memory sets the size of a result file, up to 8 MiB. A reader decoded the counts of all its pages at once, which can take ten times as much.

**Fix.** `PageDecoder` keeps pages decoded up to a 64th of the heap. It holds the others as they are stored, and decodes one at a time.
Smaller files would not have helped results that are already stored, nor a smaller node that joins later.

**Test.** `PageDecoderTest`. The tester's three reads now pass.
A compute node of `40g` also followed 600,000 records through two rounds and left. Nodes of `384m` then ran a third, and answered `published`, `changes`, `find`, `match`, `merged` and `entity`.

**Cost.** A page beyond that share is decoded again each time a reader comes back to it. That was not timed.
