package router

import "github.com/vurelia/onetrip/internal/platform/cacheline"

// maxFreeItems bounds a freeList. Further items are left to the garbage collector.
const maxFreeItems = 16384

// freeLookahead is how many reuses ahead an item is prefetched.
const freeLookahead = 3

// freeList holds objects for reuse, so that the steady state allocates none.
type freeList[T any] []*T

func (l *freeList[T]) takeItem() *T {
	if len(*l) == 0 {
		return new(T)
	}
	cacheline.Prefetch((*l)[max(len(*l)-freeLookahead, 0)])
	item := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return item
}

func (l *freeList[T]) returnItem(item *T) {
	if len(*l) < maxFreeItems {
		*l = append(*l, item)
	}
}
