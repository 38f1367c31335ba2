# The first job after a start

A node's first job took 1.5 times as long as its third. In a profile of the `repetitive` input on five
nodes of three threads, the compilers had 31% of all processor time: 21 of 68 s.

Naming the method behind each compiler sample showed a few huge units. `LightScorer.scoreBatch` and
`Planes.pack` each took the optimizing compiler about half a second a node, with everything under them
inlined. A node of three threads has one such compiler, so every other hot method waits behind them.

One run each, in turn, on 15 cores of a quiet VM:

| `repetitive` | first job | second job |
| --- | --- | --- |
| Only the scorer's kernels warmed up | 6.1 s | 4.2 s |
| A made-up job at node start (`Drill`) | 5.4 s | 3.8 s |
| That, and lower inlining limits (chosen) | 4.9 s | 3.8 s |

Single runs on these VMs differ by a tenth or more, so the order is more trustworthy than the sizes.
An earlier pair of runs gave 6.7 s without the drill and 5.7 s with it.

The drill runs the real tasks against the real partition sorter, because code compiled for a stand-in
type is thrown away when the real one appears. It takes 2 to 4 s in the background, and `cluster start`
does not wait for it. One-thread nodes skip it: they are what a small machine runs five of.

We expected the drill to remove most compiling, and it did not: the compilers still had 14% of the first
`distinct` job. It cannot reach the transport, the log or the message codec, and real data takes branches
that made-up data did not.

Not tried: an ahead-of-time cache with method profiles for nodes, which needs a training run for each
build, and touching the heap at start, which would make an idle local cluster take half of a laptop's memory.
