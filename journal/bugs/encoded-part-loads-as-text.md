# A quoted-printable part was loaded without being decoded

**Found by** an independent test of the clients.

**How it showed.** A multipart upload with `Content-Transfer-Encoding: quoted-printable` got status 200 and saved no records.

**Cause.** The header was ignored, so the encoded file was one line, which passed for a header.

**Fix.** A part with an encoding other than `binary`, `7bit` or `8bit` is refused. RFC 7578 tells senders not to use any.

**Test.** `MultipartFilesTest.refusesAnEncodedPart`, which failed before.
