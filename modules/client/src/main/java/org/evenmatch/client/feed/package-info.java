/** Finds what is new in the feeds of sources: their folders and their OAI-PMH servers. */
@NullMarked
package org.evenmatch.client.feed;

import org.jspecify.annotations.NullMarked;
