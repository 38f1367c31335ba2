# Overrides

## The problem

A wrong merge could not be corrected. A consortium may make hundreds of thousands of decisions, each job must keep those that it started with,
and a contradiction must be refused in the same step that would save it.

## Where decisions live

Only the last design was built. The others were rejected on paper.

| design | verdict |
| --- | --- |
| A copy in the entry that starts each job | Tens of megabytes in the log every night. |
| Files in the store, swapped by a named reference | No limit from the heap, but every decision would read all files to look for a contradiction, and would race with every other. |
| In the replicated state, with the positions at which each came and went | Chosen. A job's pin is a position already, so starting a job did not change at all. |

The price is a limit of a sixteenth of the smallest heap. Its charge for a decision is an estimate, and no run has filled a large heap.
The search for a contradiction walks only the records that are joined to the two in question.

A refusal takes a position too. Otherwise a client could give up `--apart A B`, be told by `--forget A B` that there is no such decision, and then see the first request land.

## How they act

A group of joined records is one more star in `scan`, so records without a shared key meet. Liveness is looked up first: with A joined to B and B to C, an absent B must not connect A and C.
A decision to part is two opposed marks, which the joiner keeps for each entity beside its sources and classes. So a split of 24 records costs 24 marks, and no pairs.

The joiner had a shortcut: a class has no conflict with an entity that holds it too. `--together` breaks that, since such an entity may hold a 4th and a 5th edition.
Another 4th edition would have slipped in, and only in components of over 1,000 records. Entities that an override has joined now take the full test.

In a job without rules, one `--apart` would have sent every component to an owner, and so have set a size limit for all of them. `find-marks` picks the parted ones first.

## A split and its pairs

`--together` on a pair that a larger split parts is a contradiction, not a replacement, because replacing would silently drop the decision on all its other pairs.
`--forget` on any such pair takes back the whole split.
