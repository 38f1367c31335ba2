/** Wires the services of one node together. */
@NullMarked
package org.evenmatch.node;

import org.jspecify.annotations.NullMarked;
