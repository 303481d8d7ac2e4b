package machine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/store"
)

// prefetchRecorder records the keys of each call of PrefetchResident.
type prefetchRecorder struct {
	store.Store
	groups [][]string
}

func (r *prefetchRecorder) PrefetchResident(keys [][]byte) {
	var group []string
	for _, key := range keys {
		group = append(group, string(key))
	}
	r.groups = append(r.groups, group)
	r.Store.PrefetchResident(keys)
}

func TestAnnouncedRowsAreLoadedInBoundedGroupsBeforeTheNextRead(t *testing.T) {
	const keyCount = maxLookaheadKeys + 3
	d, hooked := newHookedDriver(t, memoryLimits{cacheBytes: 8 << 20})
	recorder := &prefetchRecorder{Store: hooked}
	d.overlay.lookahead.store = recorder
	for index := range keyCount {
		d.Announce(compileLine(t, fmt.Sprintf("GET key-%d", index)).Payload)
	}
	d.requireReply("SET key-0 value", "OK")
	d.requireReply("GET key-0", "value")
	if len(recorder.groups) != 2 || len(recorder.groups[0]) != maxLookaheadKeys || len(recorder.groups[1]) != 3 {
		t.Fatalf("the groups are %q, expected %d keys and then 3", recorder.groups, maxLookaheadKeys)
	}
	for index, key := range slices.Concat(recorder.groups...) {
		if expected := fmt.Sprintf("key-%d", index); !strings.HasSuffix(key, expected) {
			t.Errorf("storage key %d is %q, expected that of %s", index, key, expected)
		}
	}
}
