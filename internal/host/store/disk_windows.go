package store

import "golang.org/x/sys/windows"

func diskSpace(dir string) Space {
	var free, total uint64
	name, err := windows.UTF16PtrFromString(dir + `\`) // A share's name must end so.
	if err != nil || windows.GetDiskFreeSpaceEx(name, &free, &total, nil) != nil {
		return Space{}
	}
	return Space{Free: int64(free), Total: int64(total)}
}
