//go:build !linux

package wal

import (
	"errors"

	"github.com/vurelia/onetrip/internal/fiber"
)

// asyncWriter exists only on Linux.
type asyncWriter struct{}

func newAsyncWriter(*fiber.Fiber) *asyncWriter { return nil }

func (*asyncWriter) writeAndSync(*segment, []byte, int64) error { return errors.ErrUnsupported }

func (*asyncWriter) close() error { return nil }
