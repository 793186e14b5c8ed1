package console

import (
	"crypto/tls"
	"sync/atomic"
)

// CertificateFiles serves the certificate that two PEM files hold at the time of each handshake.
type CertificateFiles struct {
	certificatePath, keyPath string
	lastValid                atomic.Pointer[tls.Certificate]
}

// OpenCertificateFiles returns an error unless the files hold a certificate chain and its key.
func OpenCertificateFiles(certificatePath, keyPath string) (*CertificateFiles, error) {
	files := &CertificateFiles{certificatePath: certificatePath, keyPath: keyPath}
	return files, files.loadFiles()
}

func (f *CertificateFiles) loadFiles() error {
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err == nil {
		f.lastValid.Store(&certificate)
	}
	return err
}

// GetCertificate implements tls.Config.GetCertificate.
func (f *CertificateFiles) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	_ = f.loadFiles() // A renewal replaces one file after the other.
	return f.lastValid.Load(), nil
}
