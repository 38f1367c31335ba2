# A fix made `evaluate` read pairs behind a `cluster_id` as entities

**Found by** an independent test of the clients.

**How it showed.** Under `cluster_id,id_l,id_r`, a perfect job got a precision and recall of 0, with exit 0.

**Cause.** A first column for clusters made the second one the id, whatever followed.

**Fix.** A header with two sides of a pair, one of them in its first two columns, is never one of entities. Without a known label it is refused.

**Test.** `EvaluationTest.badLabelsAreRefused`.
