/** What a dump may remove: the records that it holds, and the fields that it has lost. */
@NullMarked
package org.evenmatch.dataset.dump;

import org.jspecify.annotations.NullMarked;
