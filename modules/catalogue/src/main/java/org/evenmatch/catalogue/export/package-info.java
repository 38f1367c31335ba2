/** The flow that brings the members of entities together, and stores their merged records. */
@NullMarked
package org.evenmatch.catalogue.export;

import org.jspecify.annotations.NullMarked;
