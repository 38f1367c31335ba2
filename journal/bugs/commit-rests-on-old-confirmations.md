# A job committed files whose holder had died while it waited

A tester stalled the reading of one inherited file, and killed a holder of the job's new files meanwhile. The cluster called that node down, and itself healed.
The job then committed. With `--tolerate 1`, the loss of one machine right afterwards lost the result.

**Cause.** A small run saved its new files beside the verification of the inherited ones, which may take 30 s, and never asked for them again.
Two more waits of that kind were found by reading. A slow save outlasted the roll call beside it. And after healing, a logged run [accepted answers of up to 2 s](../commits-that-wait-for-little.md), where it had called a new roll before.

**Fix.** The verification comes first. A save that outlasts the roll by half a second is followed by another search. A logged run calls a new roll once healing has ended.

**Test.** `RecentAnswersTest`. [Bundles](bundle-is-confirmed-on-a-dead-holder.md) had the same mistake.

**Cost.** A small run that verifies files saves its own afterwards. A standing order's later rounds verify nothing. A commit that has waited for healing searches once more. None of this was timed.

**Left.** Copies that a commit or a publication makes itself, after its last roll, take time too. [That was the next bug](confirmation-counts-a-holder-that-died-in-it.md).
