// Package branches forks the log of a simulated fleet, by restoring every server while the machines
// that hold the latest blocks are off. It checks that no machine ever takes back a revocation or
// a departure, and that the fleet comes together again. It has only tests.
//
// Package fleet cannot do this, because its judge holds the fleet to a single log.
package branches
