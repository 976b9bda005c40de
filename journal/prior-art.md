# Prior art: what other systems do to a value that is sent

The project's design study ran Termite on Gambit 4.9.3 and Erlang/OTP 29 on two or three loopback nodes ("ran" below), and read the
sources, manuals and bug reports of Kali, Mozart/Oz, LFE, Unison, Goblins, cloudpickle, Ray, Spark, Akka, Orleans and Partisan. The
observations here are that study's, mostly single runs, and were not repeated. None of those systems turns an assigned variable into a proxy
by itself, or migrates a process with its pid, mailbox and order through failures.

A test without a path is in `tests/scheme/cluster/prior_art_test.scm`.

| Observation | Rule in Alate | Test |
| --- | --- | --- |
| A Termite counter closure, called twice remotely, returned 1 and 1, and stayed 0 at home (ran). Kali answers differently for a local target. | An assigned variable is a cell with one home. Local and remote sends share one traversal. | assigned variable |
| In Termite a port arrived as `#f`, a weak-table write never reached home, and a gensym lost its identity (ran). | Node-bound values and gensyms are (node, serial). A proxy that comes home is the original. | ports, weak tables, gensyms |
| One Gambit record definition on two nodes gave two types. In Erlang, reordered fields made `bid` read `ask` (ran). | A record type is its library, name and fields. | records |
| Termite's and Kali's remote writes are not acknowledged. | Every proxy operation has a reply. | ports, weak tables, gensyms |
| Oz moves a cell to each user, at up to three messages per move. | Cells stay home, and operations combine per node. | the hot-cell tests |
| Three copies of a Gambit generator gave the same next number (ran). | The default stream is per process. | default generator |
| Erlang aborted at 1,048,576 atoms (ran). | Symbols travel by name and are collected. | symbol table; `bench/sending/symbols_and_code.scm` |
| A procedure that returned 1 at the sender returned 2 at the receiver, in Termite and Erlang. Missing code raised (ran). | A closure carries its code and the definitions that it reaches. | definitions |
| Ray kept an old function whose globals had changed. Unison's sorting of a recursive group is ambiguous. | The hash covers callees, and numbers a group by traversal. | hash |
| Kali lets later messages pass one that lacks code. | Code goes ahead on the same stream, and messages wait at the sender for segments. | not overtaken |
| An interpreted Gambit closure took 1,004,242 bytes beside an unused 1 MB binding (ran). | Closures are flat. | free variables |
| A 40-word Erlang DAG encoded to 6.3 MB (ran). | Back-references, no recursion. | sharing within; `isomorphism_test.scm` |
| One 5 MB binary sent to 20 Erlang processes added 100 MB (ran). | Segments, once per node. | sharing across; `bench/sending/large_graph.scm` |
| One Erlang disconnect silently lost 302 to 612 of 200,000 messages, and a pid that was reported down replied later (ran). | Sequenced channels, epochs and loss marks. | `tests/unit/cluster/endpoint_test.cpp`, the simulator |
| One Termite send to an exited process, or of a mutex, broke the connection for everyone (ran). | Encoding errors raise in the sender. An unknown pid affects one message. | exited process; `tests/unit/codec/wire_test.cpp` |
| Erlang's control traffic queues behind data, and it leaked partial messages of exited senders. | A bulk lane. The node owns a transfer, not the sending process. | `transfer_test.cpp`; the `kills` scenario |
| Termite's `migrate-task` delivered 100 of 1,000 messages (ran). Akka drops messages to keep order. | One commit point, and bounces instead of forwarding. | the simulator |
| Ray freed objects that were still borrowed. | Reference listing; a forwarder keeps its grant until the home has recorded the new holder. | `references_test.cpp` |

One lesson was not followed. The study advised freeing shared values without scanning every process, as Erlang's `persistent_term` does.
The node collector does scan them, one at a time; `node-collector.md` says why.
