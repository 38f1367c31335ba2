# An id that began with NUL became a formula in `spreadsheet` output

**Found by** an independent test of release 0.4.0.

**How it showed.** LibreOffice dropped the NUL of `\0=1+1`, and showed 2.

**Cause.** The guard skipped only spaces and quotation marks before the sign.

**Fix.** It skips every control, format and space character.

**Test.** `SpreadsheetTest`.
