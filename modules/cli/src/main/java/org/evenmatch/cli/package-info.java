/** The command line. */
@NullMarked
package org.evenmatch.cli;

import org.jspecify.annotations.NullMarked;
