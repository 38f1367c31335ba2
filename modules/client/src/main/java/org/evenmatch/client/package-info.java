/** A client of the HTTP API that rides out dead nodes and changes of leader. */
@NullMarked
package org.evenmatch.client;

import org.jspecify.annotations.NullMarked;
