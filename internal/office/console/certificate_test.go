package console

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"testing"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestRenewedCertificateIsServedOnceBothFilesAreReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	writeBlock := func(path, blockType string, content []byte, err error) {
		if err = errors.Join(err, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	writeCertificate := func(keyName string) []byte {
		key, template := apitest.DeriveKey(keyName), new(x509.Certificate)
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		writeBlock("certificate.pem", "CERTIFICATE", encoded, err)
		return encoded
	}
	writeKey := func(keyName string) {
		encoded, err := x509.MarshalPKCS8PrivateKey(apitest.DeriveKey(keyName))
		writeBlock("key.pem", "PRIVATE KEY", encoded, err)
	}
	first := writeCertificate("first")
	_, err := OpenCertificateFiles("certificate.pem", "key.pem")
	requireError(t, err, "key.pem")
	writeKey("first")
	files, err := OpenCertificateFiles("certificate.pem", "key.pem")
	if err != nil {
		t.Fatal(err)
	}
	isServed := func(expected []byte) bool {
		certificate, err := files.GetCertificate(nil)
		return err == nil && bytes.Equal(certificate.Certificate[0], expected)
	}
	second := writeCertificate("second")
	if !isServed(first) {
		t.Error("the first certificate is not served while the files do not match")
	}
	if writeKey("second"); !isServed(second) {
		t.Error("the renewed certificate is not served")
	}
}
