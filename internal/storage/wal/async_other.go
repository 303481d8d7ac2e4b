//go:build !linux

package wal

import (
	"errors"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// asyncWriter exists only on Linux.
type asyncWriter struct{}

func newAsyncWriter(*fiber.Fiber) *asyncWriter { return nil }

func (*asyncWriter) submitWrite(*segment, []byte) bool { return false }

func (*asyncWriter) waitForCompletion(*segment, []byte) error { return errors.ErrUnsupported }

func (*asyncWriter) close() error { return nil }
