// Package apitest has the black-box tests of package roomd, and through it, of the turn engine.
package apitest
