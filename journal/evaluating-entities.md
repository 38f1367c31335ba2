# Evaluating entities, and where missed pairs were lost

## The problem

`evaluate` counted only matching pairs. On a set of people it printed a precision of 0.69, while that of the entities was 0.02: a few false matches had chained thousands of records.
It also could not say whether a missed pair needed another blocking rule or other weights.

## Options for telling blocking from scoring

A true pair was lost in blocking exactly if the result lacks it. Only the last of these was built.

| option | verdict |
| --- | --- |
| Ask `explain` for each missed pair | One request a pair is too slow for 100,000 misses. |
| Make the keys again in the command | It needs the records of the job's snapshot, and would judge a model of the job instead of the job. |
| Sample the missed pairs | The list of errors would have gaps. |
| Read every stored pair | It is exact, and the same pass gives the sweep. Its cost grows with the job, so above two million pairs the user has to ask. |

The tables now stream through a pipe. They went through a temporary file before, which all pairs could fill.

## Entities

Pairs in one entity are counted from sizes, and never listed. Entities are known by a 64-bit hash of their id, and those of one record take no room unless they have a label.
The sweep covers only matches. Entities at another threshold need the job's rules and overrides, so a second implementation in the command could disagree with the cluster's.

On DBLP-ACM the example's matches have a precision of 0.979, and its entities 0.955. Of 68 missed pairs, 28 were never compared.

## A wrong guess

I expected fastutil's maps to beat `HashMap` on five million labels. They compare the text of every key that a probe passes, and a third of the samples were there.
