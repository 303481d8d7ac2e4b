package command_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestScriptCacheBoundsItsCompiledScriptsAndKeepsTheirSources(t *testing.T) {
	testutil.SkipIfShort(t)
	const scriptCount, maxRetainedBytes = 40, 12 << 20
	for _, element := range []string{"1,", "a,", "a(),", "a.b,", "-a,", "{},", "a'',", "function()end,", "...,"} {
		cache, before := new(command.ScriptCache), measureLiveHeap()
		var digests []string
		for index := range scriptCount {
			compiled, err := cache.LoadScript(fmt.Appendf(nil, "return {%s%d}", strings.Repeat(element, 10_000/len(element)), index))
			testutil.RequireNoError(t, err)
			digests = append(digests, compiled.Digest)
		}
		if retainedBytes := measureLiveHeap() - before; retainedBytes > maxRetainedBytes {
			t.Errorf("scripts of %q retain %d bytes, expected at most %d", element, retainedBytes, maxRetainedBytes)
		}
		for _, digest := range digests {
			source, _ := cache.FindSource([]byte(digest))
			if compiled, err := cache.LoadScript(source); err != nil || compiled.Digest != digest {
				t.Fatalf("the script %s was not compiled again from its cached source: %v", digest, err)
			}
		}
	}
}
