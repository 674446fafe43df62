package app

// SubjectLookupTag marks a socket that a built-in room type has tagged with its subject, so that ancestors can list it.
// No broadcast matches that subject's tag, because a user may have chosen a name that equals a tag of the application.
const SubjectLookupTag = "yjs:lookup"
