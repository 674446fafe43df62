package engine

import "fmt"

func (o Object) CheckRoomSpace(size int, reservedFraction float64) error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	if isValid := size >= 0 && reservedFraction >= 0 && reservedFraction <= 1; !isValid {
		return fmt.Errorf("roomd: CheckRoomSpace needs size >= 0 and reservedFraction in 0-1, not %d and %g", size, reservedFraction)
	}
	r := o.state.room
	limit := r.definition.maxStorageSize - int64(reservedFraction*float64(r.definition.maxStorageSize))
	if r.meter.size+int64(size) <= limit {
		return nil
	}
	return checkLimit("room storage size", r.measureStorage()+int64(size), limit)
}
