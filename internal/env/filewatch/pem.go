package filewatch

import (
	"bytes"
	"fmt"
)

const utf8Mark, utf16LittleEndianMark, utf16BigEndianMark = "\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"

// CheckByteOrderMark refuses a file that starts with a byte order mark, which some editors add invisibly.
func (f File) CheckByteOrderMark() error {
	for _, mark := range []string{utf8Mark, utf16LittleEndianMark, utf16BigEndianMark} {
		if bytes.HasPrefix(f.Content, []byte(mark)) {
			return fmt.Errorf("%s starts with a byte order mark (BOM); save it as UTF-8 without one", f.Path)
		}
	}
	return nil
}

// NormalizePEM returns f without what makes [encoding/pem] skip a block: the byte order mark of UTF-8, and a
// missing line break between blocks. Both can occur anywhere in a concatenation of files. It refuses UTF-16.
func (f File) NormalizePEM() (File, error) {
	f.Content = bytes.ReplaceAll(f.Content, []byte(utf8Mark), nil)
	f.Content = bytes.ReplaceAll(f.Content, []byte("----------BEGIN "), []byte("-----\n-----BEGIN "))
	return f, f.CheckByteOrderMark()
}
