//go:build !linux

package main

import "time"

// startRuntimeWatchdog has no effect: it needs the futex system call of Linux.
func startRuntimeWatchdog(time.Duration) {}
