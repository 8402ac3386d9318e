# A renewed certificate was tried only once

**Found by** a model tester (guards and limits).

**Scripts** `renewed_certificate_is_never_retried`.

**Symptom** A certificate that became valid seconds after it was written was never loaded, and the old one expired.

**Cause** A failed load marked the files as seen.

**Fix** The load is repeated every second, and its error is logged once per change.

**Cost** Three small reads a second while the files are invalid.

**Tests** The scenario.
