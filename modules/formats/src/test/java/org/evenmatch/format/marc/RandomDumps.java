package org.evenmatch.format.marc;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Files of a few records that come again and again, among things that change how they are read. In
 * the texts, {@code @} stands for an id, and each character for one byte.
 */
enum RandomDumps {
  CSV,
  JSONL,
  XML;

  private static final String E_ACUTE = "\u00C3\u00A9";
  private static final String BAD_BYTE = "\u00FF";

  String fileName() {
    return "a." + name().toLowerCase(Locale.ROOT);
  }

  byte[] sound(int records) {
    return IntStream.range(0, records)
        .mapToObj(id -> usual().replace("@", "" + id))
        .collect(Collectors.joining("", heads().getFirst(), tail()))
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  byte[] random(Random random) {
    StringBuilder file = new StringBuilder(pick(heads(), random));
    for (int left = random.nextInt(40); left >= 0; left--) {
      String text = random.nextInt(4) == 0 ? pick(unusual(), random) : usual();
      file.append(text.replace("@", random.nextInt(12) == 0 ? "NA" : "" + random.nextInt(3)));
    }
    return (file + tail()).getBytes(StandardCharsets.ISO_8859_1);
  }

  private List<String> heads() {
    return switch (this) {
      case CSV -> List.of("id,a,b\n", "id,b,a\n", "a,id,b\n");
      case JSONL -> List.of("", "{\"id\":9}\n");
      case XML ->
          List.of(
              "<collection xmlns='http://www.loc.gov/MARC21/slim'>\n",
              "<collection xmlns:m='marc'>",
              "<?xml version='1.1'?><collection xmlns:m='marc'>");
    };
  }

  private String tail() {
    return this == XML ? "</collection>" : "";
  }

  private String usual() {
    return switch (this) {
      case CSV -> "@,\"Emma, " + E_ACUTE + "\",x\n";
      case JSONL -> "{\"id\":\"@\",\"a\":[\"Emma\",\"" + E_ACUTE + "\"]}\n";
      case XML ->
          "<record><leader>00000nam a2200000 a 4500</leader>\n<controlfield tag='001'>@</controlfield>"
              + "<datafield tag='245'><subfield code='a'>Emma: a record</subfield></datafield></record>";
    };
  }

  private List<String> unusual() {
    String usual = usual();
    return switch (this) {
      case CSV ->
          List.of(
              "id,b,a\n",
              "\n",
              "@,x\n",
              "@,xy,\n",
              "@,x,y\r\n",
              "@,\"x\"\"y\",z\n",
              "@,x\"\"y,z\n",
              "@,\"x\ny\",z\n",
              "@,\"x,y\n@,x\",z\n",
              "@,?,z\n",
              "@," + BAD_BYTE + ",z\n");
      case JSONL ->
          List.of(
              "\n",
              "{\"id\":\"@\",\"rare\":null}\n",
              "{\"id\":\"@\",\"A\":\"x\"}\r\n",
              "{\"id\":\"@\",\"a\":\"x\",\"A\":\"y\"}\n",
              "{\"id\":\"@\",\"n\":{\"m\":1e2}}\n",
              "{\"id\":\"@\",\"a\":\"?\"}\n",
              "{\"id\":\"@\",\"a\":\"" + BAD_BYTE + "\"}\n",
              "{\"id\":\"@\"",
              "{\"a\":1}\n",
              usual.replace('\n', '\r'));
      case XML ->
          List.of(
              "\n",
              "\r\n  ",
              usual.replace("\n", ""),
              usual.replace("\n", "\r"),
              usual.replace("245", "700"),
              usual.replace("245", "949"),
              usual.replace("nam", "dam"),
              usual.replace("nam", "nxm"),
              usual.replace("Emma", "?"),
              usual.replace("Emma", BAD_BYTE),
              usual.replace("Emma", "&#1;"),
              usual.replace("record>", "m:record >"),
              usual.replace(
                  "</record>", "<controlfield tag='009'>" + BAD_BYTE + "</controlfield></record>"),
              usual.replace("</record>", usual.repeat(3) + "</record>"),
              usual.replace("Emma", usual.repeat(3)),
              usual.replace("Emma", "<record>x</record><record-note/>"),
              usual.replace("</datafield>", "<record>x</record></datafield><record-note/>"),
              usual.replace("</record>", usual.replace("record>", "related>") + "</record>"),
              "<record><header status='deleted'/>" + usual.repeat(3) + "</record>",
              "<!--" + usual.repeat(3) + "-->",
              "<![CDATA[" + usual.repeat(3) + "]]>",
              "<record/><!--" + usual.repeat(3) + "-->",
              "<!-- <record> -->");
    };
  }

  private static String pick(List<String> texts, Random random) {
    return texts.get(random.nextInt(texts.size()));
  }
}
