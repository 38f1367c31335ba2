# Operators' commands ignored a connection file in a local cluster's folder

**Found by** an independent reading of the operator's tools.

**How it showed.** In a test, `--cluster local/other.yaml` chose the local cluster, whatever the file said. So `stop`, `drain` or `remove` would act on the wrong cluster.

**Cause.** Only the file's folder was looked at.

**Fix.** The file must name the local cluster: by its id or, without one, by an address. The first fix trusted the folder's own `cluster.yaml`, which an independent test then pointed elsewhere.

**Test.** `ClusterOptionsTest`.

**Cost.** None.
