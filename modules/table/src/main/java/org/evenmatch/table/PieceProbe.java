package org.evenmatch.table;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.jspecify.annotations.Nullable;

/**
 * Looks up sorted keys in one piece, from a page on.
 *
 * @param answerBytes an answer ends with the page in which it passes this size
 */
record PieceProbe(
    SortedTable.Piece piece, TableLayout format, long[] hashes, int firstPage, int answerBytes)
    implements FileWork<PieceProbe.Answer> {
  /** With a lower limit, an answer is left empty rather than pass that by far. */
  static final int ANSWER_BYTES = 128 << 10;

  /**
   * The rows as one page.
   *
   * @param nextPage where to go on, or -1 at the end
   */
  record Answer(long firstHash, byte[] rows, int nextPage) implements Packed {}

  PieceProbe with(long[] keys, int bytes) {
    return new PieceProbe(piece, format, keys, firstPage, bytes);
  }

  /** All its rows, of which the first have come. */
  RowCursor rows(FileWork.Runner holders, Answer first) {
    return new Answers(holders, first);
  }

  @Override
  public FileRef file() {
    return piece.file();
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  @Override
  public Answer run(FileSource files) {
    PieceCursor rows =
        new PieceCursor(files, piece, format, WantedKeys.of(hashes), firstPage, ANSWER_BYTES);
    RowPageWriter answer = new RowPageWriter(format);
    while (rows.nextPage() >= 0 && answer.bytes().size() < answerBytes) {
      rows.turnPage();
      for (KeyedRow row; (row = rows.nextInPage()) != null; ) {
        answer.add(row);
      }
    }
    if (answerBytes < ANSWER_BYTES && answer.bytes().size() > 2 * answerBytes) {
      return new Answer(0, new byte[0], firstPage);
    }
    return new Answer(answer.firstHash(), answer.bytes().toArray(), rows.nextPage());
  }

  /** Asks again whenever an answer that was cut short has been read. */
  private final class Answers extends RowCursor {
    private final FileWork.Runner holders;
    private RowPageReader page;
    private int nextPage;
    private long reached = Long.MIN_VALUE;

    Answers(FileWork.Runner holders, Answer first) {
      this.holders = holders;
      page = open(first);
    }

    private RowPageReader ask(long[] rest) {
      return open(holders.run(new PieceProbe(piece, format, rest, nextPage, ANSWER_BYTES)));
    }

    private RowPageReader open(Answer answer) {
      nextPage = answer.nextPage();
      return new RowPageReader(format, new ByteReader(answer.rows()), answer.firstHash());
    }

    @Override
    protected @Nullable KeyedRow fetch() {
      while (!page.next()) {
        if (nextPage < 0) {
          return null;
        }
        page = ask(WantedKeys.of(hashes).within(new HashSpan(reached, Long.MAX_VALUE)).firsts());
      }
      reached = page.hash();
      return page.row();
    }
  }
}
