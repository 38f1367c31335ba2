package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** The certificates that may act for a source. */
public final class CredentialTable {
  static final int LIMIT = 20_000;

  /**
   * One registered certificate.
   *
   * @param sha256 of its DER form, in lower-case hexadecimal
   * @param datasets those that it may use. Null until the cluster has a data set.
   */
  public record Entry(
      String source,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> datasets) {}

  /**
   * Reads the entries in the order of their sources. A null fits every entry. A suspended
   * certificate is listed, but not found by its SHA-256.
   */
  public record Find(@Nullable String source, @Nullable String sha256) implements Query<Entry[]> {
    @Override
    public Entry[] read(ClusterState state) {
      if (sha256 != null && state.credentials().suspended.contains(sha256)) {
        return new Entry[0];
      }
      return state.credentials().find(source, sha256).toArray(Entry[]::new);
    }

    @Override
    public Class<Entry[]> answerType() {
      return Entry[].class;
    }
  }

  /** Lets the suspended certificates act again, and answers their number. */
  public record Resume() implements Command<Integer> {
    @Override
    public Integer apply(ClusterState state) {
      int count = state.credentials().suspended.size();
      state.credentials().suspended.clear();
      return count;
    }

    @Override
    public Class<Integer> answerType() {
      return Integer.class;
    }
  }

  /** The certificates that a lost history may have revoked. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> suspended = new TreeSet<>();

  /** Each certificate's source, under its SHA-256. */
  @JsonProperty private final TreeMap<String, String> sources = new TreeMap<>();

  /** The data sets of the certificates that name them. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeMap<String, List<String>> datasets = new TreeMap<>();

  public List<Entry> find(@Nullable String source, @Nullable String sha256) {
    Map<String, String> some =
        sha256 == null ? sources : sources.subMap(sha256, true, sha256, true);
    return some.entrySet().stream()
        .map(each -> new Entry(each.getValue(), each.getKey(), datasets.get(each.getKey())))
        .filter(entry -> source == null || source.equals(entry.source()))
        .sorted(Comparator.comparing(Entry::source))
        .toList();
  }

  /** Returns 1, or 0 if the source has the certificate already. */
  public int add(String source, String sha256) {
    String owner = sources.get(sha256);
    if (owner != null && !owner.equals(source)) {
      throw Failure.badInput("this certificate is registered for the source " + owner);
    }
    if (owner == null && sources.size() >= LIMIT) {
      throw Failure.badInput(
          "a cluster has at most " + LIMIT + " credentials of sources; revoke one first");
    }
    return sources.put(sha256, source) == null ? 1 : 0;
  }

  /** Says which data sets a registered certificate may use from now on. */
  public void allow(String sha256, List<String> names) {
    datasets.put(sha256, names);
  }

  /** Whether every certificate has its data sets. */
  public boolean allNameDatasets() {
    return datasets.size() == sources.size();
  }

  /** Removes one certificate of a source, or for null all, and returns their number. */
  public int revoke(String source, @Nullable String sha256) {
    List<Entry> found = find(source, sha256);
    if (found.isEmpty()) {
      throw Failure.notFound(
          "the source " + source + " has no credential" + (sha256 == null ? "" : " " + sha256));
    }
    found.forEach(entry -> sources.remove(entry.sha256()));
    found.forEach(entry -> datasets.remove(entry.sha256()));
    suspended.retainAll(sources.keySet());
    return found.size();
  }

  /** Refuses all certificates until the operator has looked through them. */
  void suspend() {
    suspended.addAll(sources.keySet());
  }

  /** Adds a backup's certificates, even beyond the limit. This table's own stay as they are. */
  public void addAll(CredentialTable backup) {
    backup.sources.forEach(
        (sha256, source) -> {
          if (sources.putIfAbsent(sha256, source) == null) {
            datasets.compute(sha256, (_, _) -> backup.datasets.get(sha256));
            if (backup.suspended.contains(sha256)) {
              suspended.add(sha256);
            }
          }
        });
  }
}
