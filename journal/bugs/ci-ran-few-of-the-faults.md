# CI ran few of the faults that it claimed, and some tests were eased

**Found by** a review of release 0.6.0.

**How it showed.** The run "with faults of every kind" demanded two episodes. No test restarted all nodes, cut power, or expected empty disks after dropping everything.

**Cause.** The harness drew faults until its time was up, so the machine's speed decided what ran.

**Fix.** `--require` names faults and episodes. After the seed's own episodes, the harness plays each that has not had its effect, and fails after five misses.
`CutLinksIT` and `PowerCutsIT` are new, every run has `--collect`, and every run ends with a revert without a number and the refusal of another. The first run [found a bug](leader-cut-from-two-nodes-stops-writes.md).

**Cost.** Two more runs, and about a minute in each for the collection. At first all seven ran at once, and on a busy machine three passed the ten minutes of a test, without a violation. The two new ones now start earlier than the rest.

## The eased tests

`SourceCredentialsIT` and `CataloguerPageIT` have three nodes again. The four others fail at their first limits. We built the commits that had those limits: one test failed there too, and the other three trees did not compile.

| test | why the first limit fails | now |
| --- | --- | --- |
| `MatchFlowTest`, slices | An even load allows 70 members in a sub-block, so slices of 46 cannot be joined. The eased limit of 10 also passed without any joining. | The first limit of 5, for two inputs that can be joined |
| `ChangeRoundTest`, few changes | Three changes made 6 versions among 1,073 records, and "few" is one in 200. | Three changes among 1,800 ids, beside the case of two |
| `ReloadTest`, a year | The year writes 7.7% a night. With one patch that grows by 0.4% of the index a night, the best moment to renew it still costs 9% of the index, which is most of this source. | 8.3% in place of 10%. The first 5% would need an index with several patches. |
| `ParentsTest`, seven jobs | A full job of 2,000 records takes 16 kB, and each later job's manifest and counts up to 5 kB. Seven reached 5.4 full jobs, or 85 kB. | Both sizes play 365 nights. The small one has its first bound on files, and may take 42 kB more. The large one may have 480 files: over 900 nights its peaks lay between 332 and 431, without a trend. |

An independent reading accepted the first two rows. It found no promise behind `ReloadTest`'s 5%, but noted that the design misses that limit, and that the test was not faulty.
It rejected the last row, since the manual promises three full jobs. We then tried the earliest fold, at every sixth layer, and seven jobs still passed three full ones.
So that limit is now a known issue in `ParentsTest`. A fix needs smaller manifests and counts for each job.
`ReloadTest`'s 5%, and the large year's 10% growth in files, are known issues too. Each is its test's last assertion, so all the others must still hold.
