/** The kinds of records in a change round, and which of them meet. */
@NullMarked
package org.evenmatch.analysis.change;

import org.jspecify.annotations.NullMarked;
