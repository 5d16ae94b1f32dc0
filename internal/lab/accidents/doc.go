// Package accidents runs real processes on five imitation machines, and does to them what happens to real ones:
// a disk goes back, a machine is cloned or rebooted, a mount is missing or late.
//
// Each machine has its own network, memory, boot id and block device. The scenes are in testdata, and need root.
package accidents
