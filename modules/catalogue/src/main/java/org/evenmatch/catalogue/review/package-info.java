/** Reads a few records, reasons or changes of a publication for a person who reviews it. */
@NullMarked
package org.evenmatch.catalogue.review;

import org.jspecify.annotations.NullMarked;
