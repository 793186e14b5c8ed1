package client

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// fileBasicInfo is FILE_BASIC_INFO.
type fileBasicInfo struct {
	CreationTime, LastAccessTime, LastWriteTime, ChangeTime int64
	FileAttributes, _                                       uint32
}

// readFileIdentity returns the file index and the change time.
func readFileIdentity(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	var information windows.ByHandleFileInformation
	var times fileBasicInfo
	handle := windows.Handle(file.Fd())
	err = errors.Join(windows.GetFileInformationByHandle(handle, &information),
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&times)), uint32(unsafe.Sizeof(times))),
		file.Close())
	return fmt.Sprint(information.FileIndexHigh, information.FileIndexLow, times.ChangeTime), err
}
