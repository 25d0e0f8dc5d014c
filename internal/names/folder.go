package names

// AtOrUnder reports whether path is folder itself or lies under it.
func AtOrUnder(path, folder string) bool {
	_, inside := InFolder(path+"/", folder)
	return inside
}
