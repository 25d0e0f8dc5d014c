package totp

// SameCodes reports whether two texts are keys that give the same codes.
func SameCodes(a, b string) bool {
	keyA, errA := Parse(a)
	keyB, errB := Parse(b)
	return errA == nil && errB == nil && keyA.URI("") == keyB.URI("")
}
