package org.evenmatch.catalogue;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.job.DerivedField;
import org.jspecify.annotations.Nullable;

/**
 * What a publication's merged rows depend on, besides their members.
 *
 * @param lists for each field, the number of records that have several values in it. The fields are
 *     in the order in which they were first published, which is that of the columns.
 * @param placeholders the job's {@link org.evenmatch.job.Placeholders#rules}, or null if it has
 *     some that its readers may have seen ignored, as before format 8
 */
public record TableShape(
    Map<String, Long> lists, @Nullable Map<String, DerivedField> placeholders) {
  /** Some fields: those among the earlier ones in that order, and then the others. */
  public static List<String> inOrder(Collection<String> earlier, Set<String> fields) {
    return Stream.concat(earlier.stream().filter(fields::contains), fields.stream())
        .distinct()
        .toList();
  }

  /** Its fields that are lists but not among these, or the other way round. */
  public List<String> retyped(Set<String> fields, Set<String> laterLists) {
    return lists.entrySet().stream()
        .filter(field -> fields.contains(field.getKey()))
        .filter(field -> (field.getValue() > 0) != laterLists.contains(field.getKey()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
