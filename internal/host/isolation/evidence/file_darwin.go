package evidence

import "os"

func createAnonymousFile() (*os.File, error) {
	file, err := os.CreateTemp("", "roomd-evidence")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
