//go:build !linux

package sockets

func choosePortLate(uintptr) {}

func limitSegments(uintptr) {}

// MakeRoomForNeighbours does nothing here.
func MakeRoomForNeighbours(PacketConn) {}
