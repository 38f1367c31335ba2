/** Keeps the replicated state on the voters, with Apache Ratis, and keeps the voters whole. */
@NullMarked
package org.evenmatch.consensus;

import org.jspecify.annotations.NullMarked;
