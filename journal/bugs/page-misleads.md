# The page's figures and searches misled

**Found by** an independent test of the web page.

**How it showed.** Points did not add up. An older publication showed today's records without a word. "Pairs scored" was an eighth of the workers' sum. An outage counted as work in the time left, and a leader's death gave "no retries". The sign of stale figures scrolled away. A title in its own script, an ISBN with "(pbk.)" and an id with a decomposed accent were not found.

**Cause.** Points were rounded one by one, only finished tasks were counted, and a new leader noted nothing. Searches took one field and one spelling.

**Fix.** Points are exact, and the workers' counts are used. A new leader adds an entry to the timeline, after which that phase gives no time left. The view names the publication that it shows, the sign stays in view, and searches try the other forms.

**Test.** `CataloguerPageIT`, `LargePageIT`, `JobStatusTest` and `ExecutionServiceTest`.

**Cost.** "Pairs scored" includes repeated work, up to the total.
