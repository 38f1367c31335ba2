/** What the API calls, on any node. */
@NullMarked
package org.evenmatch.service;

import org.jspecify.annotations.NullMarked;
