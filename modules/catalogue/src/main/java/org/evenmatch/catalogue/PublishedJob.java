package org.evenmatch.catalogue;

/**
 * What a catalogue must know of a job to keep publications in order.
 *
 * @param position where the job's snapshot stands in the order of the data set's changes
 * @param lastChange the position of the last load, delete or undo that the job saw
 */
public record PublishedJob(String id, long position, long lastChange) {}
