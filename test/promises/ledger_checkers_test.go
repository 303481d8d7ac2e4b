package promises

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// TestLedgerCheckerReportsEachViolation gives the checker one minimal counterexample for each promise.
func TestLedgerCheckerReportsEachViolation(t *testing.T) {
	const a, b = "0000001,", "0000002,"
	unknown := errorReply("UNKNOWN")
	accounts := []account{{"j0", "b0"}, {"j1", "b1"}, {"j2", "b2"}, {"j3", "b3"}}
	// a moves 1 from account 0 to account 1, and b from account 2 to account 3.
	success := []any{int64(8), int64(-1), int64(8), int64(1)}
	transfer := func(sent int, id string, reply any) *operation {
		access := &ledgerAccess{accounts: map[string][]account{a: accounts[:2], b: accounts[2:]}[id], amounts: []int64{-1, 1}, isConditional: true}
		return setResult(&operation{kind: kindTransfer, id: id, ledger: access}, sent, reply)
	}
	read := func(sent int, reply []any) *operation {
		return setResult(&operation{kind: kindLedgerRead, ledger: &ledgerAccess{accounts: accounts}}, sent, reply)
	}
	resolve := func(sent int, reply ...any) *operation {
		return setResult(&operation{kind: kindTransferResolve, id: a}, sent, reply)
	}
	change := func(o *operation, apply func(*operation)) *operation { apply(o); return o }
	empty, withA, withB := make([]any, 4), []any{a, "-1", a, "1"}, []any{b, "-1", b, "1"}
	none, onlyA, onlyB, both := slices.Concat(empty, empty), slices.Concat(withA, empty), slices.Concat(empty, withB), slices.Concat(withA, withB)
	halfA := slices.Concat(withA[:2], none[2:])
	readCart := func(reply ...any) *operation { return setResult(&operation{kind: kindCartRead}, 1, reply) }
	confirm := func(reply any) *operation { return setResult(&operation{kind: kindCartConfirmation}, 0, reply) }
	for index, test := range []struct {
		promise    string
		operations []*operation
		// backup, unless nil, was taken at 5 s.
		final, backup []any
	}{
		{"", []*operation{transfer(0, a, unknown), transfer(1, b, success), read(2, onlyB), read(3, both), resolve(4, "committed", success)}, both, both},
		{"atomicity", []*operation{transfer(0, a, unknown)}, halfA, nil},
		{"atomicity", []*operation{transfer(0, a, success), read(0, halfA)}, onlyA, nil},
		{"atomicity", []*operation{transfer(0, a, success), read(0, slices.Concat(withA[:3], none[3:]))}, onlyA, nil},
		{"atomicity", []*operation{transfer(5, a, success)}, onlyA, halfA},
		{"a backup has the acknowledged writes", []*operation{transfer(0, a, success)}, onlyA, none},
		{"durability", []*operation{transfer(0, a, success)}, none, nil},
		{"only written values", nil, onlyA, nil},
		{"at most once", []*operation{transfer(0, a, unknown)}, slices.Concat([]any{a + a, "-2", a + a, "2"}, empty), nil},
		{"refusals have no effect", []*operation{transfer(0, a, errorReply("NOQUORUM"))}, onlyA, nil},
		{"a token is settled once", []*operation{transfer(0, a, unknown), resolve(1, "aborted")}, onlyA, nil},
		{"the reply of the first execution", []*operation{transfer(0, a, success), transfer(1, a, []any{int64(16), int64(-2), int64(16), int64(2)})}, onlyA, nil},
		{"CHECK", []*operation{transfer(0, a, errorReply("CHECKFAILED 0 b0"))}, none, nil},
		{"CHECK", []*operation{change(transfer(0, a, unknown), func(o *operation) { o.ledger.amounts = []int64{-21, 21} })}, slices.Concat([]any{a, "-21", a, "21"}, empty), nil},
		{"one order for all observers", []*operation{transfer(0, a, unknown), read(1, onlyA)}, none, nil},
		{"strict serializability", []*operation{transfer(0, a, success), read(1, none)}, onlyA, nil},
		{"strict serializability", []*operation{transfer(0, a, unknown), transfer(0, b, unknown), read(1, onlyA), read(1, onlyB)}, both, nil},
		{"strict serializability", []*operation{transfer(1, a, success), transfer(2, b, success), change(read(0, onlyB), func(o *operation) { o.received = 3 * time.Second })}, both, nil},
		{"strict serializability", []*operation{transfer(0, a, success), change(read(0, none), func(o *operation) { o.batchIndex = 1 })}, onlyA, nil},
		{"a cart is all or nothing", []*operation{confirm(unknown), readCart("sold", "-1", nil, "0", "-100")}, none, nil},
		{"refusals have no effect", []*operation{confirm(errorReply("CHECKFAILED 1 seat")), readCart("sold", "-1", "sold", "-1", "-100")}, none, nil},
		{"durability", []*operation{confirm([]any{}), readCart(nil, "0", nil, "0", nil)}, none, nil},
	} {
		v, final := violations{}, read(9, test.final)
		var backupReads []*operation
		if test.backup != nil {
			backupReads = append(backupReads, read(5, test.backup))
		}
		checkLedgers(v, append(test.operations, final), []*operation{final}, backupReads)
		checkCarts(&history{operations: test.operations}, v)
		if test.promise == "" && len(v) > 0 || test.promise != "" && v[test.promise] == nil {
			t.Errorf("history %d violates %q, expected %q", index, slices.Collect(maps.Keys(v)), test.promise)
		}
	}
}
