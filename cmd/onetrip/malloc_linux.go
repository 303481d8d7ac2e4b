package main

// With cgo, Pebble allocates its blocks with malloc. glibc keeps freed ones in per-thread arenas, and by itself returns
// only the end of each to the kernel. See journal/design/catch-up-memory.md.

/*
#include <malloc.h>

#ifdef __GLIBC__
__attribute__((constructor)) static void limit_arenas(void) { mallopt(M_ARENA_MAX, 4); }
static void trim_arenas(void) { malloc_trim(0); }
#else
static void trim_arenas(void) {}
#endif
*/
import "C"

import "time"

func init() {
	go func() {
		for range time.Tick(time.Second) {
			C.trim_arenas()
		}
	}()
}
