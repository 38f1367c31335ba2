# Python's `delete` took the digits of one id for ids

**Found by** a tester.

**How it showed.** `delete("catalog", {"id": "123"})` deleted the records 1, 2 and 3.

**Cause.** pyarrow makes a column of anything that it can iterate over: a text's letters, a mapping's keys, or a set in any order.

**Fix.** Every table passes `to_arrow`, which refuses such columns. `delete` also refuses a row that has a field `id`, whose other cells it took for ids.

**Test.** `test_one_value_is_not_taken_for_a_column` and the two tests after it.

**Cost.** None.
