// Package density measures a cluster of real processes whose stores hold millions of rooms.
//
//	go test ./bench/density -bench . -benchtime 1x -timeout 1h -rooms 4000000
package density
