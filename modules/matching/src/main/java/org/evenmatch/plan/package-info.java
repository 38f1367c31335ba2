/** Pure decisions: how finely to cut the work, and which worker gets what. */
@NullMarked
package org.evenmatch.plan;

import org.jspecify.annotations.NullMarked;
