/** A node as a process: its JVM, its services, and the operator's calls to it. */
@NullMarked
package org.evenmatch.node;

import org.jspecify.annotations.NullMarked;
