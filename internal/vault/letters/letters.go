package letters

// Writer composes one device's letters.
type Writer struct{ *shared }
