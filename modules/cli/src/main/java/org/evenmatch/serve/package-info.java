/** Serves a catalogue to library software, by OAI-PMH and SRU, as a client of the cluster. */
@NullMarked
package org.evenmatch.serve;

import org.jspecify.annotations.NullMarked;
