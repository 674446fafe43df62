package app

const (
	// ReservedTagPrefix starts every tag that a Yjs document interprets.
	ReservedTagPrefix = "yjs:"
	// SubjectLookupTag marks a socket whose stored tags include its subject only for hosts of release 0.5.0.
	// The engine's subject_tag.go has the rules.
	SubjectLookupTag = ReservedTagPrefix + "lookup"
)
