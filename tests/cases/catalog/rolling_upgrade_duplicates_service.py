# The rolling upgrade of docs/operations.md, which repeats the first machine's
# `cluster start` with `--join` added, does not duplicate the service that `--load` started.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal, write_file

program_path = write_file("service.scm", """
  (define (serve-calls) (recv (('call from _) (reply from 'ready) (serve-calls))))
  (call (spawn (lambda () (group-join! 'service) (serve-calls))) 'ping)""")
cluster = Cluster("abc", has_namespaces=True)
group = cluster._groups["a"]
options = ["--machine=a", "--max-memory=512M", f"--listen-host={cluster._hosts['a'][0]}",
           f"--load={program_path}", *(["--name-prefix=n"] if IS_CONTROL else [])]
try:
    group.close()
    group.start_nodes(1, cluster._ports["a"], *options)
    client = cluster.connect_client()
    check_equal("service count", "1", client.evaluate_source("(length (group-members 'service))"))

    cluster.drain_node(group.get_status()["nodes"][0]["name"])
    group.close()
    group.start_nodes(1, cluster._ports["a"], *options, f"--join={cluster._get_addresses('b')}")
    print(client.evaluate_source("(nodes)"))
    check_equal("service count after the upgrade", "1",
                client.evaluate_source("(length (group-members 'service))"))
finally:
    group.close()
