# The container image and the Helm chart

## The image

| option | verdict |
| --- | --- |
| A Dockerfile | It needs an engine, which neither the build nor CI has. |
| Jib on a public base image | The base cannot be fetched in CI, so the image that is tested would not be the one that is shipped. |
| Jib from `scratch`, with a `jlink` runtime and the build machine's C libraries | Chosen. It builds offline, and its unpacked files run in a `chroot`. The archive has 155 MB. The price: a fix to glibc needs a new build on a patched machine. |

The image has no shell, so the launcher's class cache for commands is missing. Nodes never used it.

## The chart

- **One StatefulSet holds all storage nodes.** A set for each zone would give each node its zone without help, but the sets roll at the same time, and three of five voters would be down. So the zone comes from the pod's label, which needs a recent API server.
- **Pods start in parallel,** since none is ready before a majority runs.
- **A plain Job creates the cluster.** A hook runs only after `--wait` has seen ready pods, which need the cluster.
- **Compute nodes are a StatefulSet too,** without volumes. One template then serves both roles, and no IP address needs parsing.

## The test

`packaging/test-kubernetes` runs etcd, the API server, the scheduler and the controllers of Kubernetes 1.34 on a loopback of its own, with six made-up machines and the `restricted` policy for pods.
It then stands in for the kubelet: each pod runs from the unpacked image, read-only and as its user, with the pod's arguments, mounts and probe. It took 45 s on four busy cores.

No kubelet, container runtime, cluster DNS or enforced cgroup limit has been part of any test. Java reads the pods' limits from mock files.

## An operator's trial

Following the manual alone, we rotated three nodes to a new authority and then to one made with OpenSSL, rolled them, and backed them up to SeaweedFS over TLS. None of 66 loads beside that failed. The trial found:

- `cluster upgrade` and `cluster remove` could not be run under Kubernetes. No pod had a connection file, and the image has no shell. The chart now puts one beside the credentials, and the image has the argument file `/evenmatch`.
- The manual did not say that an outside authority must give nodes the name `evenmatch`. The command line checks no name, but other clients do.
- A client of a retired authority was told only `bad_certificate`.
