# `export chain` extended a file with a damaged certificate

A language model found this on release 0.5.0, by flipping a bit. The export exited 0, and `verify` refused the file.

**Cause.** A rebuild of the cache verified one certificate for each batch of blocks, and no hash covers the others.

**Fix.** An export's rebuild verifies every certificate. A report still skips them, and marks its checkpoint so that the next export does not rely on it.

**Cost.** One more signature check for each block, when a chain file was copied or an export was killed.

**Test.** `TestExportRefusesADamagedCertificateThatAReportSkips`.
