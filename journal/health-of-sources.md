# The health of sources

Nobody could see which member had stopped sending, or sent bad records.

**What the log knows.** The last load's time was already with each batch, and survives merges and undo, so its rejects now are too. No table of its own can then disagree with the batches.
One query walks the current batches for all sources, once for each scrape.

**What needs a scan.** A source's own duplicates depend on the entities, and its missing fields on which records are live. Keeping both up to date in every round would add look-ups to the path that must be quickest, for numbers that change slowly.
So `sources --survey` reads a publication when asked, and a named reference keeps the findings for the page and the metrics. It took 1.7 s for 4 million records of two fields, on three shared cores.

**4,000 sources.** The preset reads dozens of fields, and most records rightly lack most of them. Only those count that half of all records have, and zeros get no series.
With 4,000 sources, one node answered a scrape of 16,000 such series and 1.2 MB in 0.16 to 0.38 s, in three tries. Prometheus raised both stale alerts from it, with their times shortened.
