package records

// Quarantine makes the body of a copy that of a held copy, in place.
func Quarantine(body []byte) {
	if b, ok := parseBody(body); ok {
		body[1] = copyKind(isBare(b.kind), true)
	}
}

// IsHeldCopy reports whether a body was signed as a held copy.
func IsHeldCopy(body []byte) bool {
	b, ok := parseBody(body)
	return ok && isQuarantined(b.kind)
}
