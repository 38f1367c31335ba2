/** Serves the publications of releases before 0.7.0. */
@NullMarked
package org.evenmatch.service.catalogue.legacy;

import org.jspecify.annotations.NullMarked;
