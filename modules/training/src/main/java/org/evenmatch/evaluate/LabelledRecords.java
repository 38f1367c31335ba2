package org.evenmatch.evaluate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Finds the record that each of the labels' ids stands for, as they may leave out its source. Give
 * it every record, and then call {@link #check}.
 */
public final class LabelledRecords {
  private final Labels labels;
  private final @Nullable String[] records;
  private final Map<String, Integer> numbers;

  /** Further records that have a labelled id after their source, with its number. */
  private final Map<String, Integer> rivals = new HashMap<>();

  public LabelledRecords(Labels labels) {
    this.labels = labels;
    records = new String[labels.size()];
    numbers = HashMap.newHashMap(labels.size());
  }

  public void add(String id) {
    int whole = labels.number(Labels.trimmed(id));
    int local = id.contains(":") ? labels.number(withoutSource(id)) : Labels.NONE;
    if (whole != Labels.NONE) {
      String earlier = records[whole];
      if (earlier != null) {
        numbers.remove(earlier);
        rivals.put(earlier, whole);
      }
      assign(whole, id);
    }
    if (local != Labels.NONE && whole == Labels.NONE && records[local] == null) {
      assign(local, id);
    } else if (local != Labels.NONE) {
      rivals.put(id, local);
    }
  }

  private void assign(int number, String id) {
    records[number] = id;
    numbers.put(id, number);
  }

  /** Refuses labels that are for other records, or that leave it open which one they mean. */
  public void check() {
    check(labels.size());
  }

  /** The same, if it was given all the records of only the labels' first ids. */
  public void check(int first) {
    labels.requireKnown(first, this::exists);
    rivals.forEach(
        (rival, number) -> {
          String record = records[number];
          if (record == null && number >= first) {
            return;
          }
          if (record == null) {
            throw Failure.badInput(
                "the labels' id %s may be %s, which they also have; spell each id in one way"
                    .formatted(labels.id(number), rival));
          }
          if (!Labels.trimmed(record).equals(labels.id(number))) {
            throw ambiguous(number, rival);
          }
        });
  }

  /** Whether one of the labels' ids names a record. */
  boolean exists(int number) {
    return records[number] != null;
  }

  /** The number of a record's id in the labels, or {@link Labels#NONE}. */
  public int number(String id) {
    return numbers.getOrDefault(id, Labels.NONE);
  }

  /** The record's id, or the labels' own if it names none. */
  public String id(int number) {
    return Objects.requireNonNullElse(records[number], labels.id(number));
  }

  /** Refuses labels that may mean this matched record although they do not seem to name it. */
  void requireUnnamed(String id) {
    if (labels.isFirstHeading(id)) {
      throw labels.noHeader();
    }
    Integer number = rivals.get(id);
    if (number != null) {
      throw ambiguous(number, id);
    }
  }

  private Failure ambiguous(int number, String rival) {
    return Failure.badInput(
        "the labels' id %s may be %s or %s; name each column's source with --source"
            .formatted(labels.id(number), id(number), rival));
  }

  /** The ways in which labels may spell a record's id. */
  public static List<String> spellings(String id) {
    return List.of(Labels.trimmed(id), withoutSource(id));
  }

  private static String withoutSource(String id) {
    return Labels.trimmed(Labels.local(id));
  }
}
