// Package stalls tests real processes under faults that the kernel itself makes, such as a
// firewall on one port or a black hole for large packets. Each once stalled the cluster.
//
// The scenes are the shell scripts in testdata. Each runs in network namespaces of its own, so
// they need root, and are built only with the tag "stalls". Run them with `.ci/run stalls`.
package stalls
