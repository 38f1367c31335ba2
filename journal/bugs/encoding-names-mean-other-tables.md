# `cp932` meant IBM's code page, and Latin-1 took the letters of Windows for controls

**Found by** a tester.

**How it showed.** Under `--encoding cp932`, 桧 became 檜. Windows-1252 that was named or declared Latin-1 loaded Œ and ’ as control characters. Both exited 0.

**Cause.** Names went straight to the JDK. It gives IBM's tables for cp874, cp932, cp949 and cp950, and decodes every byte in ISO 8859.

**Fix.** Options and XML declarations both pass `Encodings`. It gives the code pages of Windows. In every part of ISO 8859, the bytes 0x80 to 0x9F are undecodable, except MARC's pairs of marks for sorting. The messages name Windows-1252.

**What I rejected.** Reading Latin-1 as Windows-1252, as browsers do. That would garble code page 850, Mac Roman and UTF-8 under that name, and 0x9C is both œ and a mark for sorting. For Latin-2 it would be wrong outright, as Windows-1250 moves other letters too.

**Test.** `EncodingsTest`. I also compared each code of one or two bytes in over 40 encodings with iconv and Python.
Apart from codes that both lack, six signs differ from both: one each in GBK, Shift JIS and EUC-JP, and three in Big5. Vendors disagree about these, and they stay.

**Cost.** Such files need `--encoding windows-1252`. Text in ISO 8859 is scanned once more.
