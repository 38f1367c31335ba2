# Tests failed by chance

**Found by** CI, and by a tester who repeated test classes on overloaded cores.

| test | cause | fix |
| --- | --- | --- |
| Five of `HistoryIT` | They copied a live log, and could catch its file `confirmed` one entry ahead. The node rightly took that for damage, and waited. With the race forced, 3 of 3 failed. | The copy is repeated until it equals its source. |
| `RecoveredIdIT`, the recovered pair | It had to copy its logs before the lost members expired. | Those members hold a file, so they stay. |
| `OtherClusterTest`, `UnreadyNodeTest` | A cold JVM spent the client's patience on loading TLS and Jetty. | One call comes first. |
| `FailedRecruitTest` | The leader also gives up on a slow handshake, before the recruit has met its fault. | It tries until the recruit has stopped. |
| `ReadLeasesIT` | Its reader lapsed during four commands. | It renews between them. |

The old voter's test in `HistoryIT` had come to assert the old answer. It asserts the right one again, as a known issue.

A failed test now keeps its folder, a hung fault harness ends at its test's limit, and CI's packages are pinned.
