package main

import "testing"

func TestGarbageIsBoundedByCacheOrScannableHeap(t *testing.T) {
	for name, test := range map[string]struct {
		cacheBytes, liveBytes, scannableBytes uint64
		expected                              int
	}{
		"before the first collection":  {32 << 20, 0, 0, 100},
		"default cache":                {3 << 30, 1 << 30, 10 << 20, 100},
		"small cache, many pointers":   {32 << 20, 400 << 20, 200 << 20, 100},
		"small cache, long values":     {32 << 20, 200 << 20, 10 << 20, 30},
		"small cache, very large heap": {32 << 20, 8 << 30, 10 << 20, 10},
	} {
		if actual := computeGCPercent(test.cacheBytes, test.liveBytes, test.scannableBytes); actual != test.expected {
			t.Errorf("%s: computeGCPercent returned %d, expected %d", name, actual, test.expected)
		}
	}
}
