/** Who is in the cluster, who is alive and who leads. */
@NullMarked
package org.evenmatch.membership;

import org.jspecify.annotations.NullMarked;
