package org.evenmatch.job;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A checked job file. Field names are in their canonical spelling.
 *
 * @param fields the derived fields by name, free of cycles. One hides the loaded field of the same
 *     name everywhere but in its own {@code from}.
 * @param blocking the rules, each a list of field names
 * @param optionalFields the loaded fields that records may lack
 * @param optionalRules the indexes of the rules that may well give no record a key
 * @param acrossSources whether a key counts only between different {@link LinkedSources}
 */
public record JobSpec(
    String dataset,
    Map<String, DerivedField> fields,
    List<List<String>> blocking,
    Set<String> optionalFields,
    Set<Integer> optionalRules,
    boolean acrossSources,
    ScoreModel model,
    double threshold,
    EntityRules entities,
    KeyHash keyHash) {
  /** The name under which a job can use the record's id as a field. */
  public static final String ID = "id";

  /** The same job without comparisons, which reads and derives only what its keys need. */
  public JobSpec keysOnly() {
    return new JobSpec(
        dataset,
        fields,
        blocking,
        optionalFields,
        optionalRules,
        acrossSources,
        new ScoreModel(0, List.of()),
        threshold,
        entities,
        keyHash);
  }

  public JobSpec with(KeyHash other) {
    return new JobSpec(
        dataset,
        fields,
        blocking,
        optionalFields,
        optionalRules,
        acrossSources,
        model,
        threshold,
        entities,
        other);
  }

  /** The fields that are blocked on or compared, each once. */
  public List<String> usedFields() {
    return Stream.concat(blocking.stream().flatMap(List::stream), model.fields().stream())
        .distinct()
        .toList();
  }

  /** The loaded fields that the job reads. The data set need not have one named {@link #ID}. */
  public Set<String> loadedFields() {
    return loadedFields(usedFields());
  }

  /** The loaded fields that these come from. */
  public Set<String> loadedFields(List<String> names) {
    Set<String> loaded = new LinkedHashSet<>();
    for (String name : DerivedField.closure(names, fields)) {
      DerivedField field = fields.get(name);
      if (field == null || field.from().contains(name)) {
        loaded.add(name);
      }
    }
    return loaded;
  }
}
