package org.evenmatch.match;

import org.evenmatch.analysis.Tally;
import org.evenmatch.base.Packed;
import org.evenmatch.result.Written;

/** A match task's summary: what it wrote, and the whole blocks that it went through. */
public record Scored(Written written, Tally blocks) implements Packed {}
