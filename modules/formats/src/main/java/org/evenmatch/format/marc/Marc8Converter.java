package org.evenmatch.format.marc;

import java.io.ByteArrayInputStream;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.input.UndecodedBytes;
import org.marc4j.Constants;
import org.marc4j.ConverterErrorHandler;
import org.marc4j.MarcPermissiveStreamReader;
import org.marc4j.converter.impl.AnselToUnicode;
import org.marc4j.converter.impl.CodeTableInterface;
import org.marc4j.marc.DataField;
import org.marc4j.marc.Record;
import org.marc4j.marc.Subfield;

/** marc4j's forgiving reader of MARC-8, kept from looping and from mending what is sound. */
final class Marc8Converter extends MarcPermissiveStreamReader {
  static final int ESCAPE = 0x1B;

  private static final Pattern WIDE_REFERENCE =
      Pattern.compile("&#x0*(10\\p{XDigit}{4}(?=;)|[1-9A-Fa-f]\\p{XDigit}{4})(?:%x)?;?");

  private static final Pattern PARTED_REFERENCE = Pattern.compile("&(\\p{M}++)(#x\\p{XDigit}++;)");

  /** The escapes to Cyrillic and to Chinese, Japanese and Korean. */
  private static final Pattern TO_SCRIPT_WITH_BAR =
      Pattern.compile("\\e(?:([(,]N)|[(,]?\\$(?![)-]))");

  private static final Pattern CUT_CHARACTER =
      Pattern.compile("\\e\\$,?1(?:[^\\e\\x1F]{3})*+[^\\e\\x1F]{1,2}\\x1F");

  /** In a field with escapes, a stretch that is not Chinese, Japanese or Korean. */
  private static final Pattern NARROW_TEXT =
      Pattern.compile("^[^\\e]*+(?=\\e)|\\e(?![(,]?\\$|[)-])[^\\e]*+");

  /** The escapes that change only what the bytes over 0x7F mean. */
  private static final Pattern TO_UPPER_HALF = Pattern.compile("\\e\\$?[)-]");

  /** marc4j has one width for both halves, so it cannot mend text that mixes them. */
  private static final Pattern MIXED_WIDTHS =
      Pattern.compile("\\e\\$[)-]|\\e\\$,?1[^\\e]*+\\e[)-]");

  /** Printable ASCII, from a character that may start a reference. */
  private static final Pattern MAY_REFER = Pattern.compile("[&<\\\\][ -~]*+");

  private final Feed feed;
  private final Ending ansel = new Ending(this);

  /** The latest data field, with only its true delimiters. */
  private byte[] lastField = {};

  private boolean mendsDelimiters;

  Marc8Converter() {
    this(new Feed());
  }

  private Marc8Converter(Feed feed) {
    super(feed, true, true, "MARC8");
    this.feed = feed;
  }

  /**
   * Reads a record with true lengths.
   *
   * @param mend whether a delimiter may be taken for part of a letter
   */
  Record convert(ByteWriter record, boolean mend) {
    mendsDelimiters = mend;
    feed.set(record);
    return next();
  }

  /** Converts a subfield's bytes, given as Latin-1, and mends nothing. */
  String text(String raw) {
    if (raw.chars().allMatch(c -> c < 0x80 && c != ESCAPE)) {
      return raw;
    }
    String sound = Marc8Text.of(raw);
    if (sound != null) {
      return sound;
    }
    try {
      ansel.setTranslateNCR(false);
      return withWholeReferences(ansel.convert(raw.toCharArray()));
    } catch (RuntimeException _) {
      return unconverted(raw);
    }
  }

  /** marc4j moves a mark behind the next character, even if that only starts a reference. */
  static String withWholeReferences(String converted) {
    return PARTED_REFERENCE.matcher(converted).replaceAll("&$2$1");
  }

  private static String unconverted(String raw) {
    return UndecodedBytes.text(
        raw.getBytes(StandardCharsets.ISO_8859_1), 0, raw.length(), StandardCharsets.US_ASCII);
  }

  /**
   * In Chinese, Japanese or Korean text, marc4j turns an undefined byte into a zero. This puts the
   * bytes' marks in place of the zeros, or gives the text unconverted if they do not pair up.
   */
  String withUndefinedBytes(String raw, String converted) {
    String[] between = converted.split("\0", -1);
    if (between.length == 1 || raw.indexOf(0) >= 0) {
      return converted;
    }
    int[] undefined =
        NARROW_TEXT.matcher(raw).replaceAll("").chars().filter(ansel::lacks).toArray();
    if (undefined.length != between.length - 1) {
      return unconverted(raw);
    }
    StringBuilder text = new StringBuilder(between[0]);
    for (int i = 0; i < undefined.length; i++) {
      text.append(UndecodedBytes.mark(undefined[i])).append(between[i + 1]);
    }
    return text.toString();
  }

  /** Whether a delimiter stands inside a character of Chinese, Japanese or Korean. */
  static boolean cutsACharacter(String raw) {
    return CUT_CHARACTER.matcher(raw).find();
  }

  static boolean hasScriptWithBar(String raw) {
    return TO_SCRIPT_WITH_BAR.matcher(raw).find();
  }

  static boolean designatesUpperHalf(String raw) {
    return TO_UPPER_HALF.matcher(raw).find();
  }

