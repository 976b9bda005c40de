# In a split of the servers, a client that reaches a majority of the voters can read the
# catalog, also while it has a drop in flight.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

CLIENT_COUNT = 14

cluster = Cluster("abcde", has_namespaces=True)
# Each client selects its catalog host at random. The error needs a host in the minority.
clients = [cluster.connect_client() for _ in range(CLIENT_COUNT)]
for index, client in enumerate(clients):
    client.run_setup(f"""
      (define old-name '(old {index}))
      (dataset-put! old-name 1)
      (dataset-put! '(prices) 1)
      (datasets)""")
# Machine a has the catalog leader.
drop = "#t" if IS_CONTROL else "(dataset-drop! old-name)"
with cluster.partition_hosts("ab", "cde"):
    for client in clients:
        client.submit_source(f"""
          (begin (spawn (lambda () (capture-error {drop})))
                 (sleep 0.1)
                 (capture-error (datasets '(prices))))""")
    outputs = {client.read_output() for client in clients}
check_equal("the listings of all clients", {"((prices))"}, outputs)
