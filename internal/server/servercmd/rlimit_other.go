//go:build !unix

package servercmd

import "math"

func openFileLimit() int { return math.MaxInt32 }
