# The page called a saved decision not saved

**Found by** an independent test of the clients.

**How it showed.** After a lost answer and a new publication, the repeat said "Not saved".

**Cause.** The repeat listed the landed decision among those that it had seen. Its body thus differed, and got a new key.

**Fix.** While the user's choice is the same, the page sends the same body under the same key.

**Test.** `CataloguerPageIT.aDecisionWhoseAnswerWasLostGetsThatAnswerWhenRepeated`.
