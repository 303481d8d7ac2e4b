package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReadOnlyTransactionHasTheSameReplyAsRead(t *testing.T) {
	for text, expectedKind := range map[string]command.Kind{
		"MGET {t}a {t}b; GET {t}a; TTL {t}a": command.KindRead,
		"EXISTS {t}a {t}b":                   command.KindRead,
		"GET {t}a; GETRANGE {t}a x 1":        command.KindRead,
		"GET {t}a; SET {t}b 1":               command.KindWrite,
		"CHECK {t}a EXISTS; GET {t}a":        command.KindWrite,
		"TOKEN {t}a token; GET {t}a":         command.KindWrite,
	} {
		d, transaction := newDatabase(t), command.NewTransaction(command.Options{TokenRetention: time.Hour})
		d.runLine("SET {t}a 1 EX 100")
		for _, arguments := range splitTransaction(text) {
			testutil.RequireNoError(t, transaction.AddCommand(command.Lookup(arguments[0]), arguments))
		}
		operation, err := transaction.CompileAsRead(nil)
		if operation.Kind != expectedKind || operation.MaySpanSlots() {
			t.Errorf("%s has the kind %d, and MaySpanSlots %t; expected %d and false", text, operation.Kind, operation.MaySpanSlots(), expectedKind)
		}
		if actual, expected := d.submitOperation(operation, err), d.runTransaction(splitTransaction(text)); actual != expected {
			t.Errorf("%s replies %q; expected %q", text, actual, expected)
		}
	}
}
