/** The match pass, and the flows that run a job or preview it. */
@NullMarked
package org.evenmatch.match;

import org.jspecify.annotations.NullMarked;
