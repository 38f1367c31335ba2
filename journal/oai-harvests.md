# OAI-PMH: the caller states the prefix, and pages must form a list

## The prefix

**The problem.** `--id oai-end` cut `oai:REPOSITORY:` off an identifier, and then tried to notice any further prefix, first from the file's records and
then from the stored ids. A repository whose identifiers were `oai:x.org:1` and the 001 deleted 42, and record 142 was removed. Nothing in those bytes shows the prefix.

**The choice.** `--oai-prefix` states it, and an identifier without it is unreadable. That deleted both searches, and a field of the replicated state that carried ids for them.
The rest is percent-decoded with commons-codec's `PercentCodec`. `URLDecoder` would turn a `+` into a space.

A file without `--id` still learns the prefix from its own records, whose identifiers and 001s it can compare.

## Whole harvests

**The problem.** Nothing read the resumption token, so 920 records of 1,000 passed as a whole dump. A saved error page was refused as "no MARC records".

A page gives three kinds of evidence, and none is always there:

| evidence | weakness |
| --- | --- |
| the token that the server repeats in `<request>` | Some servers leave it out, and some use one token for all pages. |
| `cursor` | It is optional, and needs the files in order. |
| `completeListSize` | The protocol allows an estimate. |

Using all three at once would refuse a whole harvest every night for a wrong estimate. So a chain of distinct tokens decides alone, and the counts are used only without one.
A missing page is [damage](damaged-dumps.md), which refuses the dump only if it lacks live ids. A last page with a token is certain, and always refuses it.
A server that gives none of the three can lose a middle page unseen.

Two gaps showed in a later trial. A set that broke off after its first page passed if the next set had one page, since no page repeated a token;
a request for another set now starts another list. And a shell's `page-*` kept a record that a later page deleted, although the tokens showed the wrong order.
Refusing every wrong order would stop most such commands for nothing, so the batch is refused only if an id also comes twice.

Only invented pages were tested; no server was harvested.
