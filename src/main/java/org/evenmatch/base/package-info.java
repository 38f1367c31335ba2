/** Errors, byte buffers and message encoding that every layer shares. */
@NullMarked
package org.evenmatch.base;

import org.jspecify.annotations.NullMarked;
