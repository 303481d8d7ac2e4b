//go:build !linux

package transport

import "syscall"

func selectCongestionControl(string, string, syscall.RawConn) error { return nil }

func restartCongestionControl(uintptr) {}

func readSocketState(uintptr) socketState { return socketState{} }
