/** The commands and queries on stored files and their copies. */
@NullMarked
package org.evenmatch.metadata.file;

import org.jspecify.annotations.NullMarked;
