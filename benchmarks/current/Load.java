import module java.base;

/** Changes to one source that are sent together, and what became of them. */
final class Load {
  /**
   * One record's change.
   *
   * @param before null for a new record
   * @param earlier the load that made {@code before}, or null for the first night
   * @param creator the load that added the record, or null for the first night
   */
  record Change(Version before, Version after, Load earlier, Load creator) {}

  final String source;
  final List<Change> changes = new ArrayList<>();
  final CompletableFuture<Void> saved = new CompletableFuture<>();
  final CompletableFuture<Void> visible = new CompletableFuture<>();

  /** A dump's records. It is empty for any other load. */
  List<Version> holding = List.of();

  volatile long due;
  volatile long savedAt;
  volatile long visibleAt;
  volatile long batch;

  /** The last publication that is known to lack it. */
  volatile long notIn;

  /** The first publication that is known to have it. */
  volatile long in = Long.MAX_VALUE;

  Load(String source) {
    this.source = source;
  }

  boolean isDump() {
    return !holding.isEmpty();
  }

  /** In seconds, from when it was due, or from a dump's confirmation. */
  double waited() {
    return (visibleAt - (isDump() ? savedAt : due)) / 1e9;
  }

  List<Version> versions() {
    return isDump() ? holding : changes.stream().map(Change::after).toList();
  }
}
