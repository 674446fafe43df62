package slicesx

import "slices"

// OrderedSet is a set whose iteration order depends only on the operations applied to it.
type OrderedSet[T comparable] struct {
	Items   []T
	indexes map[T]int
}

// Contains reports whether item is in the set.
func (s *OrderedSet[T]) Contains(item T) bool {
	_, exists := s.indexes[item]
	return exists
}

// Add appends item unless the set has it.
func (s *OrderedSet[T]) Add(item T) {
	if s.Contains(item) {
		return
	}
	if s.indexes == nil {
		s.indexes = make(map[T]int)
	}
	s.indexes[item] = len(s.Items)
	s.Items = append(s.Items, item)
}

// Remove moves the last item to the index of item.
func (s *OrderedSet[T]) Remove(item T) {
	index, exists := s.indexes[item]
	if !exists {
		return
	}
	lastIndex := len(s.Items) - 1
	last := s.Items[lastIndex]
	s.Items[index], s.indexes[last] = last, index
	s.Items = slices.Delete(s.Items, lastIndex, lastIndex+1)
	delete(s.indexes, item)
}

// CopyItems returns a list that stays valid while the set changes.
func (s *OrderedSet[T]) CopyItems() []T { return slices.Clone(s.Items) }

// DropPrefix removes the first count elements of a queue without moving the
// others, and keeps the capacity of a queue that becomes empty.
func DropPrefix[T any](queue []T, count int) []T {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

// Truncate empties list, releasing what its elements refer to, and keeps its capacity.
func Truncate[T any](list []T) []T { return DropPrefix(list, len(list)) }

// maxReusedCapacity bounds the array that a queue keeps while it is empty.
const maxReusedCapacity = 64

// ReleasePrefix is [DropPrefix], but frees the array of an empty queue above maxReusedCapacity.
func ReleasePrefix[T any](queue []T, count int) []T {
	queue = DropPrefix(queue, count)
	if len(queue) == 0 && cap(queue) > maxReusedCapacity {
		return nil
	}
	return queue
}
