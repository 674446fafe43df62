package store

import "github.com/mabrook-studio/roomd/internal/protocol"

// GetViewVersion returns the version of the view that replication uses.
func (s *Store) GetViewVersion() protocol.ViewVersion { return s.cluster.view.Version }
