# What training refuses

Four times, `train` or `run` gave a bad result with exit 0 where a fact was missing.

## `one_per_source`

Training turned it on if at most 7% of a source's matched records had a strong match in that source, or 1% with labels. It missed three real duplicates among thousands, and overruled a stated `true`. No limit can work, as two look-alikes and two duplicates have the same levels.

With several sources, the job file must now state it. The refusal comes after the matches are found, which costs a training's time, so that it can show how many lie within a source, with an example. With one source nothing is written, or a later second source would inherit a statement that nobody made.

## Too few labels

Two invented files share 150 people. Release 0.7.0 was trained with 40 labelled non-matches and a few matches, on four seeds:

| labelled matches | F1 of the entities |
| --- | --- |
| 2 | 0.889 to 0.955 |
| 5 | 0.962 to 0.980 |
| 10 | 0.973 to 0.997 |
| 20 | 0.997 to 1.000 |
| 40 | 1.000 |

So 20 of each sort are the least. That job has four fields, and a larger one needs more. A warning would have left the bad file on standard output. Filling in from unlabelled pairs was not tried.

## The preset's look-alikes

Trained weights merged look-alikes in 162 of 689 invented cases, and [fixed weights did not help](bugs/training-undoes-the-presets-guards.md). The cases now ship with the program, and a job is refused if its fitted numbers join a pair that its written numbers kept apart.

- The measure is the job as written, not the shipped preset. A user who has lifted a veto on purpose is not held to it.
- Not every job is checked. A table with `title` and `year` has MARC's field names too, and its author never promised to part a book from its microfilm. A job counts as the preset if it compares most of the preset's fields, which edited copies do.

Trained on some United States government records, the preset newly merges 25 of 703 cases, and is refused. We have seen no training of the preset that passes.

## Weights that are all zero

Such a job gives every pair the prior, and so joins all records that share a key. It is refused where a job starts, and not where its file is read, so stored jobs open, and `train` and `preview` work. A job without comparisons, or with only a veto, means what it says, and runs.
