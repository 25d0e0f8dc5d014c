package cli

import "keystead.example/keystead"

// exportRemains is for a folder that does not open.
func (a *app) exportRemains() (keystead.Exported, error) {
	cfg, err := a.config()
	if err != nil {
		return keystead.Exported{}, err
	}
	passphrase, err := a.currentPassphrase()
	if err != nil {
		return keystead.Exported{}, err
	}
	return keystead.ExportRemains(a.ctx, cfg.Options, passphrase)
}
