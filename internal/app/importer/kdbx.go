package importer

import (
	"errors"
	"fmt"

	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/vault/records"
)

// The tree is read as deep as a path can be, and keepassTree.group holds other programs to maxDepth.
var kdbxLimits = kdbx.Limits{Size: MaxFile, Entries: MaxFile / entryCost, Files: maxFiles, Depth: records.MaxPath}

func (r *reader) kdbx(data []byte) error {
	file, err := kdbx.Parse(data)
	if err != nil {
		return err
	}
	return r.openKDBX(file, func(password []byte) (*kdbx.Database, error) {
		return file.Open(password, r.options.KeyFile, kdbxLimits)
	})
}

func (r *reader) openKDBX(file *kdbx.File, open func(password []byte) (*kdbx.Database, error)) error {
	err := checkKDBXCosts(file.KDF)
	if err != nil {
		return err
	}
	r.Format = fmt.Sprintf("KeePass KDBX %d.%d", file.Major, file.Minor)
	var password []byte
	if r.options.KeyFile == nil || r.options.Password != nil {
		if password, err = r.password(); err != nil {
			return err
		}
	}
	db, err := open(password)
	if err == nil {
		err = r.keepass(db)
	}
	return kdbxError(err)
}

func checkKDBXCosts(kdf kdbx.KDF) error {
	if kdf.IsArgon2() {
		return checkArgon2(kdf.Memory, kdf.Passes, kdf.Lanes)
	}
	if kdf.Rounds > maxAESRounds {
		return errKDFCosts
	}
	return nil
}

// keepassXML reads KeePass's unencrypted export, which is a database's content.
func (r *reader) keepassXML(text []byte) error {
	r.Format = "KeePass XML"
	db, err := kdbx.ParseXML(text, kdbxLimits)
	if err == nil {
		err = r.keepass(db)
	}
	return kdbxError(err)
}

// kdbxError puts an error in the words that all formats share.
func kdbxError(err error) error {
	switch {
	case errors.Is(err, kdbx.ErrWrongKey):
		return ErrWrongPassword
	case errors.Is(err, kdbx.ErrTooBig):
		return errTooBig
	case errors.Is(err, kdbx.ErrTooDeep):
		return errTooDeep
	case errors.Is(err, kdbx.ErrNotKeePass):
		return fmt.Errorf("%w: %v", ErrUnknownFormat, err)
	}
	return err
}
