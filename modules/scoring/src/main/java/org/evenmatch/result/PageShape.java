package org.evenmatch.result;

import java.util.BitSet;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.score.CodePage;

/** Tells which two members each place of a page stands for. */
public sealed interface PageShape {
  /** Receives a pair as two member numbers of its section. */
  interface PairVisitor {
    void accept(int left, int right, int outcomeIndex);
  }

  /** Turns places, which must come in rising order, into pairs. */
  CodePage.Visitor toPairs(PairVisitor pairs);

  void writeTo(ByteWriter out);

  static PageShape readFrom(ByteReader in) {
    int first = in.readVarInt();
    int columns = in.readVarInt();
    if (columns > 0) {
      return new Rectangle(first, in.readVarInt(), columns);
    }
    byte[] sizes = in.readSized();
    return sizes.length > 0 ? new Triangles(first, sizes) : new Listed(in.readSized());
  }

  /** Consecutive members against consecutive members, row by row. */
  record Rectangle(int firstRow, int firstColumn, int columns) implements PageShape {
    @Override
    public CodePage.Visitor toPairs(PairVisitor pairs) {
      return (place, outcome) ->
          pairs.accept(firstRow + place / columns, firstColumn + place % columns, outcome);
    }

    /** Like {@link #toPairs}, for the pairs of some members. It steps over all other places. */
    CodePage.RunVisitor toPairsOf(BitSet members, int rows, PairVisitor pairs) {
      BitSet wantedRows = members.get(firstRow, firstRow + rows);
      BitSet wantedColumns = members.get(firstColumn, firstColumn + columns);
      CodePage.Visitor places = toPairs(pairs);
      return new CodePage.RunVisitor() {
        private int wanted = next(0);

        @Override
        public void accept(int first, int end, int outcome) {
          if (wanted < first) {
            wanted = next(first);
          }
          for (; wanted < end; wanted = next(wanted + 1)) {
            places.accept(wanted, outcome);
          }
        }

        @Override
        public int firstNeeded() {
          return wanted;
        }

        private int next(int place) {
          int row = place / columns;
          int column = place % columns;
          for (; row < rows; row++, column = 0) {
            int found = wantedRows.get(row) ? column : wantedColumns.nextSetBit(column);
            if (found >= 0) {
              return row * columns + found;
            }
          }
          return Integer.MAX_VALUE;
        }
      };
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.writeVar(firstRow);
      out.writeVar(columns);
      out.writeVar(firstColumn);
    }
  }

  /**
   * Small blocks end to end. In each, every member meets the later ones.
   *
   * @param packedSizes the blocks' sizes, a byte each, compressed
   */
  record Triangles(int firstMember, byte[] packedSizes) implements PageShape {
    @Override
    public CodePage.Visitor toPairs(PairVisitor pairs) {
      byte[] sizes = Compression.decompress(packedSizes);
      return new CodePage.Visitor() {
        private int block = 0;
        private int blockEnd = firstMember + sizes[0];
        private int row = firstMember;
        private int rowStart = 0;

        @Override
        public void accept(int place, int outcome) {
          while (place >= rowStart + blockEnd - row - 1) {
            rowStart += blockEnd - row - 1;
            if (++row == blockEnd) {
              blockEnd += sizes[++block];
            }
          }
          pairs.accept(row, row + 1 + place - rowStart, outcome);
        }
      };
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.writeVar(firstMember);
      out.writeVar(0);
      out.writeSized(packedSizes, 0, packedSizes.length);
    }
  }

  /**
   * Any pairs, one by one. Only a {@link MatchFile} has this shape.
   *
   * @param packedPairs compressed; for each pair, the steps from the two members of the one before
   */
  record Listed(byte[] packedPairs) implements PageShape {
    /** Takes the left and the right member of each pair in turn. */
    static Listed of(int[] members) {
      ByteWriter steps = new ByteWriter(2 * members.length);
      for (int i = 0; i < members.length; i++) {
        long step = members[i] - (i < 2 ? 0L : members[i - 2]);
        steps.writeVar(step << 1 ^ step >> 63);
      }
      return new Listed(Compression.compress(steps));
    }

    @Override
    public CodePage.Visitor toPairs(PairVisitor pairs) {
      ByteReader steps = new ByteReader(Compression.decompress(packedPairs));
      return new CodePage.Visitor() {
        private int next;
        private int left;
        private int right;

        @Override
        public void accept(int place, int outcome) {
          for (; next <= place; next++) {
            left += step();
            right += step();
          }
          pairs.accept(left, right, outcome);
        }

        private int step() {
          long zigzag = steps.readVar();
          return (int) (zigzag >>> 1 ^ -(zigzag & 1));
        }
      };
    }

    @Override
    public void writeTo(ByteWriter out) {
      new Triangles(0, new byte[0]).writeTo(out);
      out.writeSized(packedPairs, 0, packedPairs.length);
    }
  }
}
