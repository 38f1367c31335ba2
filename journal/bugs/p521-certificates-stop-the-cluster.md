# Certificates with P-521 keys stopped a running cluster

**Found by** a tester of release 0.8.0.

**How it showed.** The nodes took such files in a rotation without a warning. Every new connection then failed, and the cluster lost its leader.

**Cause.** The files were checked with the JDK. The nodes' port uses BoringSSL, which by default takes no P-521 signature from a peer, and Netty has no option for that.

**Fix.** `CredentialFiles` takes only EC keys on P-256 or P-384 and RSA keys of 1024 to 8192 bits, in a certificate whose key usage allows signatures. That holds for every role, at a start and in a rotation, where the earlier files stay in use. A trial handshake would need no such list, but every command would have to load BoringSSL.

**Test.** `OutsideAuthorityTest`.

**Cost.** The rule holds on platforms without BoringSSL too.
