# The cluster commands found no node once the listed ones were replaced

**Found by** an independent test of the cluster commands.

**How it showed.** All nodes of the connection file were removed in turn. `datasets` went on working, while `cluster status` said that no node answers.

**Cause.** Only the API's client read `cluster.yaml.nodes`.

**Fix.** `status`, `drain`, `remove` and `recover` turn to the learned nodes if no listed one answers as a member. They take only nodes of the cluster that the addresses were learned from.

**Test.** `MembershipIT.statusTurnsToLearnedNodesOnceTheListedOnesAreGone`, which failed before.

Turning to them whenever there is no leader was rejected: a restored copy may run on a learned address, and would then get the command.
