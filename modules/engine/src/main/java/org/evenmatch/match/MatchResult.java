package org.evenmatch.match;

import org.evenmatch.files.FileRef;

/**
 * What a job's commit publishes.
 *
 * @param bytes the size of one copy of the result's files
 * @param heavyCopies as delivered to the workers whose attempts were accepted
 */
public record MatchResult(
    FileRef manifest, long bytes, long heavyCopies, AnalysisReport findings) {}
