# Importing a table of overrides

`override` took one decision in 0.8 s, and refused absent records, so a consortium could not bring its decisions along.

**One log entry.** All overrides live in the replicated state, which holds about 600,000, and so many fit one compressed entry. Staging them in parts, as a restore does, was therefore not built.
The node that reads the table stops at the limit of its own heap, so a huge file is refused early.

**One position.** A decision's position was also its place in the order. A position for each row would have moved the sequence faster than the 10,000 a second on which restores rely, and closed the ids of uploads that are about to open.
So the rows share a position, and each keeps its row number.

**Only the result is checked.** Deciding row by row would need a rollback, and walks a group of joined records again for each row that links into it. The table is instead reduced to the last row on each pair,
and the groups of the result are labelled once. The same reduction makes a second load change nothing, even if the table changes its mind. A contradiction that a later row of the table resolves is no error.

Three nodes of 4g on four shared cores, in single runs: 500,000 rows took 15.5 s, and 12.5 s the second time. `overrides` then gave the same bytes.
The parts were not timed apart. Each voter applies the entry under the state's lock, so other changes wait meanwhile.
