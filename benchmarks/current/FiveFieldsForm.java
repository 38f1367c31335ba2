import module java.base;

import org.evenmatch.generate.Profile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** JSON Lines. A changed record has its stamp in a further field, which no rule reads. */
final class FiveFieldsForm implements Form {
  @Override
  public Profile profile() {
    return Profile.FIVE_FIELDS;
  }

  @Override
  public String format() {
    return "jsonl";
  }

  @Override
  public boolean marksDeletions() {
    return false;
  }

  @Override
  public String jobFile(Launcher launcher) {
    return giantsJobFile();
  }

  @Override
  public String giantsJobFile() {
    return org.evenmatch.generate.Night.jobFile("night");
  }

  @Override
  public List<byte[]> records(InputStream file, BooleanSupplier keep) {
    return new BufferedReader(new InputStreamReader(file, StandardCharsets.UTF_8))
        .lines()
        .filter(_ -> keep.getAsBoolean())
        .map(FiveFieldsForm::line)
        .toList();
  }

  @Override
  public String localId(byte[] generated) {
    return JsonMapper.shared().readTree(generated).get("id").asString();
  }

  @Override
  public byte[] bytes(Version version) {
    if (version.stamp() == 0 && !version.deleted()) {
      return version.model();
    }
    ObjectNode record = (ObjectNode) JsonMapper.shared().readTree(version.model());
    record.put("id", version.localId()).put("stamp", version.stamp());
    if (version.pages() != 0) {
      // The extent is in no key here, so another field changes the keys.
      record.put("pages", version.pages()).putNull("oclc");
    }
    if (version.publisher() != 0) {
      record.put("publisher", version.publisherName());
    }
    return line(record.toString());
  }

  @Override
  public long stamp(JsonNode published) {
    return published.get("fields").path("stamp").path(0).asLong(0);
  }

  private static byte[] line(String json) {
    return (json + "\n").getBytes(StandardCharsets.UTF_8);
  }
}