  /** Nobody reads the list of what was mended. */
  @Override
  public void addError(int severity, String message) {}

  /**
   * Some systems turn the byte of a vertical bar, which is part of Cyrillic and Chinese letters,
   * into a subfield delimiter. marc4j turns it back, but after any escape suspects sound delimiters
   * too. So it sees only the stretches in which one of these scripts is in force.
   */
  @Override
  public void cleanupBadFieldSeperators(byte[] field, Record record) {
    lastField = field;
    if (!mendsDelimiters) {
      return;
    }
    String text = new String(field, StandardCharsets.ISO_8859_1);
    if (text.indexOf(ESCAPE) < 0) {
      super.cleanupBadFieldSeperators(field, record);
      return;
    }
    int start = 0;
    boolean suspect = false;
    boolean cyrillic = false;
    for (int at = 0; at < field.length; at++) {
      if (field[at] == ESCAPE
          && !TO_UPPER_HALF.matcher(text).region(at, field.length).lookingAt()) {
        Matcher script = TO_SCRIPT_WITH_BAR.matcher(text).region(at, field.length);
        suspect = script.lookingAt();
        cyrillic = suspect && script.group(1) != null;
      } else if (at == field.length - 1
          || (field[at] == Constants.US
              && (!suspect || (cyrillic && Character.isDigit(field[at + 1]))))) {
        byte[] stretch = Arrays.copyOfRange(field, start, at + 1);
        stretch[at - start] = Constants.FT;
        super.cleanupBadFieldSeperators(stretch, record);
        System.arraycopy(stretch, 0, field, start, at - start);
        start = at;
        suspect = false;
      }
    }
  }

  /**
   * Gives the last field that was converted its capital codes back, which marc4j makes small. Local
   * fields use $A and $a for different things.
   */
  void restoreCodes(DataField last) {
    Iterator<String> written =
        Stream.of(new String(lastField, StandardCharsets.ISO_8859_1).split("[\\x1E\\x1F]"))
            .skip(1)
            .filter(subfield -> subfield.length() > 1)
            .iterator();
    for (Subfield subfield : last.getSubfields()) {
      while (!subfield.getData().isEmpty() && written.hasNext()) {
        char code = written.next().charAt(0);
        if (Character.toLowerCase(code) == Character.toLowerCase(subfield.getCode())) {
          subfield.setCode(code);
          break;
        }
      }
    }
  }

  /** Of sound text with escapes, marc4j sees only the references. */
  @Override
  public String getMarc8Conversion(
      byte[] bytes, AnselToUnicode converter, boolean permissive, Record record, boolean doNcr) {
    ansel.setTranslateNCR(converter.shouldTranslateNCR());
    // marc4j cuts a numeric reference to 16 bits, so a wider one is given to it as two halves.
    UnaryOperator<String> mended =
        text ->
            super.getMarc8Conversion(
                WIDE_REFERENCE
                    .matcher(text)
                    .replaceAll(Marc8Converter::halves)
                    .getBytes(StandardCharsets.ISO_8859_1),
                ansel,
                permissive,
                record,
                doNcr);
    String raw = new String(bytes, StandardCharsets.ISO_8859_1);
    String sound = raw.indexOf(ESCAPE) < 0 ? null : Marc8Text.of(raw);
    return sound == null
        ? mended.apply(raw)
        : MAY_REFER
            .matcher(sound)
            .replaceAll(ascii -> Matcher.quoteReplacement(mended.apply(ascii.group())));
  }

  private static String halves(MatchResult reference) {
    int point = Integer.parseInt(reference.group(1), 16);
    return "&#x%X;&#x%X;"
        .formatted((int) Character.highSurrogate(point), (int) Character.lowSurrogate(point));
  }

  /**
   * Throws where marc4j would loop for ever. Each turn of its loops asks whether a character is a
   * mark, and it asks at most three times about one that it then passes.
   */
  private static final class Ending extends AnselToUnicode {
    private long stepsLeft;

    Ending(ConverterErrorHandler faults) {
      super(faults);
      CodeTableInterface table = ct;
      ct =
          new CodeTableInterface() {
            @Override
            public boolean isCombining(int character, int g0, int g1) {
              if (--stepsLeft < 0) {
                throw new IllegalStateException("the converter has stopped advancing");
              }
              return table.isCombining(character, g0, g1);
            }

            @Override
            public char getChar(int character, int mode) {
              return table.getChar(character, mode);
            }
          };
    }

    /** Whether it is a byte over 0x7F that gives no character in the usual set, which is E. */
    boolean lacks(int raw) {
      return raw > 0x7F && ct.getChar(raw, 'E') == 0;
    }

    @Override
    public String convert(char[] text) {
      if (MIXED_WIDTHS.matcher(CharBuffer.wrap(text)).find()) {
        throw new IllegalArgumentException("faulty text in sets of both widths");
      }
      stepsLeft = 3L * text.length;
      return super.convert(text);
    }
  }

  /** Lets one reader, which is slow to make, take record after record. */
  private static final class Feed extends ByteArrayInputStream {
    Feed() {
      super(new byte[0]);
    }

    synchronized void set(ByteWriter record) {
      buf = record.array();
      pos = 0;
      count = record.size();
    }
  }
}
