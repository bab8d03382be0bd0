//go:build !linux

package sockets

func choosePortLate(uintptr) {}

func limitSegments(uintptr) {}
