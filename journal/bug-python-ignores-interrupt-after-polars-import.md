# Python ignored Ctrl-C after importing Polars

**Found by** a model tester. **Test:** `connectors/python_ignores_interrupt_after_polars_import`.

Polars installs its handler with SA_RESTART, so the blocking `recv` was restarted and Python's handler never ran. The client now waits in `poll`, which is never restarted, for one more system call per request.
