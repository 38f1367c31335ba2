package org.evenmatch.match;

import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.base.Packed;
import org.evenmatch.result.WrittenFiles;

/** A match task's summary: what it wrote, and the whole blocks that it went through. */
public record MatchSummary(WrittenFiles written, BlockTotals blocks) implements Packed {}
