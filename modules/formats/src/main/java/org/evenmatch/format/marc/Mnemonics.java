package org.evenmatch.format.marc;

import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.BadRecord;
import org.marc4j.Mrk8TranslationTable;

/** Reads the names in braces by which .mrk text spells characters, as in "{acute}e". */
final class Mnemonics {
  /** A number in braces is text, but for the bytes that mark what sorting skips. */
  static final Pattern ONE = Pattern.compile("\\{(?:8[89]|(?![0-9]+})\\w{2,10})}");

  /** MARC-8's subscripts, superscripts and Greek symbols; a mnemonic; or a letter as it is. */
  private static final Pattern PART =
      Pattern.compile(
          "(\\{esc}(?:[bp][-+()0-9]++|g[abc]++)\\{esc}s)|(" + ONE + ")|.\\p{M}*+", Pattern.DOTALL);

  /** Cyrillic letters, for which marc4j has transliterations, and the parts of escapes. */
  private static final Pattern OTHER_SCRIPT =
      Pattern.compile("\\{(?:[A-Za-z]+cy|esc|1[Bb]|arab|cjk|cyril|greek|hebrew|latin|sub|super)}");

  /** The characters for which marc4j's table has stand-ins, or nothing. */
  private static final Map<String, String> SIGNS =
      Stream.of(
              """
              Dagger=‡ ETH=Ð IJlig=Ĳ No=№ agr=α asuper=ª bgr=β brvbar=¦ bull=• cent=¢ curren=¤
              dagger=† divide=÷ eszett=ß euro=€ fnof=ƒ frac12=½ frac14=¼ frac34=¾ ggr=γ hellip=…
              ijlig=ĳ laquo=« ldquo=“ lsquo=‘ lsquor=‚ mdash=— ndash=– ordf=ª ordm=º osuper=º para=¶
              raquo=» rdquo=” rdquofh=” rdquor=” rsquo=’ rsquor=’ sect=§ shy=\u00AD squf=▪ sup1=¹
              sup2=² sup3=³ szlig=ß times=× trade=™ vlineb=\u0329 yen=¥"""
                  .split("\\s", -1))
          .map(entry -> entry.split("=", -1))
          .collect(Collectors.toMap(entry -> "{" + entry[0] + "}", entry -> entry[1]));

  static {
    // marc4j fills its table on first use, without a lock.
    Mrk8TranslationTable.fromMrk8("{acute}");
  }

  private Mnemonics() {}

  /** A mark goes behind the next letter, and an unknown name stays as it is written. */
  static String text(String spelled) {
    Marc8Text text = new Marc8Text();
    for (Matcher part = PART.matcher(spelled); part.find(); ) {
      if (part.group(1) != null) {
        text.add(Objects.requireNonNull(Marc8Text.of(part.group().replace("{esc}", "\u001B"))));
      } else if (part.group(2) != null) {
        addNamed(part.group(), text);
      } else {
        text.add(part.group());
      }
    }
    return text.toString();
  }

  private static void addNamed(String mnemonic, Marc8Text text) {
    String sign = SIGNS.get(mnemonic);
    if (sign == null) {
      addCodes(mnemonic, text);
    } else if (Character.getType(sign.charAt(0)) == Character.NON_SPACING_MARK) {
      text.addMark(sign);
    } else {
      text.add(sign);
    }
  }

  private static void addCodes(String mnemonic, Marc8Text text) {
    String codes = Mrk8TranslationTable.fromMrk8(mnemonic);
    if (codes.equals(mnemonic)) {
      text.add(mnemonic);
      return;
    }
    if (OTHER_SCRIPT.matcher(mnemonic).matches()) {
      throw new BadRecord(
          "the record spells another script with " + mnemonic + "; save the file as UTF-8");
    }
    for (int i = 0; i < codes.length(); i++) {
      char code = codes.charAt(i);
      if (!text.addCode(code, code > 0x7F ? Marc8Text.EXTENDED_LATIN : Marc8Text.ASCII)) {
        text.add(mnemonic);
      }
    }
  }
}
