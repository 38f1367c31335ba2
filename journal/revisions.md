# A result records the revisions that it used

## The problem

A manifest had one version, the sum of its layout's changes and of all corrections to any normalizer. It rose four times for normalizers during release 0.5.0.
Each rise made every older result irreproducible, unless its job used only `fold` and `prefix`. Such a result is read from its files alone:
`verify` rescores nothing, `pairs --record` scans every file, and no later job could build on it. Measures had no version of their own at all.

Nothing enforced a rise either. Eight commits touched `job` or `score` after the last rise, among them "Read "1900-50" and "Pt. A/B" as ranges". They did no harm only because no release lay between.

The first need was `within`, which had to ignore white space around a number. With `id, title, year` and a space after each comma, two identical books scored 1 in place of 7.

## Options

Only the last was built.

| design | why not, or why |
| --- | --- |
| Raise `Outcomes.VERSION` or `Hello.SCORING` for `within` | The first makes old result files unreadable, and the second makes old data folders refuse to open. Both say "the numbers mean something else", which is not so. |
| A hash of each normalizer's bytecode | A renamed variable or a faster loop would end all results, and a changed word list or shared helper would be missed. |
| A hash of each normalizer's outputs for fixed inputs, as its revision | It needs no discipline, but it misses every fix whose case is not among the inputs, and adding that case changes all hashes. |
| A number for each function, raised by hand, with pinned outputs as the check | Chosen. |

`Revisions` holds the table. A manifest stores the revisions of the functions that its job really uses, so an unused derived field no longer counts.
`RevisionsTest` pins 52 functions over 1,229 invented values, each as written and in plain words. A pin names how many inputs it covers, so inputs can be added without touching old pins.
The check is only as wide as its inputs: a fix for a new case must add that case.

Keys and outcomes are judged apart. An old result that used `within` keeps its index for `pairs --record`, since a measure makes no key.

## Older manifests

Version 7 is release 0.5.0, and has revision 1 of everything. Earlier versions have revision 1 of what no release changed (`fold`, `prefix`, the measures and keys) and revision 0 of the other normalizers.
That is the old rule, restated. The history might clear a few more normalizers, but they share helpers, and a wrong "unchanged" gives wrong answers where a wrong "changed" only costs a scan.

## Entities

Release 0.4.0 split some components of over 1,000 records wrongly, and its stored entities stayed as they were. The key of an entities run now names the algorithm's revision.
Entities of 0.4.0 and 0.5.0 have the same key and the same directory, so both are computed again, once, and the old run is dropped.
Jobs without rules keep revision 1: connected components have one right answer, and computing a night's again would gain nothing.

`StoredClusterIT` opens folders that 0.5.0 wrote, and checks both: the stored scores of a job with `within`, and that entities are replaced once.
