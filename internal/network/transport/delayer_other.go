//go:build !linux

package transport

func reserveDelayLine(uintptr) {}
