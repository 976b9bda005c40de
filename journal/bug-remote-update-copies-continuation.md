# A continuation that a remote `box-update!` stored resumed as a copy

- **Found by:** The limits of the manual listed it.
- **Symptom:** An escape through the box undid the writes that followed the update.
- **Cause:** The home copied the continuation out of the request, so the caller could not recognize it.
- **Fix:** A request with a continuation has an identity, and the cell refers to it. The caller records the originals, as for any store.
- **Cost:** Such a request is frozen twice, and a cell that holds a part of it keeps all of it alive.
- **Test:** The case `remote_update_copies_continuation`.
