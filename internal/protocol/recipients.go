package protocol

import "slices"

// TaggedOnlyTag marks a socket that gets only the broadcasts and presence values that name one of its tags.
// It is for a child whose clients cannot parse the frames of its ancestors.
const TaggedOnlyTag = "yjs:tagged-only"

// MatchesTags reports whether a socket with socketTags is among the recipients of a broadcast with recipientTags.
func MatchesTags(socketTags, recipientTags []string) bool {
	if len(recipientTags) == 0 {
		return !slices.Contains(socketTags, TaggedOnlyTag)
	}
	return slices.ContainsFunc(recipientTags, func(tag string) bool { return slices.Contains(socketTags, tag) })
}
