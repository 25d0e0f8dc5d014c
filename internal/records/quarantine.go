package records

// Quarantine makes the body of a copy that of a held copy, in place.
func Quarantine(body []byte) {
	if b, ok := parseBody(body); ok {
		body[1] = copyKind(isBare(b.kind), true)
	}
}
