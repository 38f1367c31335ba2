/** Standing orders, by which the leader keeps data sets published. */
@NullMarked
package org.evenmatch.service.follow;

import org.jspecify.annotations.NullMarked;
