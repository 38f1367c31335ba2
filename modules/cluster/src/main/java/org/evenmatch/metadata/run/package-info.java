/**
 * The commands and queries on runs and their readers. A run is {@code StartRun}, then {@code
 * LogDecision} and {@code AcceptAttempts} many times, then {@code CommitRun}.
 */
@NullMarked
package org.evenmatch.metadata.run;

import org.jspecify.annotations.NullMarked;
