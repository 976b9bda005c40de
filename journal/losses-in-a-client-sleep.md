# Who tells a client what its sleep has lost

## Problem

A model tester found four ways in which a `recv` waited forever after a sleep. In each, only a server knew of the loss, and it forgot (after 5 minutes), never
recorded it (the sender had exited, or the crash came within 3.5 s), or was restarted. Each earlier fix had moved the notice to one more server.

## Options

| Option | Result |
| --- | --- |
| Copy the notice to a backup at each send, instead of at the end of the epoch | Not built. It puts a lookup on the path of every message, and still fails with one server, or if the backup crashes too. |
| The client raises in every local process after any sleep of over 5 minutes | Not built. It would end the receive loops of a client that has no remote work, such as a subscriber overnight. |
| The client raises in every local process if any server has ended | An earlier version did that, and was removed: it ended unrelated processes, and an ephemeral machine that is switched off would fail healthy work. |
| **The client raises if one of its hosts has ended, in the processes whose pids have left it** | Chosen. |

A server is a host while it runs a process of the client from a plain `spawn` or a migration, or has signals for it. Tasks, links and monitors have their own reports. The server
announces that, because the client does not see nested spawns. The encoder records which pids have left a client, at one bit each. A complete drain has moved the processes
and handed over the notices, so it counts only after an absence of 5 minutes, when the processes may have been killed first.

The notices stay, and now last for 24 hours. They name the exact target, and cover a server that has become a host only during the sleep. A process gets one report from the two.

## Cost

- Two requests per server and client for each period with such processes, at most about one in 0.75 s.
- A local process can now raise although nothing was sent to it, if a host has crashed in the sleep and its pid was known elsewhere.
- Still silent, as for a client that is awake: a crash within about 4 s on a server that first gets a process during the sleep, and within 3.5 s of the send of a daemon or of a task's process
  (`sleeping_client_misses_loss_of_task_child`). Counting every server with a task as a host would raise after crashes that a rerun hides. Announcing at each first send to a client would make each
  server with a feed a host, at four requests per 1.5 s. Neither was built.
- About 8% more CPU in 300,000 remote spawns that each send one message, and in as many calls from a client (medians of 5 alternating runs on a loaded machine; all fixes of this entry and its bugs together).
