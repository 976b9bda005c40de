# A suspended client failed the puts of its temporary servers

- **Found by:** An independent model tester.
- **Symptom:** With `--nodes N`, a task's `dataset-put!` raised during Ctrl-Z.
- **Cause:** The client holds the catalog, and a request to it times out after 4 s.
- **Fix:** A put or a query of datasets that fails while the client is absent is repeated when it returns. A drop is applied at
  most once, so a read precedes it; a suspension between the two still raises with the outcome `unknown`.
- **Cost:** One more round trip for a drop on a temporary server.
- **Test:** `tests/cases/tasks/suspended_client_fails_put_on_temporary_server.py`.
