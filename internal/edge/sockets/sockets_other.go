//go:build !linux

package sockets

func choosePortLate(uintptr) {}
