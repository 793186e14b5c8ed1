package records

// Upload is a form with a large file, which a JobProcessUpload answers.
type Upload struct {
	ID                 int64
	UserName, FileName string
	// Path is the form's action, and Fields its other fields as a URL query.
	Path, Fields string
	// Status is 0 until there is a response, which is the path of a redirection or else a page.
	Status   int
	Response string
}

// AddUpload stores upload with the contents of its file, and returns its ID. It deletes the user's answered uploads.
func (t *Tx) AddUpload(upload Upload, contents []byte) (int64, error) {
	if err := t.execute(`DELETE FROM uploads WHERE user_name = ? AND status != 0`, upload.UserName); err != nil {
		return 0, err
	}
	id, err := queryValue[int64](t, `INSERT INTO uploads (user_name, file_name, path, fields) VALUES (?, ?, ?, ?) RETURNING id`,
		upload.UserName, upload.FileName, upload.Path, upload.Fields)
	if err != nil {
		return 0, err
	}
	return id, t.execute(`INSERT INTO upload_files VALUES (?, ?)`, id, contents)
}

// GetUpload returns the upload with id.
func (t *Tx) GetUpload(id int64) (Upload, error) {
	return queryRow(t, func(u *Upload) []any {
		return []any{&u.ID, &u.UserName, &u.FileName, &u.Path, &u.Fields, &u.Status, &u.Response}
	}, `SELECT id, user_name, file_name, path, fields, status, response FROM uploads WHERE id = ?`, id)
}

// GetUploadFile returns the file of the upload with id, or ErrNotFound once that is answered.
func (t *Tx) GetUploadFile(id int64) ([]byte, error) {
	return queryValue[[]byte](t, `SELECT contents FROM upload_files WHERE upload_id = ?`, id)
}

// AnswerUpload stores the response to the upload with id, and deletes its file.
func (t *Tx) AnswerUpload(id int64, status int, response string) error {
	if err := t.execute(`UPDATE uploads SET status = ?, response = ? WHERE id = ?`, status, response, id); err != nil {
		return err
	}
	return t.execute(`DELETE FROM upload_files WHERE upload_id = ?`, id)
}
