package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBudgetRefusesWeakerReasonsFirst(t *testing.T) {
	const hostCount, machineSize = 300, 6
	var budget removalBudget
	budget.refillBudget(0, hostCount, hostCount/machineSize)
	evictedCount := 0
	evictWhile := func(isAllowed func() bool) int {
		for ; isAllowed(); evictedCount++ {
			budget.chargeHost()
			budget.recordEviction()
		}
		return evictedCount
	}
	assert.Equal(t, 1, evictWhile(budget.allowsPacedEviction))
	assert.Equal(t, minIndependentFaults*machineSize/2+1, evictWhile(budget.allowsDegradation))
	assert.Equal(t, minIndependentFaults*machineSize+1, evictWhile(func() bool { return budget.allowsStallEviction("a") }))
	budget.recordStall()
	assert.Equal(t, hostCount/3, evictWhile(budget.allowsEvictionDuringOverload))

	budget.refillBudget(WidespreadEvictionInterval, hostCount, hostCount/machineSize)
	assert.True(t, budget.allowsPacedEviction())
	assert.False(t, budget.allowsStallEviction("a"))
	budget.refillBudget(budgetRefillInterval, hostCount, hostCount/machineSize)
	assert.True(t, budget.allowsStallEviction("a"))
	assert.False(t, budget.allowsDegradation())
}

func TestLostZoneLeavesBudgetForOneStall(t *testing.T) {
	const hostCount, machineCount = 300, 50
	var budget removalBudget
	budget.refillBudget(0, hostCount, machineCount)
	for range hostCount / 3 {
		budget.chargeHost()
		budget.recordEviction()
	}
	assert.False(t, budget.allowsStallEviction("a"))
	budget.refillBudget(WidespreadEvictionInterval, hostCount, machineCount)
	assert.True(t, budget.allowsStallEviction("a"))
	budget.recordEviction()
	budget.recordStall()
	budget.refillBudget(WidespreadEvictionInterval, hostCount, machineCount)
	assert.False(t, budget.allowsStallEviction("b"))
}
