# Stricter readers refused files that 0.4.0 loaded

**Found by** a comparison of the readers with those of release 0.4.0.

**How it showed.** Exit 2 for a zip with text after it, as web servers append; for XML that is declared as UCS-4; and for an
archive with a note such as `about.md`.

**Causes.** The check for joined zips allowed only padding. The declaration's name went to Java, which knows no UCS-4. A
`.md` file was a note only under a usual name, since `baltimore.md` may hold records.

**Fix.** Text may follow a zip, but no control character, which a second zip has in its first four bytes. The first character
of wide XML gives its encoding. A `.md` file is also a note if it starts with a heading, a list, an image, bold text or a sentence.

**Test.** `MarcXmlTest.wideTextIsReadUnderAnyName`.

**Cost.** A plain table of under 64 KiB that `cat` put behind a zip was such text, and was ignored. So such text [is refused again](table-behind-a-zip-vanishes.md), and so is [Markdown under other names](table-named-like-markdown-vanishes.md).
