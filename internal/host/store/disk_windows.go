package store

import (
	"golang.org/x/sys/windows"

	"keystead.example/keystead/internal/host/storage"
)

func diskSpace(dir string) storage.Space {
	var free, total uint64
	name, err := windows.UTF16PtrFromString(dir + `\`) // A share's name must end so.
	if err != nil || windows.GetDiskFreeSpaceEx(name, &free, &total, nil) != nil {
		return storage.Space{}
	}
	return storage.Space{Free: int64(free), Total: int64(total)}
}
