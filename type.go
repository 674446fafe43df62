package roomd

// Type defines a kind of object.
type Type struct {
	Name          string
	Schema        uint32
	AutoResponses map[string]string
}
