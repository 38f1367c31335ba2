# Oversized records from MARC::Record were refused or lost their fields

**Found by** an independent test of release 0.4.0.

**How it showed.** A serial with 3,000 items was unreadable, and a record with a note of 12,000 bytes loaded without a
title.

**Cause.** Such numbers get a further digit, but the directory was read at 12 bytes an entry. Entries at shifted places
passed if their offsets happened to rise. So did a directory that had lost bytes.

**Fix.** Entries are first tried at the widths that their fields' true numbers need. Otherwise each must agree with its
field or with the entry before it. A directory that is shorter than the leader says must cover all data.

**Test.** `Iso2709Test.entriesMayHaveMoreDigits` and `aDirectoryThatLostBytesGivesNoWrongFields`.
