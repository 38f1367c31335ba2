# Tests failed by chance

**Found by** CI, and by a tester who repeated test classes on overloaded cores.

| test | cause | fix |
| --- | --- | --- |
| Five of `HistoryIT` | They copied a live log, and could catch its file `confirmed` one entry ahead. The node rightly took that for damage, and waited. With the race forced, 3 of 3 failed. | The copy is repeated until it equals its source. |
| `RecoveredIdIT`, the recovered pair | It had to copy its logs before the lost members expired. | Those members hold a file, so they stay. |
| `OtherClusterTest`, `UnreadyNodeTest` | A cold JVM spent the client's patience on loading TLS and Jetty. | One call comes first. |
| `FailedRecruitTest` | The leader also gives up on a slow handshake, before the recruit has met its fault. | It tries until the recruit has stopped. |
| `ReadLeasesIT` | Its reader lapsed during four commands. | It renews between them. |

A second reader found more by reading, of which none has been seen to fail.

| test | assumption | fix |
| --- | --- | --- |
| `FollowIT` | A new base is ready before the next change, and each test ends within 180 s. | It counts the jobs before the base starts and after the rules change. Its limit of 180 s stays, as its longest test took 63 s on an overloaded machine. It no longer counts them after the undo. |
| `RotationIT`, `OperationsIT`, `OutsideAuthorityTest` | A handshake or a start takes under 1.5 to 5 s. | Longer waits. `RotationIT` now also demands the refusal's cause. |
| `MergedIT`, `GatewayIT` | One look finds a state that changes by itself. | They wait for it. |
| `RollingUpgradeIT` | A request is admitted within a second. | It sends more than the sockets hold. |
| `ForcedStartTest` | 90 random steps never add up to a forced one, on a clock 200 times too late. | 50 steps for that clock, which cannot. |

`ResultLossIT` once lost its leader on 0.7.0 under overload, and its logs were not kept. No cause was found.

The old voter's test in `HistoryIT` had come to assert the old answer. It asserts the right one again, as a known issue.

A failed test now keeps its folder, a hung fault harness ends at its test's limit, and CI's packages are pinned.
