/**
 * Lists a snapshot's live records in parts that any node can read. Start at {@code
 * LiveRecordsFlow}.
 */
@NullMarked
package org.evenmatch.dataset.export;

import org.jspecify.annotations.NullMarked;
