//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// isBBRMissing reports false, because only Linux can load BBR.
func isBBRMissing(net.Listener) bool { return false }

func selectCongestionControl(string, string, syscall.RawConn) error { return nil }

func restartCongestionControl(uintptr) {}

func readSocketState(uintptr) socketState { return socketState{} }
