/** The trained codes in which keys and texts travel. */
@NullMarked
package org.evenmatch.analysis.code;

import org.jspecify.annotations.NullMarked;
