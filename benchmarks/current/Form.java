import module java.base;

import org.evenmatch.generate.Profile;
import tools.jackson.databind.JsonNode;

/** How a night's records are written and read. */
interface Form {
  Form MARC = new MarcForm();
  Form FIVE_FIELDS = new FiveFieldsForm();

  Profile profile();

  /** As a load's {@code format} names it. */
  String format();

  /** Whether one load can both put and delete records. */
  boolean marksDeletions();

  String jobFile(Launcher launcher);

  /** Rules that find the giants' members quickly. */
  String giantsJobFile();

  /** Some of a generated file's records. */
  List<byte[]> records(InputStream file, BooleanSupplier keep) throws IOException;

  String localId(byte[] generated);

  byte[] bytes(Version version);

  /** Takes a record as the API gives it. */
  long stamp(JsonNode published);

  default byte[] file(Collection<Version> versions) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    versions.forEach(version -> file.writeBytes(bytes(version)));
    return file.toByteArray();
  }

  default Version generated(String source, byte[] record) {
    return new Version(source + ":" + localId(record), 0, false, record, 0, 0);
  }
}
