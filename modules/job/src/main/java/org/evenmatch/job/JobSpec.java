package org.evenmatch.job;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A checked job file. Field names are in their canonical spelling.
 *
 * @param fields the derived fields by name, free of cycles. One hides the loaded field of the same
 *     name everywhere but in its own {@code from}.
 * @param blocking the rules, each a list of field names
 * @param optionalFields the loaded fields that records may lack
 * @param optionalRules the indexes of the rules that may well give no record a key
 * @param acrossSources whether a key counts only between different {@link LinkedSources}
 * @param truncates whether a record beyond a limit on joined values or keys gets only the first
 *     ones, instead of failing the job
 * @param commonValues those of a snapshot, without which no {@link Preparer} takes a job that has a
 *     {@link Rarity}
 */
public record JobSpec(
    String dataset,
    Map<String, DerivedField> fields,
    List<List<String>> blocking,
    Set<String> optionalFields,
    Set<Integer> optionalRules,
    boolean acrossSources,
    boolean truncates,
    ScoreModel model,
    double threshold,
    EntityRules entities,
    KeyHash keyHash,
    @Nullable CommonValues commonValues) {
  /** The name under which a job can use the record's id as a field. */
  public static final String ID = "id";

  /** The same job without comparisons, which reads and derives only what its keys need. */
  public JobSpec keysOnly() {
    return with(blocking, new ScoreModel(0, List.of()), keyHash, null);
  }

  /** A job without keys, whose compared fields are just these, in this order. */
  public JobSpec onlyFields(Collection<String> names) {
    List<Comparison> bare = names.stream().map(name -> new Comparison(name, List.of(), 0)).toList();
    return with(List.of(), new ScoreModel(0, bare), keyHash, null);
  }

  public JobSpec with(KeyHash other) {
    return with(blocking, model, other, commonValues);
  }

  private JobSpec with(
      List<List<String>> rules, ScoreModel scores, KeyHash hash, @Nullable CommonValues table) {
    return new JobSpec(
        dataset,
        fields,
        rules,
        optionalFields,
        optionalRules,
        acrossSources,
        truncates,
        scores,
        threshold,
        entities,
        hash,
        table);
  }

  public JobSpec counted(CommonValues table) {
    return with(blocking, model, keyHash, table);
  }

  /** The job with the table that was stored for it, if it needs one. */
  public JobSpec counted(FileSource files, @Nullable FileRef table) {
    return table == null ? this : counted(CommonValues.read(files, table));
  }

  /** Whether some level has {@code rarer_than}. */
  public boolean countsValues() {
    return fields.keySet().stream().anyMatch(name -> Rarity.of(this, name).isPresent());
  }

  public CommonValues requireCommonValues() {
    return Objects.requireNonNull(commonValues, "the job's values have not been counted");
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

  /** The formats of the {@code date} steps through which the used fields pass. */
  public List<String> dateFormats() {
    return DatePattern.formatsOf(usedFields(), fields);
  }

  /** Says that so many of the records lose a field, as it fits no {@code date} format. */
  public String undatedWarning(long undated, long records) {
    return String.format(
        Locale.ROOT,
        "In %,d of %,d records, a date in '%s' fits none of the formats %s, so it counts as missing.",
        undated,
        records,
        String.join("' or '", dateFields()),
        dateFormats());
  }

  public List<String> dateFormats(String field) {
    return DatePattern.formatsOf(List.of(field), fields);
  }

  /** The used fields that pass through a {@code date} step. */
  public List<String> dateFields() {
    return usedFields().stream().filter(field -> !dateFormats(field).isEmpty()).toList();
  }
}
