package statemachine

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The node quarantines a store after ErrUnreadable only while a majority serves, and otherwise opens it again.
func TestMalformedPageFailsOnlyTheNextOpen(t *testing.T) {
	const directory = "store"
	disk, failures := disktest.New(1), make(chan error)
	m, _, err := Open(directory, Options{FileSystem: disk, OnFailure: func(err error) { failures <- err }})
	testutil.RequireNoError(t, err)
	go m.stopOnExecutionError(order.Position{Epoch: 1, Timestamp: 1}, command.ErrCorruptCollection)
	if err := <-failures; !errors.Is(err, diskfile.ErrDamaged) {
		t.Errorf("the failure is %v, expected ErrDamaged", err)
	}
	restarted := Options{FileSystem: disk.Clone(0)}
	if _, _, err := Open(directory, restarted); !errors.Is(err, diskfile.ErrUnreadable) {
		t.Fatalf("the first Open returned %v, expected ErrUnreadable", err)
	}
	m, _, err = Open(directory, restarted)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, m.Close())
}
