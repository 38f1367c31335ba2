/** The HTTP API, the web page and the metrics that every node serves. */
@NullMarked
package org.evenmatch.api;

import org.jspecify.annotations.NullMarked;
