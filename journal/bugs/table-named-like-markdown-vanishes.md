# A table named `NY.md` vanished

**Found by** a tester.

**How it showed.** A folder's file `NY.md` started with `|id|title|`. Its rows were left out, with exit 0.

**Cause.** Two guesses met. Any `.md` file in capitals, or with a start like Markdown's, was a note. And any line that starts with a bar belonged to a note.

**Fix.** Both guesses went. Only a README, licence, changelog or notice is a note, and any other `.md` file is read or refused by name.
In a note, lines with bars count as rows unless Markdown's rule stands below the header, and a header with `id` always refuses it. A leading `<` excuses only an `.html` file.

**Test.** `ArchivesTest.markdownUnderAnotherNameIsNeverLeftOut` and `recordsUnderTheNameOfANoteAreRefused`.

**Cost.** A note such as `about.md` must be moved away, or renamed to `README.md`.
