package page

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/kit"
)

// maxImport is less than the command takes, since the file goes to the daemon whole.
const maxImport = 256 << 20

func (c *call) wholeFile(limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(c.file, limit+1))
	if int64(len(data)) > limit {
		return nil, fmt.Errorf("%w file: it is over %d MiB", keystead.ErrInvalid, limit>>20)
	}
	return data, err
}

func (c *call) importFile(in ops.FileImport) (_ kit.Imported, err error) {
	if in.Data, err = c.wholeFile(maxImport); err != nil {
		return kit.Imported{}, err
	}
	return ops.ImportFile.Call(c.ctx, c.client, in)
}

// exporting asks for an export. Warned, unless it is nil, has the warnings that the owner has read.
type exporting struct {
	ops.FileExport
	Warned []string `json:"warned"`
}

// export answers with the file, or in a dry run with what the owner should know first.
func (c *call) export(in exporting) (any, error) {
	file, err := ops.ExportFile.Call(c.ctx, c.client, in.FileExport)
	if in.DryRun {
		return file, err
	}
	for _, warning := range file.Warnings {
		if in.Warned != nil && !slices.Contains(in.Warned, warning) {
			return nil, fmt.Errorf("the vault %w: %s. Cancel, and export again", keystead.ErrChanged, warning)
		}
	}
	return c.sendBytes(file.Data, err)
}

func (c *call) proof(id string) (ops.None, error) {
	return c.sendBytes(ops.Proof.Call(c.ctx, c.client, id))
}

func (c *call) sendBytes(data []byte, err error) (ops.None, error) {
	return c.sendFile(func(w io.Writer) (ops.None, error) {
		if err == nil {
			_, err = w.Write(data)
		}
		return ops.None{}, err
	})
}

func (c *call) backup(name string) (ops.None, error) {
	return c.sendFile(func(w io.Writer) (ops.None, error) {
		_, err := ops.Backup.Stream(c.ctx, c.client, ops.None{}, ops.Streams{Out: w})
		if errors.Is(err, keystead.ErrPartial) {
			c.shortBackups.Store(name, err.Error())
			err = nil // A download replaces no other.
		}
		return ops.None{}, err
	})
}

// backupLacks follows a backup. That knows what it lacks only at its end, and a browser shows a script no trailers.
func (c *call) backupLacks(name string) (string, error) {
	found, _ := c.shortBackups.LoadAndDelete(name)
	lacks, _ := found.(string)
	return lacks, nil
}

func (c *call) attach(in ops.Versioned) (keystead.Edit, error) {
	return ops.AttachVersion.Stream(c.ctx, c.client, in, ops.Streams{In: c.file})
}

func (c *call) attachment(in struct{ Path, ID, Name string }) (ops.None, error) {
	r, err := c.find(shownRecord{in.Path, in.ID})
	if err != nil {
		return ops.None{}, err
	}
	return c.sendFile(func(w io.Writer) (ops.None, error) {
		return ops.ReadAttachment.Stream(c.ctx, c.client, ops.FileName{Path: r.Path, Name: in.Name}, ops.Streams{Out: w})
	})
}

func (c *call) attachmentValue(id string) (ops.None, error) {
	return c.sendFile(func(w io.Writer) (ops.None, error) {
		return ops.ReadAttachmentValue.Stream(c.ctx, c.client, id, ops.Streams{Out: w})
	})
}
