# The page erased decisions, and took blanks for reasons

**Found by** an independent test of the web page.

**How it showed.** A double click saved a decision and forgot it. A second browser replaced the first one's decision in silence. A name of blanks was stored.

**Cause.** The button that forgets appeared under the pointer. A request did not say which decisions its sender knew of.

**Fix.** Buttons keep their places, and the second click of a double click does nothing. A request lists the decisions that it may end, and the log entry refuses to end others. Blanks are refused.

The first version also refused to replace the user's own given-up decision, if that landed after a reload. The tab now remembers what it sent.

**Test.** `CataloguerPageIT`.

**Cost.** Format 7.
