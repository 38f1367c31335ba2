/** Writes a job file for a table from samples of its records, and has it trained. */
@NullMarked
package org.evenmatch.suggest;

import org.jspecify.annotations.NullMarked;
