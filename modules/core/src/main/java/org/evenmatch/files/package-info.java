/** What the engine knows of stored files: immutable bytes under a name. */
@NullMarked
package org.evenmatch.files;

import org.jspecify.annotations.NullMarked;
