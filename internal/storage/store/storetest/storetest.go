// Package storetest injects faults into the store of a stopped node.
package storetest

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// ReplaceValue changes the one row that contains old in the store at directory. It uses the store's API, so that every
// checksum is valid.
func ReplaceValue(t *testing.T, directory, old, replacement string) {
	t.Helper()
	rows, header, err := store.Open(directory, store.Options{})
	testutil.RequireNoError(t, err)
	var writes []store.Write
	rows.Scan(nil, nil, func(key, value []byte) bool {
		if bytes.Contains(value, []byte(old)) {
			writes = append(writes, store.Write{Key: string(key), Value: bytes.ReplaceAll(value, []byte(old), []byte(replacement))})
		}
		return true
	})
	if len(writes) != 1 {
		t.Fatalf("%d rows in %s contain %q, expected 1", len(writes), directory, old)
	}
	rows.Apply(writes, header)
	testutil.RequireNoError(t, rows.Close())
}
