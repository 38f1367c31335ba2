import module java.base;

import org.evenmatch.generate.Profile;
import org.marc4j.MarcStreamReader;
import org.marc4j.MarcStreamWriter;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;
import tools.jackson.databind.JsonNode;

/** ISO 2709. A changed record has its stamp in the 005. */
final class MarcForm implements Form {
  /** It passes MARC-8 and UTF-8 through unchanged. */
  private static final String BYTES = "ISO8859_1";

  private static final String STAMP_START = "2900";
  private static final MarcFactory FIELDS = MarcFactory.newInstance();

  /** Only the giants' members matter here, and the preset takes hours to score their pairs. */
  private static final String CHEAP_SCORES =
      """
      dataset: night
      blocking: [[isbn]]
      prior: 0
      threshold: 1
      compare: [{field: year, levels: [{exact: true, weight: 1}], else: -1}]
      """;

  @Override
  public Profile profile() {
    return Profile.MARC;
  }

  @Override
  public String format() {
    return "marc";
  }

  @Override
  public boolean marksDeletions() {
    return true;
  }

  @Override
  public String jobFile(Launcher launcher) {
    return launcher.run("preset", "marc21", "--dataset", "night");
  }

  @Override
  public String giantsJobFile() {
    return CHEAP_SCORES;
  }

  @Override
  public List<byte[]> records(InputStream file, BooleanSupplier keep) throws IOException {
    List<byte[]> kept = new ArrayList<>();
    DataInputStream in = new DataInputStream(new BufferedInputStream(file, 1 << 16));
    for (byte[] length; (length = in.readNBytes(5)).length > 0; ) {
      byte[] marc =
          Arrays.copyOf(length, Integer.parseInt(new String(length, StandardCharsets.US_ASCII)));
      in.readFully(marc, 5, marc.length - 5);
      if (keep.getAsBoolean()) {
        kept.add(marc);
      }
    }
    return kept;
  }

  /** The generator writes the 001 first. */
  @Override
  public String localId(byte[] marc) {
    int base = Integer.parseInt(new String(marc, 12, 5, StandardCharsets.US_ASCII));
    int length = Integer.parseInt(new String(marc, 27, 4, StandardCharsets.US_ASCII));
    return new String(marc, base, length - 1, StandardCharsets.US_ASCII);
  }

  @Override
  public byte[] bytes(Version version) {
    if (version.stamp() == 0 && !version.deleted()) {
      return version.model();
    }
    Record record = new MarcStreamReader(new ByteArrayInputStream(version.model()), BYTES).next();
    record.getControlNumberField().setData(version.localId());
    record.getVariableFields("005").forEach(record::removeVariableField);
    record.addVariableField(
        FIELDS.newControlField("005", STAMP_START + "%010d.0".formatted(version.stamp())));
    if (version.deleted()) {
      record.getLeader().setRecordStatus('d');
    }
    for (DataField field : record.getDataFields()) {
      if (version.pages() != 0 && field.getTag().equals("300")) {
        field.getSubfields('a').forEach(extent -> extent.setData(version.pages() + " pages"));
      } else if (version.publisher() != 0 && field.getTag().matches("26[04]")) {
        field.getSubfields('b').forEach(name -> name.setData(version.publisherName()));
      }
    }
    ByteArrayOutputStream marc = new ByteArrayOutputStream();
    MarcStreamWriter writer = new MarcStreamWriter(marc, BYTES);
    writer.write(record);
    writer.close();
    return marc.toByteArray();
  }

  @Override
  public long stamp(JsonNode published) {
    return published
        .get("marc")
        .valueStream()
        .filter(line -> line.get("tag").asString().equals("005"))
        .map(line -> line.get("text").asString())
        .filter(text -> text.startsWith(STAMP_START))
        .mapToLong(text -> Long.parseLong(text.substring(4, 14)))
        .max()
        .orElse(0);
  }
}
