package org.evenmatch.histories;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * One step of a history. It depends on no answer, so any selection of steps can be played.
 *
 * @param what the kind of event that it stands for, such as "dump"
 * @param target for a change, the last segment of its route
 * @param query its parameters; {@code renamed} has the rows of the table itself
 */
record Step(Kind kind, String what, String target, Map<String, String> query, String body) {
  enum Kind {
    /** A request that changes the data set. It may be refused. */
    CHANGE,
    /** Loads each line of the body by itself, and waits until such batches have been merged. */
    COMPACT,
    /** Runs the job file in the body, publishes the job, and checks both. */
    ROUND,
    /** Takes back the latest publication, and checks the next. */
    REVERT,
    /** Checks the answers to look-ups of the ids in the body, one a line. */
    READ
  }

  static Step of(Kind kind, String what, String body) {
    return new Step(kind, what, "", Map.of(), body);
  }

  static void write(List<Step> steps, Path file) throws IOException {
    Files.write(file, steps.stream().map(JsonMapper.shared()::writeValueAsString).toList());
  }

  static List<Step> read(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> JsonMapper.shared().readValue(line, Step.class))
        .toList();
  }
}
