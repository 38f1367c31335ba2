/** The contract between jobs and the machinery that runs them: flows, stages and tasks. */
@NullMarked
package org.evenmatch.task;

import org.jspecify.annotations.NullMarked;
