# Running the modules' tests side by side

## The problem

After the engine was split into 18 modules, CI spent 13 minutes on 32 cores before its first test on real processes. Maven builds a module only when those below it have passed their tests,
and ten modules form one chain. The unit tests themselves add up to 2,130 s in 405 classes, which many processes could do in three minutes.

## Options

| option | verdict |
| --- | --- |
| One Maven run for each module, all at once | Each needs its neighbours installed, and checkouts that share a repository would then mix their jars. Not built. |
| Always run all unit tests in `testkit` | `mvn test -pl MODULE` would pass without running a test. Not built. |
| **The profile `quick`, in which `testkit` scans the modules' test jars** | No test had to change. The unit tests took about four minutes beside other work. |
| Twelve tests on real processes at once, in place of eight | They took 19 minutes beside other work, and one failed that had passed before. The load was over 120: we had guessed that they mostly wait, but they are bound by the processors. Taken back. |

## Where the rest of the time went

A whole run then took 44 minutes, beside some other work: 6 for the build with its lint, 4 for the unit tests, 30 for the tests on real processes and 4 for Kubernetes.
On a quieter machine, the tests on real processes had taken 22.

- During the lint, two thirds of the cores were idle, as it follows the chain of modules.
- During the tests on real processes none was idle, and 100 threads were ready to run. So a better order could gain little.
- In two sampled minutes, the nodes of local clusters took nine tenths of the tests' processor time. Each `cluster start` saw 32 cores and a few nodes, so its nodes played the long warm-up of an idle machine, in eight tests at once.

We had guessed that starting Java was the largest cost. It was the second.

| change | what it gains by itself |
| --- | --- |
| `.ci/lint` runs beside the tests, in a copy | The first test starts after 64 s, in place of 355. |
| The tests' `cluster` commands are told of two cores, so nodes play only the small warm-up | A node that ran one small job and then idled took 16 processor seconds. Before, it had taken 46 after 20 idle seconds, and was still going. |
| Commands and nodes start from a class data sharing archive (`ClassArchive`) | A command takes 0.9 processor seconds in place of 1.5, and that node 12 in place of 16. Making the archive takes one fork about 40 s. |
| `StoredClusterIT` is two classes | It had taken 853 s, and would have ended last. |
| Two runs of the fault harness lie in other packages | At most four run at once, in place of five. Not timed by itself. |

These are single runs on shared cores. The fault harness and the tests of a node's memory keep the long warm-up and use no archive, so jobs still meet the warm-up under faults.

With all of that, a run took 35 minutes without the test of Kubernetes, while other work held about half of the cores: the run had 13 to 17 of them when sampled.
`FaultHarnessIT` then passed its limit of 10 minutes, with 675 s and no violation. It had taken 322 s on a quiet machine. The limit stays, so `.ci/run` needs the machine to itself.

| not done | why |
| --- | --- |
| The lint shares the build's Maven repository | On a new machine, two Mavens would fill it at once. |
| Kubernetes beside the other tests | It gives a node 30 s to stop, which is little at such a load. |
| Nodes without the optimizing compiler | Vector code would crawl, and the tests would not run what users run. |
| A shorter warm-up in the fault harness | It is part of the load under which the faults strike. |

## A test that bet on time

`FailedRecruitTest.itsLogFails` failed in two of three runs at a low priority on a full machine. The leader gives up on a silent recruit after 3 s, and a starved recruit had not yet tried to write.
The test now asks again until the recruit has stopped itself. Stopping the process for 3.5 s then showed a second bet: after such a pause the leader steps down, which the test now rules out.
Without the node's watch on its log, the test still fails.
