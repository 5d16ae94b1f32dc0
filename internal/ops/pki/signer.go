package pki

import "errors"

// LoadSigner is [LoadCredential] for one that only signs files. It may have expired, since [Trust.Signer] reads no clock.
func LoadSigner(path, authorityPath string) (*Credential, error) {
	credential, err := LoadCredential(path, authorityPath)
	if !errors.Is(err, ErrExpired) {
		return credential, err
	}
	credential = new(Credential)
	if credential.pair, err = loadPair(path); err != nil {
		return nil, err
	}
	if credential.Trust, err = LoadTrust(authorityPath); err != nil {
		return nil, err
	}
	if credential.Identity, err = credential.Holder(credential.pair.Leaf); err != nil {
		return nil, err
	}
	return credential, nil
}
