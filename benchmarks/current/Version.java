/**
 * A record as one change left it. Its bytes are made when they are needed.
 *
 * @param stamp rises with each change; 0 for a record of the first night
 * @param model the generated record that it is, or that it copies
 * @param pages if not 0, another extent, which changes keys and scores
 * @param publisher if not 0, another publisher, which changes only scores
 */
record Version(String id, long stamp, boolean deleted, byte[] model, int pages, int publisher) {
  String source() {
    return id.substring(0, id.indexOf(':'));
  }

  String localId() {
    return id.substring(id.indexOf(':') + 1);
  }

  Version asDeletion(long newStamp) {
    return new Version(id, newStamp, true, model, 0, 0);
  }

  String publisherName() {
    return Integer.toString(publisher, 36) + " press";
  }
}
