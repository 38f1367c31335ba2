# The Python client deleted a table's column names

**Found by** an independent test of the Python client.

**How it showed.** A frame without a header removed the record `0`, and kept the named ones.

**Cause.** `list(table)` gives the names of the columns.

**Fix.** A mapping or a table is sent as `load` sends it. Bytes raise `TypeError`.

**Test.** `test_a_table_of_ids_is_not_taken_for_its_column_names` and `test_bytes_are_not_taken_for_numbers`.
