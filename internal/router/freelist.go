package router

// maxFreeItems bounds a freeList. Further items are left to the garbage collector.
const maxFreeItems = 16384

// freeList holds objects for reuse, so that the steady state allocates none.
type freeList[T any] []*T

func (l *freeList[T]) takeItem() *T {
	if len(*l) == 0 {
		return new(T)
	}
	item := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return item
}

func (l *freeList[T]) returnItem(item *T) {
	if len(*l) < maxFreeItems {
		*l = append(*l, item)
	}
}
