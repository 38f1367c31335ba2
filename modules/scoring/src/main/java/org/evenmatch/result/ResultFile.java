package org.evenmatch.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.MaskedPlaces;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.RowBits;
import org.jspecify.annotations.Nullable;

/**
 * A file of scored pairs. It needs no other file: each section lists its members' ids, and its
 * pages give the outcomes of pairs of those members. A page's scans leave out every pair with a
 * member in the result's mask, which is what has {@link Gone}. An open file is for one thread.
 *
 * <pre>
 * file      := version section*                       version 4; rounds came with it, factored pages with 3, and those of version 1 end with their runs
 * section   := sized((1 round)? (zstd(ids) | 0 planes)) pageCount page*
 * ids       := rows valueCount* valueLength* sized(bytes)
 * planes    := sized(zstd(length*)) sized(zstd(byte*))*   byte p of each id that has one; from version 2
 * page      := (rectangle | triangles | listed) codePage
 * rectangle := firstRow columns firstColumn           members against members, row by row
 * triangles := firstMember 0 sized(zstd(blockSizes))  small blocks end to end, a byte a size
 * listed    := 0 0 0 sized(zstd((leftStep rightStep)*))   any pairs, as signed steps from the pair before
 * </pre>
 *
 * <p>Members are numbered by their place in the section's ids, and neighbouring tiles may share
 * members. A {@link MatchFile} has one listed page in each section.
 *
 * <p>Result files and the manifest store outcomes as numbers. So each one's version is the version
 * of that numbering ({@code Outcomes.VERSION}, now 1) plus the number of other changes. A release
 * that numbers outcomes differently refuses an older result instead of misreading it.
 */
public record ResultFile(List<Section> sections) {
  private static final int LAYOUT_CHANGES = 3;

  /** Rises with the layout, and with the meaning of the outcomes that are stored. */
  static final int VERSION = Outcomes.VERSION + LAYOUT_CHANGES;

  private static final int OLDEST = 1;

  /** Some members and pages about them. */
  public record Section(Members members, List<Page> pages) {
    /** A section without masked members. */
    public Section(byte[] packedIds, List<Page> pages) {
      this(new Members(packedIds, null), pages);
    }

    public byte[] packedIds() {
      return members.packedIds;
    }

    /** Decodes the ids, masked ones too. A member's number is its row. */
    public Column ids() {
      Column ids = PackedIds.unpack(members.packedIds);
      mask(ids);
      return ids;
    }

    /** Takes the decoded ids, so that no scan decodes them again for the mask. */
    void mask(Column ids) {
      members.findMasked(() -> ids);
    }

    /** Like {@link #ids}, but from now on all members count as masked except some chosen ones. */
    public Column narrow(Function<Column, BitSet> choice) {
      Column ids = PackedIds.unpack(members.packedIds);
      int[] chosen = choice.apply(ids).stream().toArray();
      BitSet gone =
          members.pending == null || chosen.length == 0
              ? new BitSet()
              : members.pending.rowsIn(ids.select(chosen, 0, chosen.length), members.packedIds);
      BitSet masked = new BitSet();
      masked.set(0, ids.rows());
      for (int i = 0; i < chosen.length; i++) {
        masked.set(chosen[i], gone.get(i) || members.masked.get(chosen[i]));
      }
      members.masked = masked;
      members.pending = null;
      return ids;
    }

    /** The rows of the members that scans leave out. The caller must not change them. */
    public BitSet masked() {
      return members.masked();
    }
  }

  /** A section's members in their stored form, and which of them are masked. */
  public static final class Members {
    private static final Members UNMASKED = new Members(new byte[0], null);

    private final byte[] packedIds;
    private BitSet masked = new BitSet(0);

    /** Null once {@link #masked} is right. */
    private @Nullable MaskedIds pending;

    Members(byte[] packedIds, @Nullable MaskedIds mask) {
      this.packedIds = packedIds;
      this.pending = mask;
    }

    private BitSet masked() {
      findMasked(() -> PackedIds.unpack(packedIds));
      return masked;
    }

    private void findMasked(Supplier<Column> ids) {
      if (pending != null) {
        masked = pending.rowsIn(ids.get(), packedIds);
        pending = null;
      }
    }
  }

  /**
   * Outcomes, and the pairs that they belong to.
   *
   * @param decoder gives the {@link #codes}
   */
  public record Page(PageShape shape, Supplier<CodePage> decoder, Members members) {
    public Page(PageShape shape, CodePage codes, Members members) {
      this(shape, () -> codes, members);
    }

    /** A page that is fresh from the scorer. */
    public Page(PageShape shape, CodePage codes) {
      this(shape, codes, Members.UNMASKED);
    }

    /** As they are stored, with masked pairs too. They may be decoded anew, so hold only one. */
    public CodePage codes() {
      return decoder.get();
    }

    /** Visits the pairs with a wanted outcome, which is given as an index into the page's. */
    public void scan(LongPredicate wanted, PageShape.PairVisitor pairs) {
      boolean[] selected = select(wanted);
      if (selected != null) {
        codes().scan(selected, shape.toPairs(unmasked(pairs)));
      }
    }

    /** Visits those of them that have one of these members. */
    void scan(LongPredicate wanted, BitSet some, PageShape.PairVisitor pairs) {
      scanStored(wanted, some, unmasked(pairs));
    }

