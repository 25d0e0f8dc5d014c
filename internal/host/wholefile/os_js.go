package wholefile

import "os"

// A browser has no files, so opening one fails before any of these is reached.

func closeTwin(*os.File) error { return nil }
func hold(*os.File)            {}
func abandoned(string) bool    { return false }
