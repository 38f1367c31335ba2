/** Runs flows: the driver and scheduler on the leader, and the worker on every node. */
@NullMarked
package org.evenmatch.stage;

import org.jspecify.annotations.NullMarked;
