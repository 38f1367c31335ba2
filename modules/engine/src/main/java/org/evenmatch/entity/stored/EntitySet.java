package org.evenmatch.entity.stored;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.entity.component.TileMatches;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.stored.EntityFile.Listing;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * The stored entities of one job at one lowest score. Every record is in the part that its id
 * hashes to.
 *
 * @param pages the number of pages in every part
 * @param splitRecords the records in components that the rules split; null before format 4
 * @param parts the files of the last full run
 * @param patches what has changed since that run; null if nothing has
 * @param tiles what that run has listed for later ones, if anything
 * @param indexed whether the parts have an index of their records; null before format 6
 * @param largest null before format 6, where an {@link EntityRanking} finds them
 */
public record EntitySet(
    int version,
    long records,
    long entities,
    int pages,
    List<FileRef> parts,
    @Nullable Long splitRecords,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Patches patches,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TileMatches tiles,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean indexed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LargestEntities largest) {
  static final int VERSION = 1;

  /** A lookup stops counting an entity's records once it has passed this many. */
  public static final int MAX_COUNTED = 1_000_000;

  /** What a list of members may take, with {@link #MEMBER_BYTES} for each beside its id. */
  public static final long MOST_LIST_BYTES = 12 << 20;

  public static final int MEMBER_BYTES = 64;
  private static final int READS_AT_ONCE = 16;
  private static final int ROWS_AT_ONCE = 8192;

  /**
   * An entity.
   *
   * @param size its number of records; only a lower bound if above {@link #MAX_COUNTED}
   * @param members the first of those records' ids in UTF-8 byte order
   */
  public record Entity(String id, long size, List<String> members) {}

  /**
   * The patches of some parts.
   *
   * @param rows the dead and the added rows that they hold
   * @param overSplit whether the parts' own files list split components
   */
  public record Patches(Map<Integer, FileRef> files, long rows, boolean overSplit) {}

  public static EntitySet of(
      SaveEntities.Counts counts, int pages, List<FileRef> parts, @Nullable TileMatches tiles) {
    return new EntitySet(
        VERSION,
        counts.records(),
        counts.entities(),
        pages,
        parts,
        counts.split(),
        null,
        tiles,
        true,
        null);
  }

  /** The set in which some parts have new patches. */
  public EntitySet patched(SaveEntities.Counts counts, Map<Integer, FileRef> newer) {
    Map<Integer, FileRef> all = new TreeMap<>(patchFiles());
    all.putAll(newer);
    return new EntitySet(
        VERSION,
        counts.records(),
        counts.entities(),
        pages,
        parts,
        counts.split(),
        new Patches(all, counts.patched(), partsListSplit()),
        tiles,
        indexed,
        null);
  }

  public EntitySet with(LargestEntities ranking) {
    return new EntitySet(
        version, records, entities, pages, parts, splitRecords, patches, tiles, indexed, ranking);
  }

  public SaveEntities.Counts counts() {
    return new SaveEntities.Counts(
        records,
        entities,
        Objects.requireNonNullElse(splitRecords, 0L),
        patches == null ? 0 : patches.rows());
  }

  /** All reads go through this, so that none overlooks a patch. */
  public PatchedPart part(int number) {
    return new PatchedPart(
        parts.get(number),
        partsListSplit() ? Listing.values().length * pages : pages,
        patchFiles().get(number));
  }

  /** All files that the set keeps. */
  public List<FileRef> files() {
    Stream<FileRef> rows = Stream.concat(parts.stream(), patchFiles().values().stream());
    return (tiles == null ? rows : Stream.concat(rows, tiles.files())).toList();
  }

  private Map<Integer, FileRef> patchFiles() {
    return patches == null ? Map.of() : patches.files();
  }

  private boolean partsListSplit() {
    return patches == null ? counts().split() > 0 : patches.overSplit();
  }

  /** Saves this, and makes it a run's result. */
  public Flow.Commit commit(FileSink sink) {
    byte[] encoded = Wire.encode(this);
    FileRef directory = sink.save(encoded, encoded.length);
    return new Flow.Commit(
        directory, Stream.concat(files().stream(), Stream.of(directory)).toList());
  }

  /** Reads the file that an {@code EntityFlow} gives as its result. */
  public static EntitySet read(FileSource files, FileRef file) {
    EntitySet set = Wire.decode(files.read(file), EntitySet.class);
    StoredFiles.checkVersion(file, set.version(), VERSION);
    return set;
  }

  /** Gives one part's record ids and their entities' ids, always in the same order. */
  public void readPart(FileSource files, int part, BiConsumer<Column, Column> rows) {
    readPages(files, part, 0, pages, rows);
  }

  /** The same for a run of the part's pages. */
  public void readPages(
      FileSource files, int part, int firstPage, int endPage, BiConsumer<Column, Column> rows) {
    ColumnBuilder ids = new ColumnBuilder();
    ColumnBuilder entityIds = new ColumnBuilder();
    part(part)
        .read(
            files,
            firstPage,
            endPage,
            row -> {
              if (ids.rows() == ROWS_AT_ONCE) {
                rows.accept(ids.build(), entityIds.build());
                ids.clear();
                entityIds.clear();
              }
              ids.add(row.id.bytes, row.id.start, row.id.length);
              ids.endRow();
              entityIds.add(row.group.bytes, row.group.start, row.group.length);
              entityIds.endRow();
            });
    rows.accept(ids.build(), entityIds.build());
  }

  /** The entity of a record, with up to {@code limit} members. It reads one page of every part. */
  public Optional<Entity> entityOf(FileSource files, String recordId, int limit) {
    return groupOf(files, Listing.ENTITIES, recordId, limit);
  }

  /** A record's component, in the form of an entity, if the rules split that component. */
  public Optional<Entity> splitComponentOf(FileSource files, String recordId, int limit) {
    return splitRecords == null || splitRecords == 0
        ? Optional.empty()
        : groupOf(files, Listing.SPLIT, recordId, limit);
  }

  /** Visits all members of a group, always in the same order. */
  public void forEachMember(
      FileSource files, Listing listing, String groupId, Consumer<IdView> members) {
    IdView wanted = IdView.of(groupId);
    int page = listing.pageOf(wanted, pages);
    for (int part = 0; part < parts.size(); part++) {
      part(part)
          .read(
              files,
              page,
              page + 1,
              row -> {
                if (row.group.same(wanted)) {
                  members.accept(row.id);
                }
              });
    }
  }

  private Optional<Entity> groupOf(FileSource files, Listing listing, String recordId, int limit) {
    IdView wanted = IdView.of(recordId);
    List<String> found = new ArrayList<>();
    Consumer<PatchedPart.Row> seek =
        row -> {
          if (row.id.same(wanted)) {
            found.add(row.group.text());
          }
        };
    PatchedPart part = part(IdView.partition(wanted.hash(), parts.size()));
    int first = listing.firstPage(pages);
    // A group is named after its first record, so that record's page is known.
    int own = listing.pageOf(wanted, pages);
    part.read(files, own, own + 1, seek);
    if (found.isEmpty() && listing == Listing.ENTITIES && Boolean.TRUE.equals(indexed)) {
      for (int page : EntityFile.pagesWith(files, part.file(), pages, wanted).stream().toArray()) {
        part.read(files, page, page + 1, seek);
      }
      part = part.added();
    }
    if (found.isEmpty()) {
      part.read(files, first, first + pages, seek);
    }
    return found.stream().findAny().map(entity -> describe(files, listing, entity, limit));
  }

  /** A listing's group, with up to {@code limit} members. */
  public Entity describe(FileSource files, Listing listing, String entityId, int limit) {
    IdView wanted = IdView.of(entityId);
    int page = listing.pageOf(wanted, pages);
    AtomicLong size = new AtomicLong();
    FirstIds members = new FirstIds(limit);
    Consumer<PatchedPart.Row> rows =
        row -> {
          if (row.group.same(wanted)) {
            IdView id = row.id;
            size.incrementAndGet();
            members.add(Arrays.copyOfRange(id.bytes, id.start, id.start + id.length));
          }
        };
    Parallel.map(
        IntStream.range(0, parts.size()).boxed().toList(),
        READS_AT_ONCE,
        part -> {
          if (size.get() <= MAX_COUNTED) {
            part(part).read(files, page, page + 1, rows);
          }
          return part;
        });
    return new Entity(entityId, size.get(), members.takeTexts());
  }

  /** Keeps the first of the ids that it is given, in UTF-8 byte order. */
  private static final class FirstIds {
    private final TreeSet<byte[]> ids = new TreeSet<>(Arrays::compareUnsigned);
    private final int limit;
    private long bytes;
    private byte @Nullable [] firstDropped;

    FirstIds(int limit) {
      this.limit = limit;
    }

    void add(byte[] id) {
      if (firstDropped == null || Arrays.compareUnsigned(id, firstDropped) < 0) {
        ids.add(id);
        bytes += MEMBER_BYTES + id.length;
        while (ids.size() > limit || bytes > MOST_LIST_BYTES) {
          firstDropped = ids.removeLast();
          bytes -= MEMBER_BYTES + firstDropped.length;
        }
      }
    }

    /** Gives them up one by one, so that they are not held twice. */
    List<String> takeTexts() {
      List<String> texts = new ArrayList<>(ids.size());
      while (!ids.isEmpty()) {
        texts.add(new String(ids.removeFirst(), StandardCharsets.UTF_8));
      }
      return texts;
    }
  }
}
