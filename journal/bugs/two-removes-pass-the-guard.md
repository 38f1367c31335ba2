# Two removals at once both passed the check for enough nodes

An independent test of the operator's tools removed two of four nodes together. One command then waited for a day, with too few nodes taking work.

**Cause.** Each command counted the nodes itself, before either drain was logged.

**Fix.** The log counts them, in the command that starts the drain (`StartDrain`).

**Test.** `DrainTest.aSecondDrainIsRefusedIfTooFewWouldStay`.
