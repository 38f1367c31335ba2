package org.evenmatch.dataset.read;

/** How many rows a task found dead in each of its segments. It saved a file if there are any. */
record DeadCounts(int[] rows) {}
