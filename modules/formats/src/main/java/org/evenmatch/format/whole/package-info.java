/** Whole MARC records, with every field, and how they are written as ISO 2709 and MARCXML. */
@NullMarked
package org.evenmatch.format.whole;

import org.jspecify.annotations.NullMarked;
