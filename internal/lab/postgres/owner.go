package postgres

import (
	"errors"
	"fmt"
)

// An Owner is the part of [testing.TB] that a group needs.
type Owner interface {
	Helper()
	Fatal(...any)
	Fatalf(string, ...any)
	Cleanup(func())
}

// A Program is an [Owner] that is no test. It is the function that takes the clean-ups. Whatever uses its group must defer [Recover].
type Program func(cleanup func())

type failure struct{ error }

// Helper implements [Owner].
func (Program) Helper() {}

// Fatal implements [Owner].
func (Program) Fatal(args ...any) { panic(failure{errors.New(fmt.Sprint(args...))}) }

// Fatalf implements [Owner].
func (Program) Fatalf(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

// Cleanup implements [Owner].
func (p Program) Cleanup(cleanup func()) { p(cleanup) }

// Recover turns a failure of a [Program]'s group into an error.
func Recover(err *error) {
	switch cause := recover().(type) {
	case nil:
	case failure:
		*err = fmt.Errorf("PostgreSQL: %w", cause.error)
	default:
		panic(cause)
	}
}
