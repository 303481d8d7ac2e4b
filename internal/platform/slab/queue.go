package slab

// The storage of a queue holds from 2 to maxQueueSpareFactor times the sum of its length and minQueueSpare.
const minQueueSpare, maxQueueSpareFactor = 32, 8

// AppendToQueue appends to a queue whose owner removes, and zeroes, its first elements. storage is the whole array of
// queue. Where append would allocate, this moves the elements to its start, and so invalidates other slices of queue.
func AppendToQueue[T any](queue []T, storage *[]T, element T) []T {
	if len(queue) == cap(queue) {
		if length := len(queue) + minQueueSpare; len(*storage) < 2*length || len(*storage) > maxQueueSpareFactor*length {
			*storage = make([]T, 3*length)
		}
		moved := (*storage)[:copy(*storage, queue)]
		clear(queue)
		queue = moved
	}
	return append(queue, element)
}
