# A migration from a client over 1 Mbit/s raised node-down

- **Found by:** a model developer.
- **Cause:** A client's lanes share one connection. A window of 1 MiB filled the queues of the kernel and of the link, and heartbeats waited behind it for over 3.5 s.
- **Fix:** A client's windows start at 128 KiB, grow by half of each acknowledged byte, and lose a quarter at each tick. They then hold about 0.4 s of the link's rate.
- **Cost:** After an idle period, a client's first megabyte to a node takes about four round trips instead of one. With a round trip of over about 0.4 s, the window stays small.
- **Limit:** Servers keep the fixed window, and the windows of a client's channels to many nodes add up.
- **Failed attempt:** Adapting only the normal lane changed nothing, because the large vector travels on the bulk lane.
- **Later:** A window per connection replaced these windows. See [heartbeat paths](heartbeat-paths.md).
- **Tests:** `tests/cases/migration/very_slow_link_fails_migration.py`
