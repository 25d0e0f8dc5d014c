package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// Marks is the folder of second copies of the head, one file for each device. They
// are not synced to disk: a copy that lags raises no false alarm.
type Marks string

func (m Marks) path(device format.DeviceID) string {
	return filepath.Join(string(m), device.String()+".head")
}

// Read returns a device's mark, or a zero one.
func (m Marks) Read(device format.DeviceID) kv.Mark {
	file, err := openOften(m.path(device), os.O_RDONLY)
	if err != nil {
		return kv.Mark{}
	}
	defer file.Close()
	var buffer [128]byte // more than a mark takes
	n, _ := file.Read(buffer[:])
	return storage.DecodeMark(buffer[:n])
}

// Write replaces a device's mark.
func (m Marks) Write(device format.DeviceID, mark kv.Mark) error {
	data, err := storage.EncodeMark(mark)
	if err != nil {
		return err
	}
	file, err := openOften(m.path(device), os.O_WRONLY|os.O_CREATE)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(string(m), 0o700) == nil {
		file, err = openOften(m.path(device), os.O_WRONLY|os.O_CREATE)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
