# Reads, tables and training

In most of these, something empty or unknown got a meaning: an empty selection meant all pairs, a pseudo-count passed for evidence,
and a number of an unknown type passed for a plain one. Each such case now has a form of its own, or is refused.

- [`pairs --record` on a later job gave other records' pairs](../pairs-of-records-include-strangers.md)
- [One field named `id` made `find id=` miss every record](../find-by-id-misses-records.md)
- [pandas periods loaded as counts since 1970](../pandas-periods-load-as-counters.md)
- [A zoned date in Parquet loaded as the day before](../zoned-date-a-day-early.md)
- [A data frame's row labels were stored as a field](../pandas-row-labels-become-a-field.md)
- [An index of evenly spaced ids was lost](../pandas-range-index-lost.md)
- [The Python client deleted a table's column names](../python-delete-takes-column-names.md)
- [The Python client's timeout cut a steady upload](../python-timeout-cuts-steady-upload.md)
- [The Python client waited 15 minutes for one silent node](../python-waits-for-silent-node.md)
- [One value that ended in `GMT+1` failed the job](../short-gmt-offset-fails-job.md)
- [A `metaphone` code could end in a space](../metaphone-code-ends-in-space.md)
- [Labelled non-matches counted as matches](../labelled-non-matches-count-as-matches.md)
- [`train` rewarded a disagreement that it never saw](../train-rewards-unseen-disagreement.md)
- [An empty compared column spoiled `train`'s other weights](../train-misled-by-empty-column.md)
- [One giant block made `train` take relatives for duplicates](../train-misled-by-a-giant-block.md)
- [`train` set `one_per_source` although a source had duplicates](../train-guesses-one-per-source.md)
- [`train` turned a level that no pair reached into a veto](../unseen-level-becomes-a-veto.md)
- [`fixed: false` changed what `train` fitted](../fixed-false-changes-the-fit.md)
- [Pairs of two sources were read as entities](../two-sources-under-a-header-of-entities.md)
- [A later job with few changes passed 1.25 times the mean](../later-job-is-uneven.md)
- [One lost node failed a job with `rarer_than` on nodes of unequal memory](../counting-depends-on-memory.md)
- [A date format that fitted no record gave no message](../unfit-date-format-is-silent.md)
- [`match` gave no warning for dates that fit no format](../match-drops-unfit-dates-silently.md)
- [`oclc` kept only the first digits of a formatted number](../oclc-cuts-a-formatted-number.md)
- [`initial` took a no-break space for the forename's first letter](../initial-takes-a-sign-for-the-letter.md)
- [The coverage check saw only the id of a large record](../coverage-check-sees-only-ids.md)
- [`85` and `1985` were a hundred years apart](../short-year-has-no-century.md)
- [A result of 0.6.0 with a padded year could not be read](../padded-year-makes-a-result-unreadable.md)
- [The date format `d/M/y` read `85` as the year 85](../single-y-reads-the-year-85.md)
- [Training makes the MARC preset merge look-alikes (open)](../training-undoes-the-presets-guards.md)
- [Without labels, `train` took households for matches (open for `suggest`)](../households-pass-for-matches.md)
- [An Arrow table's row labels became a field, and its named index was dropped](../python-read-table-stores-row-numbers.md)
- [The Python client called lost data `not_now`](../python-calls-lost-data-not-now.md)
- [`Engine.add` dropped a timestamp's microseconds](../library-add-drops-microseconds.md)
- [`dedupe` refused a customer table with a sign-up date](../dedupe-refuses-a-signup-date.md)
