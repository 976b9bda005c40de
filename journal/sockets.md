# Sockets

## The problem

A model tester who tried Alate as a new quant could not subscribe to a feed. The aims were a million lines a second on one connection, and 10,000 idle connections with no thread each.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The ports | New classes; or those of files, which already handle pipes without blocking | Those of files. Proxies, withdrawal of a killed reader's request, the delayed flush and the flush at exit then needed no code. |
| Waiting | Each waiting port had a thread, which polled for a second | One epoll thread per direction, also for pipes and stdin. With one per direction, the two ports of a socket need no shared state. |
| The timeout of a wait | None; or as before | It stays, at 10 s for sockets. The parked request of a killed remote reader keeps its port alive until the callback runs. |
| Descriptors | One per port, with `dup`; or one per socket | One per socket, owned by the reservation of both ports. See below. |
| Unsent output at exit | Report it, as for a file; or not | Not. A server would exit with 1 because a peer had hung up, and a successful write is no proof of delivery either. |
| Name lookups | The 8 background threads; or a thread each | A thread each. A DNS outage would stop every remote port operation of the node. |

**Wrong guess:** that descriptors are plentiful. The first version had one per port, and the test machine's hard limit is 20,000. A payer could have as many files as remained,
which is 7,500 there, or 3,750 connections. For a socket it may now have three times as many as remain, and a connection takes one. Raising the limit for files too
broke the test of that limit, which I had not run.

An input port kept its buffer of 64 KB, which would have been 640 MB for 10,000 connections that have each read a line. It is now freed before a wait.

## Found by a model tester

- **Output was lost silently if input was unread.** A program wrote 1 MB to a peer whose greeting it had not read, and closed its ports: the peer got 128,000 bytes and a reset. `close` with unread input
  discards the send queue. A socket now discards its input and stays open until the peer has acknowledged everything, and a client's exit waits for that. `SO_LINGER` does not prevent the reset.
- **A supervised server could not restart.** The listener of the crashed process was closed only by the next collection, seconds later. `tcp-listen` now collects up to three times before it reports that the address is in use.

## Figures

`bench/sockets/run.py`, once, at a load average of about 35 on 32 cores: 5.3 million lines/s read and 5.0 written, and 29 µs per echo. With 10,000 idle
connections the client has 10 threads and 37 MB, and takes 1.4% of a core.
