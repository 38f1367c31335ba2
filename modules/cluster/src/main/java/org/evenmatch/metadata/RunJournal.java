package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.evenmatch.task.RunEvent;
import org.jspecify.annotations.Nullable;

/** Gathers {@link RunFigures}. News may arrive twice or out of order. */
public final class RunJournal {
  private static final int MAX_RETRIES = 200;
  private static final int MAX_EVENTS = 1000;

  @JsonProperty private final TreeMap<String, WorkerCounters> tallies = new TreeMap<>();
  @JsonProperty private final List<RunEvent> events = new ArrayList<>();

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable Boolean omitsIdle;

  public void add(RunFigures news) {
    omitsIdle = news.omitsIdle();
    news.tallies().forEach(this::add);
    news.events().forEach(this::add);
  }

  public void add(WorkerCounters tally) {
    tallies.merge(tally.key(), tally, WorkerCounters::max);
  }

  /** Adds an event unless the timeline is full or has it. A replayed step keeps its first time. */
  public boolean add(RunEvent event) {
    boolean retry = event.type() == RunEvent.Type.RETRY;
    if (events.size() >= (retry ? MAX_RETRIES : MAX_EVENTS)) {
      return false;
    }
    for (RunEvent known : events) {
      if (known.type() == event.type()
          && known.text().equals(event.text())
          && (!retry || known.time() == event.time())) {
        return false;
      }
    }
    return events.add(event);
  }

  public RunFigures figures() {
    return new RunFigures(List.copyOf(tallies.values()), List.copyOf(events), omitsIdle);
  }
}
