package host

import "slices"

// orderedSet is a set whose iteration order depends only on the operations applied to it.
type orderedSet[T comparable] struct {
	items   []T
	indexes map[T]int
}

func (s *orderedSet[T]) contains(item T) bool {
	_, exists := s.indexes[item]
	return exists
}

func (s *orderedSet[T]) add(item T) {
	if s.contains(item) {
		return
	}
	if s.indexes == nil {
		s.indexes = make(map[T]int)
	}
	s.indexes[item] = len(s.items)
	s.items = append(s.items, item)
}

// remove moves the last item to the index of item.
func (s *orderedSet[T]) remove(item T) {
	index, exists := s.indexes[item]
	if !exists {
		return
	}
	lastIndex := len(s.items) - 1
	last := s.items[lastIndex]
	s.items[index], s.indexes[last] = last, index
	s.items = slices.Delete(s.items, lastIndex, lastIndex+1)
	delete(s.indexes, item)
}

// copyItems returns a list that stays valid while the set changes.
func (s *orderedSet[T]) copyItems() []T { return slices.Clone(s.items) }

// dropPrefix removes the first count elements of a queue without moving the
// others, and keeps the capacity of a queue that becomes empty.
func dropPrefix[T any](queue []T, count int) []T {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

// truncate empties list, releasing what its elements refer to, and keeps its capacity.
func truncate[T any](list []T) []T { return dropPrefix(list, len(list)) }
