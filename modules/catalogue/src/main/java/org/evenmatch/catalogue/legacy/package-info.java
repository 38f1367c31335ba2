/** Brings the publications of releases before 0.7.0 up to date. */
@NullMarked
package org.evenmatch.catalogue.legacy;

import org.jspecify.annotations.NullMarked;
