# Reimport after failed library body

- **Found by:** an independent model tester.
- **Symptom:** After a library's body had raised, importing it again did nothing.
- **Cause:** It counted as loaded once it was expanded.
- **Fix:** A hidden variable is defined after the body, and an import loads the library again unless it is bound.
- **Cost:** One binding per library.
- **Tests:** tests/cases/language/reimport_after_failed_library_body.py
