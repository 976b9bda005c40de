# An aborted migration broke links and monitors

- **Found by:** An independent model tester.
- **Symptom:** 3.5 s after `migrate!` had raised, each remote link of the process broke and each monitor reported
  `node-down`.
- **Cause:** An abort raises the route version by two, but sent no `kMoved` notice. A watcher that learned of the
  version waited for one, and then failed its watch.
- **Fix:** `abort_departure` notifies the watchers as a commit does, also after a failed snapshot.
- **Cost:** One signal per watcher and abort.
- **Test:** `tests/cases/migration/refused_migration_breaks_link.py`.
