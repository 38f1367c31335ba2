# A preview's size of the result can be off twofold 

**Found by** a reading of the documents of release 0.4.0.

**How it shows.** For one block of 20,000 equal records, the preview says 1.5 times what the job stores. [The estimate's journal](../result-size-estimate.md) has more cases.

**Fix.** `preview` prints a range, from half the estimate to twice as much. No exact figure is possible: the size is that of all pairs' compressed outcomes. Records outside a sample can change it at will, so only scoring all pairs gives it, and that is the job.
Nothing is decided by the figure. A larger sample was not tried.

**Test.** `CommandsIT` for the range, and `ResultSizeTest` for its width. An expected failure that asked for a tenth is gone, as nothing claims that now.
