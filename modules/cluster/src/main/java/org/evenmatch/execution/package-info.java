/** Runs flows on a cluster: every node has a worker, and the leader has the coordinator. */
@NullMarked
package org.evenmatch.execution;

import org.jspecify.annotations.NullMarked;
