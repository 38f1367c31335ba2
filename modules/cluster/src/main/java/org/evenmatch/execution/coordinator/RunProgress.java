package org.evenmatch.execution.coordinator;

import java.util.List;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.task.StageProgress;
import org.jspecify.annotations.Nullable;

/** What the leader knows of a run beyond the log. */
public record RunProgress(
    @Nullable String waitingFor, List<StageProgress> stages, RunFigures figures) {}
