package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// CompileAsRead is Compile, but returns a KindRead for a transaction with keys that only reads and has no watch, check or token.
func (t *Transaction) CompileAsRead(watches []Watch) (Operation, error) {
	isReadOnly := len(watches) == 0 && t.program.tokenKey == nil &&
		!slices.ContainsFunc(t.specs, func(spec *registry.Spec) bool { return spec.Class != registry.ClassRead })
	operation, err := t.Compile(watches)
	if isReadOnly && err == nil && operation.Kind == KindWrite {
		operation.Kind = KindRead
	}
	return operation, err
}
