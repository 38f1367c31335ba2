/** The Java API, which matches records inside the calling process. It starts at {@link Engine}. */
@NullMarked
package org.evenmatch.embedded;

import org.jspecify.annotations.NullMarked;
