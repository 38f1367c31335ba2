/** Recognises the requests that formats up to 7 saved. */
@NullMarked
package org.evenmatch.service.legacy;

import org.jspecify.annotations.NullMarked;
