package statemachine

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// pageRecorder is a store without resident rows that lists the pages which are read from it.
type pageRecorder struct {
	store.Store
	pageKeys []string
}

func (r *pageRecorder) GetResident(buffer, _ []byte) (_ []byte, exists, isKnown bool) {
	return buffer, false, false
}

func (r *pageRecorder) Get(key string) ([]byte, bool) {
	if key[0] == rowformat.RowPage {
		r.pageKeys = append(r.pageKeys, key)
	}
	return r.Store.Get(key)
}

func (r *pageRecorder) GetMany(keys []string, visit func(int, []byte, bool) bool) {
	for index, key := range keys {
		value, exists := r.Get(key)
		visit(index, value, exists)
	}
}

func TestPagePrefetcherReadsThePagesOfACommand(t *testing.T) {
	d, _ := newHookedDriver(t, memoryLimits{cacheBytes: 1, rowCacheBytes: 1 << 20})
	line := []byte("ZADD queue")
	for index := range 5000 {
		line = fmt.Appendf(line, " %[1]d member%[1]d", index)
	}
	d.requireReply(string(line), ":5000")
	for line, expected := range map[string]string{"ZRANK queue member7": ":7", "ZADD queue 9000 member4000": ":0"} {
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		d.overlay.dropRows()
		prefetched, executed := &pageRecorder{Store: d.store}, &pageRecorder{Store: d.store}
		command.LoadPages(newPagePrefetcher(prefetched), compileLine(t, line).Payload)
		d.overlay.store = executed
		if d.requireReply(line, expected); len(executed.pageKeys) < 4 || fmt.Sprint(prefetched.pageKeys) != fmt.Sprint(executed.pageKeys) {
			t.Errorf("%s read the pages %x, and the prefetcher %x", line, executed.pageKeys, prefetched.pageKeys)
		}
		if !d.overlay.pages.isActive() {
			t.Error("a page from disk has not activated the prefetcher")
		}
	}
}
