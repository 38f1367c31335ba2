/** The leader's side of a run: it replays the flow, hands out its tasks and logs their results. */
@NullMarked
package org.evenmatch.execution.coordinator;

import org.jspecify.annotations.NullMarked;