    /** Visits the rows of a rectangular page, as {@link RowBits#scan} does. */
    public void scanPlanes(int planes, int[] planeOfOutcome, RowBits.Visitor rows) {
      PageShape.Rectangle rectangle = (PageShape.Rectangle) shape;
      MaskedPlaces masked = maskedPlaces();
      int words = RowBits.words(rectangle.columns());
      RowBits.scan(
          codes(),
          rectangle.columns(),
          planes,
          planeOfOutcome,
          (row, bits) -> {
            long[] columns = masked.inRow(row);
            for (int plane = 0; plane < planes; plane++) {
              for (int word = 0; word < columns.length; word++) {
                bits[plane * words + word] &= ~columns[word];
              }
            }
            rows.accept(row, bits);
          });
    }

    /** Counts the pairs that are not masked. It decodes the page only if some may be. */
    void countInto(Histogram histogram) {
      CodePage codes = codes();
      int[] counts = codes.counts().clone();
      if (codes.countsByScore()) {
        maskedPlaces().subtractFrom(counts, codes);
      } else if (!members.masked().isEmpty()) {
        scanStored(_ -> true, members.masked(), (_, _, outcome) -> counts[outcome]--);
      }
      histogram.add(codes.outcomes(), counts);
    }

    boolean isMasked(int left, int right) {
      return members.masked().get(left) || members.masked().get(right);
    }

    /** Those of a rectangular page. */
    MaskedPlaces maskedPlaces() {
      PageShape.Rectangle at = (PageShape.Rectangle) shape;
      BitSet masked = members.masked();
      return new MaskedPlaces(
          masked.get(at.firstRow(), at.firstRow() + places() / at.columns()),
          masked.get(at.firstColumn(), at.firstColumn() + at.columns()),
          at.columns());
    }

    private PageShape.PairVisitor unmasked(PageShape.PairVisitor pairs) {
      BitSet masked = members.masked();
      if (masked.isEmpty()) {
        return pairs;
      }
      return (left, right, outcome) -> {
        if (!masked.get(left) && !masked.get(right)) {
          pairs.accept(left, right, outcome);
        }
      };
    }

    private void scanStored(LongPredicate wanted, BitSet some, PageShape.PairVisitor pairs) {
      if (!(shape instanceof PageShape.Rectangle rectangle)) {
        new Page(shape, codes())
            .scan(
                wanted,
                (left, right, outcome) -> {
                  if (some.get(left) || some.get(right)) {
                    pairs.accept(left, right, outcome);
                  }
                });
        return;
      }
      int rows = places() / rectangle.columns();
      boolean named =
          hasAny(some, rectangle.firstRow(), rows)
              || hasAny(some, rectangle.firstColumn(), rectangle.columns());
      boolean[] selected = named ? select(wanted) : null;
      if (selected != null) {
        codes().scanRuns(selected, rectangle.toPairsOf(some, rows, pairs));
      }
    }

    /** Finds the whole outcomes of the pairs that a scan gives. It decodes only when asked. */
    Levels levels() {
      return new Levels(this);
    }

    public int places() {
      return Arrays.stream(codes().counts()).sum();
    }

    /** Which of the page's outcomes are wanted, or null if none is. */
    public boolean @Nullable [] select(LongPredicate wanted) {
      CodePage codes = codes();
      long[] outcomes = codes.outcomes();
      boolean[] selected = new boolean[outcomes.length];
      boolean any = false;
      for (int i = 0; i < outcomes.length; i++) {
        selected[i] = codes.hasPairs(i) && wanted.test(outcomes[i]);
        any |= selected[i];
      }
      return any ? selected : null;
    }

    private static boolean hasAny(BitSet members, int first, int count) {
      int next = members.nextSetBit(first);
      return next >= 0 && next < first + count;
    }
  }

  /** The whole outcomes of one page's pairs, where a factored page lists only their scores. */
  static final class Levels {
    private final Page page;
    private CodePage.@Nullable Levels decoded;

    private Levels(Page page) {
      this.page = page;
    }

    long outcome(int left, int right, int outcomeIndex) {
      if (!(page.shape
          instanceof PageShape.Rectangle(int firstRow, int firstColumn, int columns))) {
        return page.codes().outcomes()[outcomeIndex];
      }
      if (decoded == null) {
        decoded = page.codes().levels();
      }
      return decoded.outcome((left - firstRow) * columns + right - firstColumn, outcomeIndex);
    }
  }

  /**
   * Appends a file's sections, masked pairs too, to a file of several rounds. Each section then
   * names its round.
   */
  public static void append(FileSource files, MaskedFile source, ByteWriter out) {
    if (out.size() == 0) {
      out.writeVar(VERSION);
    }
    for (Section section : read(files, source).sections()) {
      byte[] ids = PackedIds.inRound(section.packedIds(), source.layer());
      out.writeSized(ids, 0, ids.length);
      out.writeVar(section.pages().size());
      for (Page page : section.pages()) {
        page.shape().writeTo(out);
        page.codes().writeTo(out);
      }
    }
  }

  public static ResultFile read(FileSource files, MaskedFile source) {
    return read(files, source, new PageDecoder(Runtime.getRuntime().maxMemory()));
  }

  static ResultFile read(FileSource files, MaskedFile source, PageDecoder decoder) {
    FileRef file = source.file();
    ByteReader in = new ByteReader(files.read(file));
    int version = in.readVarInt();
    if (version < OLDEST || version > VERSION) {
      throw Failure.damaged(
          "result file " + file.name() + " has unknown format version " + version);
    }
    MaskedIds mask = new MaskedIds(files, source);
    List<Section> sections = new ArrayList<>();
    while (in.hasMore()) {
      Members members = mask.section(in.readSized());
      List<Page> pages = new ArrayList<>();
      for (int left = in.readVarInt(); left > 0; left--) {
        pages.add(new Page(PageShape.readFrom(in), decoder.next(in), members));
      }
      sections.add(new Section(members, pages));
    }
    return new ResultFile(sections);
  }
}
