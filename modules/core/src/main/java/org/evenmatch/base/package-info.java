/** Errors, byte buffers, message encoding, waits and synced writes that every module shares. */
@NullMarked
package org.evenmatch.base;

import org.jspecify.annotations.NullMarked;
