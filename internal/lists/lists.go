// Package lists converts lists, so that none is null in JSON.
package lists

// Map converts a list. The result is never nil, so that it is an array in JSON.
func Map[A, B any](in []A, f func(A) B) []B {
	out := make([]B, len(in))
	for i, a := range in {
		out[i] = f(a)
	}
	return out
}

// OrEmpty makes a list an array in JSON.
func OrEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
