/** Runs the attempts that the coordinator assigns to this node. */
@NullMarked
package org.evenmatch.execution.worker;

import org.jspecify.annotations.NullMarked;
