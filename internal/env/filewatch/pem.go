package filewatch

import (
	"bytes"
	"fmt"
	"strings"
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

// pemNormalizer removes what makes [encoding/pem] skip a block. All of it can occur anywhere in a concatenation of files.
var pemNormalizer = strings.NewReplacer(utf8Mark, "", "\r\n", "\n", "\r", "\n")

// NormalizePEM returns f without the byte order mark of UTF-8, with LF line ends, and with a line break between its blocks. It refuses UTF-16.
func (f File) NormalizePEM() (File, error) {
	text := pemNormalizer.Replace(string(f.Content))
	f.Content = []byte(strings.ReplaceAll(text, "----------BEGIN ", "-----\n-----BEGIN "))
	return f, f.CheckByteOrderMark()
}
