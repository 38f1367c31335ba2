package org.evenmatch.service;

import java.util.SortedMap;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.MatchResult;
import org.evenmatch.result.Manifest;
import org.evenmatch.score.Outcomes;

/** A committed job, opened for reading. */
public record CommittedJob(
    String id,
    String yaml,
    JobSpec spec,
    Outcomes outcomes,
    MatchResult result,
    Manifest manifest,
    SortedMap<Double, Long> scores,
    JobSnapshot snapshot) {}
