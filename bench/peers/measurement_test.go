package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for _, limit := range []float64{0, 7, 99, 100, 125, 60_000} {
		rate, err := findHighestRate(100, func(rate float64) (bool, error) { return rate <= limit, nil })
		require.NoError(t, err)
		assert.LessOrEqual(t, rate, limit)
		assert.GreaterOrEqual(t, rate*searchPrecision, limit)
	}
}
