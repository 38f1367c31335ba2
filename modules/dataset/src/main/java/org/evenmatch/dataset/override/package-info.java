/** Overrides: people's decisions that some records belong together, or do not. */
@NullMarked
package org.evenmatch.dataset.override;

import org.jspecify.annotations.NullMarked;
